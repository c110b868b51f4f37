#include "storage/log/checkpoint_search.h"

#include "base/check.h"
#include "base/errors.h"
#include "storage/buffered_reader.h"
#include "storage/log/segment.h"

namespace ridgeway::wal {
namespace {

constexpr size_t kMinReadBytes = 256 << 10;

// Stores each accepted checkpoint of `segment` in `found`, up to the first that has `block_bytes`.
Status SearchSegment(const Segment& segment, absl::FunctionRef<bool(const Checkpoint&)> predicate,
                     std::optional<Checkpoint>& found) {
  BufferedReader reader(segment.file, kMinReadBytes);
  for (uint64_t offset = 0; offset < segment.size_bytes; offset += kMinBlockBytes) {
    RIDGEWAY_ASSIGN_OR_RETURN(block, reader.Read(offset, kMinBlockBytes));
    const std::optional<BatchHeader> header = DecodeUnverifiedBatchHeader(offset, block);
    if (!header || header->payload_bytes > segment.size_bytes) continue;
    const uint64_t batch_bytes = kBatchHeaderBytes + header->payload_bytes;
    RIDGEWAY_ASSIGN_OR_RETURN(batch, reader.Read(offset, batch_bytes));
    const std::optional<std::string_view> payload = GetBatchPayload(*header, batch);
    if (!payload) continue;
    offset += (batch_bytes - 1) / kMinBlockBytes * kMinBlockBytes;
    ByteReader records(*payload);
    Record record;
    Checkpoint checkpoint;
    if (!DecodeRecord(records, record) || record.kind != RecordKind::kCheckpoint ||
        !DecodeCheckpoint(record.data, checkpoint) || !predicate(checkpoint)) {
      continue;
    }
    found = checkpoint;
    if (checkpoint.block_bytes != 0) break;
  }
  return {};
}

}  // namespace

Result<Checkpoint> FindAnyCheckpoint(FileSystem& file_system) {
  return FindCheckpoint(file_system, [](const Checkpoint&) { return true; });
}

Result<Checkpoint> FindCheckpoint(FileSystem& file_system,
                                  absl::FunctionRef<bool(const Checkpoint&)> predicate) {
  RIDGEWAY_ASSIGN_OR_RETURN(names, file_system.ListFiles());
  std::optional<Checkpoint> found;
  for (const std::string& name : names) {
    const std::optional<BatchLocation> location = ParseSegmentName(name);
    if (!location || location->pack_count > 0) continue;
    RIDGEWAY_ASSIGN_OR_RETURN(segment, OpenSegment(file_system, *location));
    RIDGEWAY_RETURN_IF_ERROR(SearchSegment(segment, predicate, found));
    if (found && found->block_bytes != 0) break;
  }
  if (!found) return Status(ErrorCode::kNotFound, "no log segment has a checkpoint");
  return *std::move(found);
}

}  // namespace ridgeway::wal
