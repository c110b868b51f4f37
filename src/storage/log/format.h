#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/coding.h"
#include "base/ids.h"
#include "runtime/file_system.h"

// The encoding of the shared log. See docs/formats.md.
namespace ridgeway::wal {

// Numbers the segment files in the order of their use. A recycled file gets a new one.
using Generation = uint64_t;
inline constexpr Generation kFirstGeneration = 1;

inline constexpr const char* kManifestName = "log.manifest";
inline constexpr size_t kBatchHeaderBytes = 44;
inline constexpr size_t kMinBlockBytes = 128;

// From this size on, the fixed costs of a commit no longer dominate.
inline constexpr size_t kLargeBatchBytes = 64 << 10;

struct Manifest {
  uint64_t salt = 0;  // Random, so that no entry's data can imitate a batch header.
  uint32_t block_bytes = 0;
  Generation started_generation = kFirstGeneration;  // Has a synced batch, unless it is obsolete.
};

bool IsValidBlockSize(size_t block_bytes);
Status WriteManifest(FileSystem& file_system, const Manifest& manifest);
Result<Manifest> ReadManifest(FileSystem& file_system);

struct BatchLocation {
  Generation generation = 0;
  // Also the batch's synced offset: it is written only when all earlier batches are synced.
  uint64_t offset = 0;
  // How often the segment has been packed. Each result is a new file, with other offsets.
  uint32_t pack_count = 0;

  bool operator==(const BatchLocation&) const = default;
};

std::string GetSegmentName(Generation generation, uint32_t pack_count = 0);

// Returns the location of the segment's first batch.
std::optional<BatchLocation> ParseSegmentName(std::string_view name);

struct BatchHeader {
  uint64_t position = 0;             // Counts the commits of the log, from 1.
  Generation oldest_generation = 0;  // Recovery needs no earlier segment.
  uint64_t payload_checksum = 0;
  uint32_t payload_bytes = 0;
};

// Returns the size of a batch with its header and padding.
uint64_t GetBatchBytes(const Manifest& manifest, size_t payload_bytes);

// `batch` is kBatchHeaderBytes of space and then the records. Fills in the header, whose payload
// fields it computes, and pads `batch` to whole blocks.
void FinishBatch(const Manifest& manifest, BatchLocation location, BatchHeader header,
                 std::string& batch);

// `bytes` starts at `location`. Each returns nothing if its checksum does not match.
std::optional<BatchHeader> DecodeBatchHeader(const Manifest& manifest, BatchLocation location,
                                             std::string_view bytes);
std::optional<std::string_view> GetBatchPayload(const BatchHeader& header, std::string_view bytes);

// Checks only that the header is for `offset`, since its checksum needs the manifest.
std::optional<BatchHeader> DecodeUnverifiedBatchHeader(uint64_t offset, std::string_view bytes);

// The block at `end_location`, after the last batch of a segment whose successor has a synced
// batch. It is no valid header.
std::string EncodeEndBlock(const Manifest& manifest, BatchLocation end_location);

// The payload of a batch in a packed segment, which has the records of `commit_count` commits.
struct PackedPayload {
  uint64_t commit_count = 0;
  std::string records;
};

void AppendPackedPayload(uint64_t commit_count, std::string_view records, std::string& output);
bool DecodePackedPayload(std::string_view bytes, PackedPayload& payload);

Status MakeCorruptionError(BatchLocation location, std::string_view cause);

enum class RecordKind : uint8_t {
  kEntry = 1,      // `tag` is the entry type.
  kHardState = 2,  // `index` is the commit index, and `tag` the vote.
  kCompact = 3,
  kReset = 4,
  kRemoveGroup = 5,
  kGroupMetadata = 6,
  kNodeMetadata = 7,
  kCheckpoint = 8,      // `data` is a Checkpoint.
  kDiscardEntries = 9,  // Replaces the entries that packing omitted. Keeps the base.
};

struct Record {
  RecordKind kind = RecordKind::kEntry;
  GroupId group = kNodeService;
  LogIndex index = 0;
  uint64_t term = 0;
  uint32_t tag = 0;
  std::string_view data;
};

void AppendRecord(const Record& record, std::string& payload);
bool DecodeRecord(ByteReader& reader, Record& record);

// Is in the first batch of each segment and of each boot.
struct Checkpoint {
  uint64_t boot_count = 0;
  FileIdentity log_identity;
  FileIdentity segment_identity;
  uint64_t prewritten_bytes = 0;  // The segment file is never shorter.

  // Copies from Manifest and SharedLogOptions. A checkpoint of an earlier release has none.
  uint64_t salt = 0;
  uint32_t block_bytes = 0;
  std::string owner;
};

void AppendCheckpoint(const Checkpoint& checkpoint, std::string& payload);
bool DecodeCheckpoint(std::string_view data, Checkpoint& checkpoint);

}  // namespace ridgeway::wal
