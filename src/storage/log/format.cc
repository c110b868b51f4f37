#include "storage/log/format.h"

#include <fmt/core.h>
#include <xxhash.h>
#include <zstd.h>

#include <array>
#include <bit>
#include <charconv>
#include <cstring>
#include <limits>

#include "base/check.h"
#include "storage/atomic_file.h"

namespace ridgeway::wal {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr std::string_view kSegmentPrefix = "log-";
constexpr std::string_view kPackedInfix = ".packed-";
constexpr int kCompressionLevel = -3;  // Level 1 takes 50% longer, for 10% fewer bytes.

// Far below the range of the types, so that no increment overflows.
constexpr uint64_t kMaxCounter = uint64_t{1} << 62;
// An end block has this where a header has its own offset.
constexpr uint64_t kEndBlockOffset = UINT64_MAX;

uint64_t ComputeHeaderChecksum(const Manifest& manifest, BatchLocation location,
                               const BatchHeader& header) {
  const std::array<uint64_t, 6> fields = {location.generation,     location.offset,
                                          header.position,         header.oldest_generation,
                                          header.payload_checksum, header.payload_bytes};
  return XXH3_64bits_withSeed(fields.data(), sizeof(fields), manifest.salt);
}

void AppendIdentity(const FileIdentity& identity, std::string& output) {
  AppendFixed(identity.inode, output);
  AppendFixed(identity.birth_time_ns, output);
}

FileIdentity ReadIdentity(ByteReader& reader) {
  return {reader.ReadFixed<uint64_t>(), reader.ReadFixed<int64_t>()};
}

}  // namespace

std::string GetSegmentName(Generation generation, uint32_t pack_count) {
  const std::string name = fmt::format("{}{:016x}", kSegmentPrefix, generation);
  return pack_count == 0 ? name : fmt::format("{}{}{}", name, kPackedInfix, pack_count);
}

std::optional<BatchLocation> ParseSegmentName(std::string_view name) {
  if (!name.starts_with(kSegmentPrefix)) return std::nullopt;
  BatchLocation location;
  const char* end = name.data() + name.size();
  std::from_chars(name.data() + kSegmentPrefix.size(), end, location.generation, 16);
  if (const size_t offset = name.find(kPackedInfix); offset != std::string_view::npos) {
    std::from_chars(name.data() + offset + kPackedInfix.size(), end, location.pack_count);
  }
  if (location.generation > kMaxCounter ||
      name != GetSegmentName(location.generation, location.pack_count)) {
    return std::nullopt;
  }
  return location;
}

bool IsValidBlockSize(size_t block_bytes) {
  return std::has_single_bit(block_bytes) && block_bytes >= kMinBlockBytes && block_bytes <= 65536;
}

Status WriteManifest(FileSystem& file_system, const Manifest& manifest) {
  std::string contents;
  AppendFixed(manifest.salt, contents);
  AppendFixed(manifest.block_bytes, contents);
  AppendFixed(manifest.started_generation, contents);
  return WriteAtomicFile(file_system, kManifestName, kFormatVersion, contents);
}

Result<Manifest> ReadManifest(FileSystem& file_system) {
  const auto contents = ReadAtomicFile(file_system, kManifestName, kFormatVersion);
  if (!contents.ok()) return contents.status();
  ByteReader reader(*contents);
  const Manifest manifest{reader.ReadFixed<uint64_t>(), reader.ReadFixed<uint32_t>(),
                          reader.ReadFixed<Generation>()};
  if (!reader.ok() || !IsValidBlockSize(manifest.block_bytes)) {
    return Status(ErrorCode::kCorruption, fmt::format("{}: malformed contents", kManifestName));
  }
  return manifest;
}

uint64_t GetBatchBytes(const Manifest& manifest, size_t payload_bytes) {
  const uint64_t mask = manifest.block_bytes - 1;
  return (kBatchHeaderBytes + payload_bytes + mask) & ~mask;
}

void FinishBatch(const Manifest& manifest, BatchLocation location, BatchHeader header,
                 std::string& batch) {
  const size_t payload_bytes = batch.size() - kBatchHeaderBytes;
  RIDGEWAY_CHECK(payload_bytes <= std::numeric_limits<uint32_t>::max());
  header.payload_bytes = payload_bytes;
  header.payload_checksum = XXH3_64bits(batch.data() + kBatchHeaderBytes, payload_bytes);
  const std::array<uint64_t, 5> fields = {ComputeHeaderChecksum(manifest, location, header),
                                          location.offset, header.position,
                                          header.oldest_generation, header.payload_checksum};
  static_assert(sizeof(fields) + sizeof(header.payload_bytes) == kBatchHeaderBytes);
  std::memcpy(batch.data(), fields.data(), sizeof(fields));
  std::memcpy(batch.data() + sizeof(fields), &header.payload_bytes, sizeof(header.payload_bytes));
  batch.resize(GetBatchBytes(manifest, payload_bytes));
}

std::string EncodeEndBlock(const Manifest& manifest, BatchLocation end_location) {
  std::string block;
  AppendFixed(ComputeHeaderChecksum(manifest, end_location, {}), block);
  AppendFixed(kEndBlockOffset, block);
  block.resize(manifest.block_bytes);
  return block;
}

std::optional<BatchHeader> DecodeBatchHeader(const Manifest& manifest, BatchLocation location,
                                             std::string_view bytes) {
  const std::optional<BatchHeader> header = DecodeUnverifiedBatchHeader(location.offset, bytes);
  const auto checksum = ByteReader(bytes).ReadFixed<uint64_t>();
  if (!header || checksum != ComputeHeaderChecksum(manifest, location, *header))
    return std::nullopt;
  return header;
}

std::optional<BatchHeader> DecodeUnverifiedBatchHeader(uint64_t offset, std::string_view bytes) {
  ByteReader reader(bytes);
  reader.ReadFixed<uint64_t>();
  if (reader.ReadFixed<uint64_t>() != offset) return std::nullopt;
  const BatchHeader header{reader.ReadFixed<uint64_t>(), reader.ReadFixed<Generation>(),
                           reader.ReadFixed<uint64_t>(), reader.ReadFixed<uint32_t>()};
  if (!reader.ok()) return std::nullopt;
  return header;
}

std::optional<std::string_view> GetBatchPayload(const BatchHeader& header, std::string_view bytes) {
  if (bytes.size() < kBatchHeaderBytes + header.payload_bytes) return std::nullopt;
  const std::string_view payload = bytes.substr(kBatchHeaderBytes, header.payload_bytes);
  if (XXH3_64bits(payload.data(), payload.size()) != header.payload_checksum) return std::nullopt;
  return payload;
}

void AppendPackedPayload(uint64_t commit_count, std::string_view records, std::string& output) {
  AppendVarint(commit_count, output);
  const size_t offset = output.size();
  output.resize(offset + ZSTD_compressBound(records.size()));
  const size_t frame_bytes = ZSTD_compress(output.data() + offset, output.size() - offset,
                                           records.data(), records.size(), kCompressionLevel);
  RIDGEWAY_CHECK(!ZSTD_isError(frame_bytes));
  output.resize(offset + frame_bytes);
}

bool DecodePackedPayload(std::string_view bytes, PackedPayload& payload) {
  ByteReader reader(bytes);
  payload.commit_count = reader.ReadBoundedVarint(kMaxCounter);
  const std::string_view frame = reader.remaining();
  // The error values of zstd exceed the limit too.
  const uint64_t record_bytes = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (!reader.ok() || record_bytes > std::numeric_limits<uint32_t>::max()) return false;
  payload.records.resize(record_bytes);
  return ZSTD_decompress(payload.records.data(), record_bytes, frame.data(), frame.size()) ==
         record_bytes;
}

Status MakeCorruptionError(BatchLocation location, std::string_view cause) {
  return Status(
      ErrorCode::kCorruption,
      fmt::format("{} at offset {}: {}", GetSegmentName(location.generation, location.pack_count),
                  location.offset, cause));
}

void AppendRecord(const Record& record, std::string& payload) {
  std::array<char, 6 * kMaxVarintBytes> prefix;
  char* end = prefix.data();
  for (const uint64_t field :
       {static_cast<uint64_t>(record.kind), uint64_t{record.group}, record.index, record.term,
        uint64_t{record.tag}, uint64_t{record.data.size()}}) {
    end = EncodeVarint(field, end);
  }
  payload.append(prefix.data(), end - prefix.data()).append(record.data);
}

bool DecodeRecord(ByteReader& reader, Record& record) {
  const uint64_t kind =
      reader.ReadBoundedVarint(static_cast<uint64_t>(RecordKind::kDiscardEntries));
  record.kind = static_cast<RecordKind>(kind);
  record.group = reader.ReadBoundedVarint(std::numeric_limits<GroupId>::max());
  record.index = reader.ReadBoundedVarint(kMaxCounter);
  record.term = reader.ReadVarint();
  record.tag = reader.ReadBoundedVarint(std::numeric_limits<uint32_t>::max());
  record.data = reader.ReadBytes();
  return reader.ok() && kind != 0;
}

void AppendCheckpoint(const Checkpoint& checkpoint, std::string& payload) {
  std::string data;
  AppendVarint(checkpoint.boot_count, data);
  AppendIdentity(checkpoint.log_identity, data);
  AppendIdentity(checkpoint.segment_identity, data);
  AppendVarint(checkpoint.prewritten_bytes, data);
  AppendFixed(checkpoint.salt, data);
  AppendVarint(checkpoint.block_bytes, data);
  AppendBytes(checkpoint.owner, data);
  AppendRecord({.kind = RecordKind::kCheckpoint, .data = data}, payload);
}

bool DecodeCheckpoint(std::string_view data, Checkpoint& checkpoint) {
  ByteReader reader(data);
  checkpoint = {reader.ReadVarint(), ReadIdentity(reader), ReadIdentity(reader),
                reader.ReadVarint()};
  if (!reader.empty()) {
    checkpoint.salt = reader.ReadFixed<uint64_t>();
    checkpoint.block_bytes = reader.ReadBoundedVarint(std::numeric_limits<uint32_t>::max());
    checkpoint.owner = reader.ReadBytes();
  }
  return reader.ok();
}

}  // namespace ridgeway::wal
