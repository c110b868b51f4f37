#include "backup/part_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include "admin/errors.h"
#include "backup/backup_format.h"
#include "base/check.h"
#include "base/coding.h"
#include "base/path.h"

namespace ridgeway {
namespace {

// An index of this size describes a shard of billions of entries.
constexpr size_t kMaxFrameBytes = 256 << 20;

struct OpenPart {
  std::string path;
  Descriptor file;
  uint64_t size_bytes = 0;
};

Status MakeDamageError(std::string_view path, std::string_view cause) {
  return Status(ErrorCode::kCorruption,
                fmt::format("backup part {} is damaged: {}", QuoteText(path), cause));
}

Result<OpenPart> OpenPartFile(const std::string& directory, const std::string& file_name) {
  OpenPart part{.path = directory + '/' + file_name};
  part.file = Descriptor(open(part.path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct stat attributes {};
  if (!part.file.IsOpen() || fstat(part.file.get(), &attributes) != 0)
    return MakeFileError("open", part.path, errno);
  part.size_bytes = attributes.st_size;
  return part;
}

pb::BackupFrame DescribeFrame(uint64_t offset, std::string_view bytes) {
  pb::BackupFrame frame;
  frame.set_offset(offset);
  frame.set_size_bytes(bytes.size());
  frame.set_checksum(XXH3_64bits(bytes.data(), bytes.size()));
  return frame;
}

}  // namespace

PartFileWriter::PartFileWriter(std::unique_ptr<PendingFile> file)
    : file_(std::move(file)), compressor_(ZSTD_createCCtx(), ZSTD_freeCCtx) {
  RIDGEWAY_CHECK(compressor_ != nullptr);
  // It protects the index until the manifest has that frame's checksum.
  RIDGEWAY_CHECK(!ZSTD_isError(ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_checksumFlag, 1)));
  RIDGEWAY_CHECK(!ZSTD_isError(
      ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_compressionLevel, kBackupCompressionLevel)));
}

Result<PartFileWriter> PartFileWriter::Create(std::string path) {
  RIDGEWAY_ASSIGN_OR_RETURN(file, PendingFile::Create(std::move(path)));
  return PartFileWriter(std::move(file));
}

Result<pb::BackupFrame> PartFileWriter::AppendFrame(std::string_view contents) {
  if (contents.size() > kMaxFrameBytes) {
    return MakeArgumentError("a frame of a backup has {} bytes; the limit is {}", contents.size(),
                             kMaxFrameBytes);
  }
  compressed_.resize(std::max(compressed_.size(), ZSTD_compressBound(contents.size())));
  const size_t size = ZSTD_compress2(compressor_.get(), compressed_.data(), compressed_.size(),
                                     contents.data(), contents.size());
  RIDGEWAY_CHECK(!ZSTD_isError(size));
  const std::string_view bytes(compressed_.data(), size);
  pb::BackupFrame frame = DescribeFrame(file_->size_bytes(), bytes);
  RIDGEWAY_RETURN_IF_ERROR(file_->Append(bytes));
  return frame;
}

Status PartFileWriter::Publish(const pb::BackupPartIndex& index) {
  RIDGEWAY_ASSIGN_OR_RETURN(frame, AppendFrame(index.SerializeAsString()));
  std::string trailer;
  AppendFixed<uint64_t>(frame.offset(), trailer);
  RIDGEWAY_RETURN_IF_ERROR(file_->Append(trailer));
  return file_->Publish();
}

Result<pb::BackupPartList::Part> DescribePartFile(const std::string& directory,
                                                  const std::string& file_name) {
  RIDGEWAY_ASSIGN_OR_RETURN(opened, OpenPartFile(directory, file_name));
  const uint64_t index_end = std::max(opened.size_bytes, sizeof(uint64_t)) - sizeof(uint64_t);
  RIDGEWAY_ASSIGN_OR_RETURN(trailer,
                            ReadFully(opened.file.get(), index_end, sizeof(uint64_t), opened.path));
  const auto offset = ByteReader(trailer).ReadFixed<uint64_t>();
  if (offset >= index_end || index_end - offset > kMaxFrameBytes)
    return MakeDamageError(opened.path, "it has no index");
  RIDGEWAY_ASSIGN_OR_RETURN(bytes,
                            ReadFully(opened.file.get(), offset, index_end - offset, opened.path));
  pb::BackupPartList::Part part;
  part.set_file_name(file_name);
  part.set_size_bytes(opened.size_bytes);
  *part.mutable_index() = DescribeFrame(offset, bytes);
  return part;
}

// A backup can have more parts than a process may keep open.
Result<std::string> ReadPartFrame(const std::string& directory,
                                  const pb::BackupPartList::Part& part,
                                  const pb::BackupFrame& frame) {
  RIDGEWAY_ASSIGN_OR_RETURN(opened, OpenPartFile(directory, part.file_name()));
  if (opened.size_bytes != part.size_bytes()) {
    return MakeDamageError(opened.path, fmt::format("it has {} bytes instead of {}",
                                                    opened.size_bytes, part.size_bytes()));
  }
  const size_t byte_count = std::min<uint64_t>(frame.size_bytes(), opened.size_bytes);
  RIDGEWAY_ASSIGN_OR_RETURN(bytes,
                            ReadFully(opened.file.get(), frame.offset(), byte_count, opened.path));
  const uint64_t size = ZSTD_getFrameContentSize(bytes.data(), bytes.size());
  if (DescribeFrame(frame.offset(), bytes).checksum() != frame.checksum() ||
      size > kMaxFrameBytes) {
    return MakeDamageError(opened.path,
                           fmt::format("the frame at byte {} has changed", frame.offset()));
  }
  std::string contents(size, '\0');
  const size_t result = ZSTD_decompress(contents.data(), size, bytes.data(), bytes.size());
  if (ZSTD_isError(result)) return MakeDamageError(opened.path, ZSTD_getErrorName(result));
  return contents;
}

Result<pb::BackupPartIndex> ReadPartIndex(const std::string& directory,
                                          const pb::BackupPartList::Part& part) {
  RIDGEWAY_ASSIGN_OR_RETURN(bytes, ReadPartFrame(directory, part, part.index()));
  pb::BackupPartIndex index;
  const auto has_valid_path = [](const auto& page) { return IsCanonicalPath(page.directory()); };
  if (index.ParseFromString(bytes) && std::ranges::all_of(index.pages(), has_valid_path))
    return index;
  return MakeDamageError(directory + '/' + part.file_name(), "its index is malformed");
}

}  // namespace ridgeway
