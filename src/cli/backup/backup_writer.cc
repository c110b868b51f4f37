#include "cli/backup/backup_writer.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <random>

#include "base/check.h"
#include "base/coding.h"
#include "base/path.h"
#include "cli/backup/backup_format.h"
#include "cli/errors.h"
#include "cli/file_kind.h"

namespace ridgeway {
namespace {

constexpr size_t kTargetBlockBytes = 256 << 10;
// Digests and object ids make up most of the input, and a higher level gains little on them.
constexpr int kCompressionLevel = 1;
constexpr int kCompressionThreadCount = 2;

std::string GetDescriptorPath(const Descriptor& file) {
  return fmt::format("/proc/self/fd/{}", file.get());
}

std::string GenerateTemporaryPath(const std::string& path) {
  return fmt::format("{}.tmp.{:08x}", path, std::random_device()());
}

}  // namespace

BackupWriter::BackupWriter(std::string path)
    : path_(std::move(path)),
      compressor_(ZSTD_createCCtx(), ZSTD_freeCCtx),
      compressed_(ZSTD_CStreamOutSize(), '\0') {
  RIDGEWAY_CHECK(compressor_ != nullptr);
  RIDGEWAY_CHECK(!ZSTD_isError(ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_checksumFlag, 1)));
  RIDGEWAY_CHECK(!ZSTD_isError(
      ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_compressionLevel, kCompressionLevel)));
  // A library without thread support refuses this, and compresses on the calling thread.
  ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_nbWorkers, kCompressionThreadCount);
}

Result<std::unique_ptr<BackupWriter>> BackupWriter::Create(std::string path) {
  std::unique_ptr<BackupWriter> writer(new BackupWriter(std::move(path)));
  RIDGEWAY_RETURN_IF_ERROR(writer->Open());
  return writer;
}

BackupWriter::~BackupWriter() {
  if (!temporary_path_.empty()) unlink(temporary_path_.c_str());
}

Status BackupWriter::Open() {
  // The rename would replace a device or a pipe, instead of writing to it.
  if (const auto status = std::filesystem::symlink_status(path_);
      std::filesystem::exists(status) && !std::filesystem::is_regular_file(status)) {
    return MakeArgumentError("{} exists and is not a regular file", QuoteText(path_));
  }
  RIDGEWAY_RETURN_IF_ERROR(CheckFileIsReplaceable(path_, FileKind::kBackup));
  // A file without a name disappears if the process is killed. NFS does not support it.
  const std::filesystem::path directory = std::filesystem::absolute(path_).parent_path();
  file_ = Descriptor(open(directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  if (!file_.IsOpen() || !std::filesystem::exists(GetDescriptorPath(file_))) {
    std::string temporary_path = GenerateTemporaryPath(path_);
    file_ = Descriptor(open(temporary_path.c_str(), O_CREAT | O_EXCL | O_WRONLY | O_CLOEXEC, 0600));
    if (!file_.IsOpen()) return MakeFileError("create", path_, errno);
    temporary_path_ = std::move(temporary_path);
  }
  std::string header(kBackupMagic);
  AppendFixed(kBackupFormatVersion, header);
  return WriteBytes(header);
}

Status BackupWriter::AddMetadata(const pb::BackupMetadata& metadata) {
  AppendFixed(BackupRecordKind::kMetadata, block_);
  AppendBytes(metadata.SerializeAsString(), block_);
  return WriteBlock();
}

Status BackupWriter::AddQuota(const pb::Quota& quota) {
  AppendFixed(BackupRecordKind::kQuota, block_);
  AppendBytes(quota.SerializeAsString(), block_);
  return block_.size() < kTargetBlockBytes ? Status() : WriteBlock();
}

Status BackupWriter::AddEntry(std::string_view parent_path, std::string_view name,
                              const Entry& entry) {
  if (parent_path != parent_path_) {
    parent_path_ = parent_path;
    AppendFixed(BackupRecordKind::kParent, block_);
    AppendBytes(parent_path, block_);
  }
  if (!entry.attribute_block.empty()) {
    has_attributes_ = true;
    AppendFixed(BackupRecordKind::kAttributes, block_);
    AppendBytes(entry.attribute_block, block_);
  }
  AppendFixed(entry.is_directory() ? BackupRecordKind::kDirectory : BackupRecordKind::kFile,
              block_);
  AppendBytes(name, block_);
  AppendFixed(entry.mtime_ns, block_);
  if (!entry.is_directory()) {
    AppendVarint(entry.size, block_);
    AppendVarint(entry.locations.size(), block_);
    for (const Location& location : entry.locations) {
      AppendVarint(location.server, block_);
      AppendVarint(location.object, block_);
    }
  }
  return block_.size() < kTargetBlockBytes ? Status() : WriteBlock();
}

Status BackupWriter::Publish() {
  if (!block_.empty()) RIDGEWAY_RETURN_IF_ERROR(WriteBlock());
  RIDGEWAY_RETURN_IF_ERROR(WriteBlock());  // The empty block.
  RIDGEWAY_RETURN_IF_ERROR(Compress({}, ZSTD_e_end));
  if (has_attributes_) {
    std::string version;
    AppendFixed(kBackupFormatVersionWithAttributes, version);
    RIDGEWAY_RETURN_IF_ERROR(WriteFully(file_.get(), kBackupMagic.size(), version, path_));
  }
  if (fsync(file_.get()) != 0) return MakeFileError("sync", path_, errno);
  if (temporary_path_.empty()) {
    std::string temporary_path = GenerateTemporaryPath(path_);
    if (linkat(AT_FDCWD, GetDescriptorPath(file_).c_str(), AT_FDCWD, temporary_path.c_str(),
               AT_SYMLINK_FOLLOW) != 0) {
      return MakeFileError("create", temporary_path, errno);
    }
    temporary_path_ = std::move(temporary_path);
  }
  if (rename(temporary_path_.c_str(), path_.c_str()) != 0) {
    return MakeFileError("replace", path_, errno);
  }
  temporary_path_.clear();
  return SyncParentDirectory(path_);
}

Status BackupWriter::WriteBlock() {
  if (block_.size() > kMaxBackupBlockBytes) {
    return MakeArgumentError("the records of directory {} exceed a backup block of {} bytes",
                             QuoteExcerpt(parent_path_), kMaxBackupBlockBytes);
  }
  std::string length;
  AppendFixed<uint32_t>(block_.size(), length);
  RIDGEWAY_RETURN_IF_ERROR(Compress(length, ZSTD_e_continue));
  RIDGEWAY_RETURN_IF_ERROR(Compress(block_, ZSTD_e_continue));
  block_.clear();
  return Status();
}

Status BackupWriter::Compress(std::string_view bytes, ZSTD_EndDirective directive) {
  ZSTD_inBuffer input{bytes.data(), bytes.size(), 0};
  while (true) {
    ZSTD_outBuffer output{compressed_.data(), compressed_.size(), 0};
    const size_t unflushed = ZSTD_compressStream2(compressor_.get(), &output, &input, directive);
    if (ZSTD_isError(unflushed)) {
      return Status(ErrorCode::kIoError, fmt::format("zstd: {}", ZSTD_getErrorName(unflushed)));
    }
    RIDGEWAY_RETURN_IF_ERROR(WriteBytes({compressed_.data(), output.pos}));
    if (directive == ZSTD_e_end ? unflushed == 0 : input.pos == input.size) return Status();
  }
}

Status BackupWriter::WriteBytes(std::string_view bytes) {
  const uint64_t offset = std::exchange(size_bytes_, size_bytes_ + bytes.size());
  return WriteFully(file_.get(), offset, bytes, path_);
}

}  // namespace ridgeway
