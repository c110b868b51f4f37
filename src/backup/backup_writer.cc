#include "backup/backup_writer.h"

#include <filesystem>

#include "admin/errors.h"
#include "backup/file_kind.h"
#include "base/check.h"
#include "base/coding.h"
#include "base/path.h"

namespace ridgeway {
namespace {

constexpr size_t kTargetBlockBytes = 256 << 10;
constexpr int kCompressionThreadCount = 2;

}  // namespace

BackupWriter::BackupWriter(std::unique_ptr<PendingFile> file)
    : file_(std::move(file)),
      compressor_(ZSTD_createCCtx(), ZSTD_freeCCtx),
      compressed_(ZSTD_CStreamOutSize(), '\0') {
  RIDGEWAY_CHECK(compressor_ != nullptr);
  RIDGEWAY_CHECK(!ZSTD_isError(ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_checksumFlag, 1)));
  RIDGEWAY_CHECK(!ZSTD_isError(
      ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_compressionLevel, kBackupCompressionLevel)));
  // A library without thread support refuses this, and compresses on the calling thread.
  ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_nbWorkers, kCompressionThreadCount);
}

Result<std::unique_ptr<BackupWriter>> BackupWriter::Create(std::string path) {
  // The rename would replace a device or a pipe, instead of writing to it.
  if (const auto status = std::filesystem::symlink_status(path);
      std::filesystem::exists(status) && !std::filesystem::is_regular_file(status)) {
    return MakeArgumentError("{} exists and is not a regular file", QuoteText(path));
  }
  RIDGEWAY_RETURN_IF_ERROR(CheckFileIsReplaceable(path, FileKind::kBackup));
  RIDGEWAY_ASSIGN_OR_RETURN(file, PendingFile::Create(std::move(path)));
  std::string header(kBackupMagic);
  AppendFixed(kBackupFormatVersion, header);
  RIDGEWAY_RETURN_IF_ERROR(file->Append(header));
  return std::unique_ptr<BackupWriter>(new BackupWriter(std::move(file)));
}

Status BackupWriter::AddMetadata(const pb::BackupMetadata& metadata) {
  encoder_.AddRecord(BackupRecordKind::kMetadata, metadata.SerializeAsString());
  return WriteBlock();
}

Status BackupWriter::AddQuota(const pb::Quota& quota) {
  encoder_.AddRecord(BackupRecordKind::kQuota, quota.SerializeAsString());
  return WriteBlockIfFull();
}

Status BackupWriter::AddEntry(std::string_view parent_path, std::string_view name,
                              const Entry& entry) {
  if (!entry.attribute_block.empty()) format_version_ = kBackupFormatVersionWithAttributes;
  encoder_.AddEntry(parent_path, name, entry);
  return WriteBlockIfFull();
}

Status BackupWriter::AddParts(const pb::BackupPartList& parts) {
  format_version_ = kBackupFormatVersionWithParts;
  encoder_.AddRecord(BackupRecordKind::kParts, parts.SerializeAsString());
  return WriteBlockIfFull();
}

Status BackupWriter::Publish() {
  if (!encoder_.block().empty()) RIDGEWAY_RETURN_IF_ERROR(WriteBlock());
  RIDGEWAY_RETURN_IF_ERROR(WriteBlock());  // The empty block.
  RIDGEWAY_RETURN_IF_ERROR(Compress({}, ZSTD_e_end));
  std::string version;
  AppendFixed(format_version_, version);
  RIDGEWAY_RETURN_IF_ERROR(file_->Overwrite(kBackupMagic.size(), version));
  return file_->Publish();
}

Status BackupWriter::WriteBlockIfFull() {
  return encoder_.block().size() < kTargetBlockBytes ? Status() : WriteBlock();
}

Status BackupWriter::WriteBlock() {
  const std::string& block = encoder_.block();
  if (block.size() > kMaxBackupBlockBytes) {
    return MakeArgumentError("the records of directory {} exceed a backup block of {} bytes",
                             QuoteExcerpt(encoder_.parent_path()), kMaxBackupBlockBytes);
  }
  std::string length;
  AppendFixed<uint32_t>(block.size(), length);
  RIDGEWAY_RETURN_IF_ERROR(Compress(length, ZSTD_e_continue));
  RIDGEWAY_RETURN_IF_ERROR(Compress(block, ZSTD_e_continue));
  encoder_.StartBlock(/*is_independent=*/false);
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
    RIDGEWAY_RETURN_IF_ERROR(file_->Append({compressed_.data(), output.pos}));
    if (directive == ZSTD_e_end ? unflushed == 0 : input.pos == input.size) return Status();
  }
}

}  // namespace ridgeway
