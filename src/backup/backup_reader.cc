#include "backup/backup_reader.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>

#include "admin/errors.h"
#include "backup/id_base.h"
#include "base/attribute_block.h"
#include "base/check.h"
#include "base/path.h"
#include "storage/atomic_file.h"

namespace ridgeway {

BackupReader::BackupReader(std::string path)
    : path_(std::move(path)), file_path_(path_), decompressor_(ZSTD_createDCtx(), ZSTD_freeDCtx) {
  RIDGEWAY_CHECK(decompressor_ != nullptr);
}

Result<std::unique_ptr<BackupReader>> BackupReader::Open(std::string path) {
  std::unique_ptr<BackupReader> reader(new BackupReader(std::move(path)));
  std::error_code error;
  const bool is_directory = std::filesystem::is_directory(reader->path_, error);
  if (is_directory) reader->file_path_ = fmt::format("{}/{}", reader->path_, kManifestFileName);
  const Status status = reader->OpenFile();
  if (is_directory && status.code() == ErrorCode::kNotFound) {
    return MakeArgumentError(
        "{} is not a regular file, and has no manifest as a complete backup in parts does",
        QuoteText(reader->path_));
  }
  RIDGEWAY_RETURN_IF_ERROR(status);
  RIDGEWAY_RETURN_IF_ERROR(reader->ReadHeader());
  if (!is_directory) return reader;
  RIDGEWAY_RETURN_IF_ERROR(reader->LoadParts());
  return reader->Reopen();
}

Result<std::unique_ptr<BackupReader>> BackupReader::Reopen(const BackupSelection& selection) const {
  std::unique_ptr<BackupReader> reader(new BackupReader(path_));
  reader->file_path_ = file_path_;
  reader->file_ = file_;
  reader->parts_ = parts_;
  if (parts_) reader->SelectFrames(selection);
  reader->attributes_ = attributes_;
  RIDGEWAY_RETURN_IF_ERROR(reader->ReadHeader());
  return reader;
}

Status BackupReader::LoadParts() {
  RIDGEWAY_ASSIGN_OR_RETURN(record, ReadRecord());
  const auto has_valid_name = [](const pb::BackupPartList::Part& part) {
    return part.file_name().find('/') == std::string::npos;
  };
  if (record || part_list_.parts().empty() ||
      !std::ranges::all_of(part_list_.parts(), has_valid_name))
    return MakeDamageError("its manifest is malformed");
  RIDGEWAY_ASSIGN_OR_RETURN(parts, BackupParts::Load(path_, std::move(part_list_)));
  parts_ = std::move(parts);
  return Status();
}

void BackupReader::SelectFrames(const BackupSelection& selection) {
  frames_ = parts_->SelectFrames(selection);
  for (const BackupParts::Frame& frame : frames_) frame_bytes_ += frame.frame->size_bytes();
}

Status BackupReader::OpenFile() {
  // Without O_NONBLOCK, opening a named pipe would wait for a writer.
  Descriptor file(open(file_path_.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!file.IsOpen() || fstat(file.get(), &attributes_) != 0) {
    return MakeFileError("open", file_path_, errno);
  }
  if (!S_ISREG(attributes_.st_mode)) {
    return MakeArgumentError("{} is not a regular file", QuoteText(file_path_));
  }
  file_ = std::make_shared<Descriptor>(std::move(file));
  return Status();
}

Status BackupReader::ReadHeader() {
  RIDGEWAY_RETURN_IF_ERROR(FillInput());
  ByteReader header(compressed_);
  if (header.ReadRaw(kBackupMagic.size()) != kBackupMagic) {
    return MakeArgumentError("{} is not a backup; 'ridgeway import' reads JSON Lines and CSV",
                             QuoteText(path_));
  }
  const auto version = header.ReadFixed<uint32_t>();
  if (!header.ok()) return MakeDamageError("it is truncated");
  input_.pos = input_.size - header.remaining().size();
  if (file_path_ != path_) {
    RIDGEWAY_RETURN_IF_ERROR(
        CheckFormatVersion(file_path_, version, kBackupFormatVersionWithParts));
    return ReadMetadata();
  }
  if (version == kBackupFormatVersionWithParts) {
    return Status(ErrorCode::kVersionMismatch,
                  fmt::format("{} is the manifest of a backup in parts; pass its directory",
                              QuoteText(path_)));
  }
  if (version == kBackupFormatVersionWithoutMetadata) return Status();
  if (version != kBackupFormatVersion) {
    RIDGEWAY_RETURN_IF_ERROR(
        CheckFormatVersion(path_, version, kBackupFormatVersionWithAttributes));
  }
  return ReadMetadata();
}

Status BackupReader::ReadMetadata() {
  RIDGEWAY_RETURN_IF_ERROR(ReadBlock());
  const auto kind = records_.ReadFixed<BackupRecordKind>();
  const std::string_view bytes = records_.ReadBytes();
  pb::BackupMetadata& metadata = metadata_.emplace();
  if (!records_.ok() || kind != BackupRecordKind::kMetadata ||
      !metadata.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      metadata.ids().max_id() > kMaxRestorableId) {
    return MakeDamageError("its metadata is malformed");
  }
  return Status();
}

Result<std::optional<EntryRecord>> BackupReader::ReadRecord() {
  Result<std::optional<EntryRecord>> record = DecodeNextEntry();
  if (!record.ok()) is_at_end_ = true;
  return record;
}

Result<std::optional<EntryRecord>> BackupReader::DecodeNextEntry() {
  while (!is_at_end_) {
    if (records_.empty()) {
      RIDGEWAY_RETURN_IF_ERROR(ReadBlock());
      continue;
    }
    const auto kind = records_.ReadFixed<BackupRecordKind>();
    if (kind == BackupRecordKind::kFile || kind == BackupRecordKind::kDirectory ||
        kind == BackupRecordKind::kAttributes) {
      return DecodeEntryRecord(kind);
    }
    if (kind == BackupRecordKind::kQuota) {
      RIDGEWAY_RETURN_IF_ERROR(DecodeQuotaRecord());
      continue;
    }
    if (kind == BackupRecordKind::kParts && file_path_ != path_) {
      const std::string_view bytes = records_.ReadBytes();
      if (part_list_.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) continue;
      return MakeDamageError("its list of parts is malformed");
    }
    parent_path_ = records_.ReadBytes();
    if (kind != BackupRecordKind::kParent || !IsCanonicalPath(parent_path_)) {
      return MakeDamageError("a record is malformed");
    }
  }
  return std::optional<EntryRecord>();
}

Result<std::optional<EntryRecord>> BackupReader::DecodeEntryRecord(BackupRecordKind kind) {
  EntryRecord record{.line_number = ++entry_count_};
  if (kind == BackupRecordKind::kAttributes) {
    record.attribute_block = records_.ReadBytes();
    kind = records_.ReadFixed<BackupRecordKind>();
    if (!AttributeFields::Parse(record.attribute_block).ok() ||
        (kind != BackupRecordKind::kFile && kind != BackupRecordKind::kDirectory)) {
      return MakeDamageError("the attributes of an entry are malformed");
    }
  }
  record.type = kind == BackupRecordKind::kFile ? EntryType::kFile : EntryType::kDirectory;
  const std::string_view name = records_.ReadBytes();
  record.mtime_ns = records_.ReadFixed<int64_t>();
  if (record.type == EntryType::kFile) {
    record.size = records_.ReadVarint();
    record.locations.resize(records_.ReadBoundedVarint(kMaxLocationCount));
    for (Location& location : record.locations) {
      location.server = records_.ReadBoundedVarint(UINT32_MAX);
      location.object = records_.ReadVarint();
    }
  }
  if (!records_.ok() || parent_path_.empty()) return MakeDamageError("a record is malformed");
  record.path = JoinPath(parent_path_, name);
  const std::string_view suffix = std::string_view(record.path).substr(record.path.rfind('/'));
  if (name.empty() || suffix.substr(1) != name || !IsCanonicalPath(suffix)) {
    return MakeDamageError("a name is invalid");
  }
  return std::optional(std::move(record));
}

Status BackupReader::DecodeQuotaRecord() {
  const std::string_view bytes = records_.ReadBytes();
  pb::Quota& quota = quotas_.emplace_back();
  const bool is_valid = quota.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) &&
                        IsCanonicalPath(quota.path());
  return is_valid ? Status() : MakeDamageError("a quota is malformed");
}

Status BackupReader::ReadPartBlock() {
  is_at_end_ = *next_frame_index_ == frames_.size();
  if (is_at_end_) return Status();
  const BackupParts::Frame& frame = frames_[(*next_frame_index_)++];
  RIDGEWAY_ASSIGN_OR_RETURN(block, parts_->ReadFrame(frame));
  consumed_frame_bytes_ += frame.frame->size_bytes();
  block_ = std::move(block);
  records_ = ByteReader(block_);
  parent_path_.clear();
  return Status();
}

Status BackupReader::ReadBlock() {
  if (next_frame_index_) return ReadPartBlock();
  uint32_t length = 0;
  RIDGEWAY_ASSIGN_OR_RETURN(length_bytes, Decompress(&length, sizeof(length)));
  if (length_bytes != sizeof(length)) return MakeDamageError("its last block is missing");
  if (length == 0) return CheckEnd();
  if (length > kMaxBackupBlockBytes) return MakeDamageError("a block is too large");
  block_.resize(length);
  RIDGEWAY_ASSIGN_OR_RETURN(block_bytes, Decompress(block_.data(), length));
  if (block_bytes != length) return MakeDamageError("a block is incomplete");
  records_ = ByteReader(block_);
  return Status();
}

// Reading to the end of the frame verifies its checksum.
Status BackupReader::CheckEnd() {
  is_at_end_ = parts_ == nullptr;
  next_frame_index_ = 0;
  char byte = 0;
  RIDGEWAY_ASSIGN_OR_RETURN(extra_bytes, Decompress(&byte, 1));
  if (extra_bytes == 0 && input_.pos == input_.size && std::cmp_equal(offset_, attributes_.st_size))
    return Status();
  return MakeDamageError("data follows its last block");
}

// Returns less than `byte_count` only at the end of the frame.
Result<size_t> BackupReader::Decompress(void* buffer, size_t byte_count) {
  ZSTD_outBuffer output{buffer, byte_count, 0};
  while (output.pos < output.size && !is_frame_complete_) {
    if (input_.pos == input_.size) RIDGEWAY_RETURN_IF_ERROR(FillInput());
    const size_t result = ZSTD_decompressStream(decompressor_.get(), &output, &input_);
    if (ZSTD_isError(result)) return MakeDamageError(ZSTD_getErrorName(result));
    is_frame_complete_ = result == 0;
    if (input_.size == 0 && output.pos < output.size && !is_frame_complete_) {
      return MakeDamageError("it is truncated");
    }
  }
  return output.pos;
}

Status BackupReader::FillInput() {
  RIDGEWAY_ASSIGN_OR_RETURN(bytes, ReadFully(file_->get(), offset_, ZSTD_DStreamInSize(), path_));
  // A program such as cp overwrites a file in place, and the new contents are not verified.
  struct stat attributes {};
  if (fstat(file_->get(), &attributes) != 0) return MakeFileError("read", path_, errno);
  if (attributes.st_size != attributes_.st_size ||
      attributes.st_mtim.tv_sec != attributes_.st_mtim.tv_sec ||
      attributes.st_mtim.tv_nsec != attributes_.st_mtim.tv_nsec) {
    return MakeDamageError("another program has modified it during this command");
  }
  compressed_ = std::move(bytes);
  input_ = {compressed_.data(), compressed_.size(), 0};
  offset_ += compressed_.size();
  return Status();
}

Status BackupReader::MakeDamageError(std::string_view cause) const {
  return Status(ErrorCode::kCorruption,
                fmt::format("backup {} is damaged: {}", QuoteText(path_), cause));
}

}  // namespace ridgeway
