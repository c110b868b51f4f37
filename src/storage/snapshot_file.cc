#include "storage/snapshot_file.h"

#include <fmt/core.h>
#include <xxhash.h>

#include "base/check.h"
#include "base/coding.h"
#include "storage/atomic_file.h"

namespace ridgeway {
namespace {

constexpr std::string_view kMagic = "RWSN";
constexpr uint32_t kFormatVersion = 1;
constexpr size_t kPreambleBytes = kMagic.size() + 2 * sizeof(uint32_t);
constexpr size_t kFramePrefixBytes = sizeof(uint32_t) + sizeof(uint64_t);
constexpr uint32_t kEndMarker = 0xffffffff;  // The length field of the last frame.
constexpr uint64_t kSyncIntervalBytes = 2 << 20;

// Chained, so that a missing, repeated or misplaced frame is detected.
uint64_t ComputeChecksum(uint64_t previous_checksum, uint32_t length_field,
                         std::string_view payload) {
  return XXH3_64bits_withSeed(payload.data(), payload.size(), previous_checksum + length_field + 1);
}

}  // namespace

SnapshotWriter::SnapshotWriter(FileSystem& file_system, std::string name,
                               std::unique_ptr<File> file)
    : file_system_(file_system), name_(std::move(name)), file_(std::move(file)), buffer_(kMagic) {
  // The complement tells a damaged version field from a newer format.
  AppendFixed(kFormatVersion, buffer_);
  AppendFixed(~kFormatVersion, buffer_);
}

Result<std::unique_ptr<SnapshotWriter>> SnapshotWriter::Create(FileSystem& file_system,
                                                               std::string name,
                                                               std::string_view header) {
  auto file =
      file_system.Open(name + kTemporaryFileSuffix, FileSystem::OpenMode::kCreateOrTruncate);
  if (!file.ok()) return file.status();
  (*file)->PreferDirectIo();
  std::unique_ptr<SnapshotWriter> writer(
      new SnapshotWriter(file_system, std::move(name), std::move(*file)));
  RIDGEWAY_RETURN_IF_ERROR(writer->AppendBlock(header));
  return writer;
}

Status SnapshotWriter::AppendBlock(std::string_view block, size_t write_bytes) {
  if (block.size() > kMaxSnapshotBlockBytes) {
    return Status(ErrorCode::kInvalidArgument,
                  fmt::format("{}: a block of {} bytes exceeds the limit of {}", name_,
                              block.size(), kMaxSnapshotBlockBytes));
  }
  AppendFrame(block.size(), block);
  if (buffer_.size() < write_bytes) return {};
  RIDGEWAY_RETURN_IF_ERROR(WriteBuffer(buffer_.size() - buffer_.size() % write_bytes));
  if (offset_ - synced_offset_ < kSyncIntervalBytes) return {};
  synced_offset_ = offset_;
  return file_->Sync();
}

Status SnapshotWriter::Publish() {
  AppendFrame(kEndMarker, "");
  RIDGEWAY_RETURN_IF_ERROR(WriteBuffer(buffer_.size()));
  return PublishFile(file_system_, *file_, name_);
}

Status SnapshotWriter::Abandon() {
  file_.reset();
  return file_system_.Remove(name_ + kTemporaryFileSuffix);
}

void SnapshotWriter::AppendFrame(uint32_t length_field, std::string_view payload) {
  RIDGEWAY_CHECK(file_ != nullptr);
  previous_checksum_ = ComputeChecksum(previous_checksum_, length_field, payload);
  AppendFixed(length_field, buffer_);
  AppendFixed(previous_checksum_, buffer_);
  buffer_.append(payload);
}

Status SnapshotWriter::WriteBuffer(size_t byte_count) {
  RIDGEWAY_RETURN_IF_ERROR(file_->Write(offset_, std::string_view(buffer_).substr(0, byte_count)));
  buffer_.erase(0, byte_count);
  offset_ += byte_count;
  return {};
}

SnapshotReader::SnapshotReader(std::string name, BufferedReader file, uint64_t size_bytes)
    : name_(std::move(name)), file_(std::move(file)), size_bytes_(size_bytes) {}

Result<std::unique_ptr<SnapshotReader>> SnapshotReader::Open(FileSystem& file_system,
                                                             const std::string& name,
                                                             size_t min_read_bytes) {
  auto file = file_system.Open(name, FileSystem::OpenMode::kExisting);
  if (!file.ok()) return file.status();
  (*file)->PreferDirectIo();
  const auto size_bytes = (*file)->GetSize();
  if (!size_bytes.ok()) return size_bytes.status();
  std::unique_ptr<SnapshotReader> reader(
      new SnapshotReader(name, BufferedReader(std::move(*file), min_read_bytes), *size_bytes));
  RIDGEWAY_RETURN_IF_ERROR(reader->ReadPreamble());
  std::string_view header;
  const auto has_header = reader->ReadBlock(header);
  if (!has_header.ok()) return has_header.status();
  if (!*has_header) return reader->MakeCorruptionError("missing header");
  reader->header_ = header;
  return reader;
}

Result<bool> SnapshotReader::ReadBlock(std::string_view& block) {
  const auto prefix = file_.Read(offset_, kFramePrefixBytes);
  if (!prefix.ok()) return prefix.status();
  ByteReader reader(*prefix);
  const auto length_field = reader.ReadFixed<uint32_t>();
  const auto checksum = reader.ReadFixed<uint64_t>();
  const bool is_end = length_field == kEndMarker;
  const uint64_t payload_bytes = is_end ? 0 : length_field;
  const uint64_t end_offset = offset_ + kFramePrefixBytes + payload_bytes;
  if (!reader.ok() || end_offset > size_bytes_ || payload_bytes > kMaxSnapshotBlockBytes) {
    return MakeCorruptionError("truncated frame");
  }
  auto payload = file_.Read(offset_ + kFramePrefixBytes, payload_bytes);
  if (!payload.ok()) return payload.status();
  if (checksum != ComputeChecksum(previous_checksum_, length_field, *payload)) {
    return MakeCorruptionError("checksum mismatch");
  }
  if (is_end) {
    if (end_offset != size_bytes_) return MakeCorruptionError("data after the last frame");
    return false;
  }
  block = *payload;
  offset_ = end_offset;
  previous_checksum_ = checksum;
  return true;
}

Status SnapshotReader::ReadPreamble() {
  const auto preamble = file_.Read(0, kPreambleBytes);
  if (!preamble.ok()) return preamble.status();
  ByteReader reader(*preamble);
  const std::string_view magic = reader.ReadRaw(kMagic.size());
  const auto version = reader.ReadFixed<uint32_t>();
  const auto complement = reader.ReadFixed<uint32_t>();
  if (!reader.ok() || magic != kMagic || complement != ~version) {
    return MakeCorruptionError("invalid preamble");
  }
  offset_ = kPreambleBytes;
  return CheckFormatVersion(name_, version, kFormatVersion);
}

Status SnapshotReader::MakeCorruptionError(std::string_view cause) const {
  return Status(ErrorCode::kCorruption, fmt::format("{}: {} at offset {}", name_, cause, offset_));
}

}  // namespace ridgeway
