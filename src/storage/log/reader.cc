#include "storage/log/reader.h"

#include <fmt/core.h>

#include "base/check.h"
#include "base/coverage.h"
#include "base/errors.h"

namespace ridgeway::wal {
namespace {

// A longer read would delay the commits on the same disk.
constexpr size_t kMinReadBytes = 256 << 10;

Status CheckNoLaterBatch(SegmentReader& reader, const Manifest& manifest, const Segment& segment,
                         uint64_t end_offset) {
  for (uint64_t offset = end_offset + manifest.block_bytes; offset < segment.size_bytes;
       offset += manifest.block_bytes) {
    RIDGEWAY_ASSIGN_OR_RETURN(header, reader.ReadHeader(offset));
    if (!header) continue;
    return MakeCorruptionError(segment.GetLocation(end_offset),
                               fmt::format("damaged batch below synced offset {}", offset));
  }
  return {};
}

Status ReadExtent(SegmentReader& reader, GroupId group, const Extent& extent,
                  std::span<LogEntry> entries) {
  RIDGEWAY_ASSIGN_OR_RETURN(batch, reader.ReadBatch(extent.location.offset));
  CopyEntries(batch.records, [&](const Record& record) {
    const uint64_t entry_offset = record.index - extent.first_index;
    return record.group == group && entry_offset < entries.size() ? &entries[entry_offset]
                                                                  : nullptr;
  });
  return {};
}

}  // namespace

SegmentReader::SegmentReader(const Manifest& manifest, const Segment& segment)
    : manifest_(manifest), segment_(segment), reader_(segment.file, kMinReadBytes) {}

Result<std::optional<BatchHeader>> SegmentReader::ReadHeader(uint64_t offset) {
  RIDGEWAY_ASSIGN_OR_RETURN(block, reader_.Read(offset, manifest_.block_bytes));
  return DecodeBatchHeader(manifest_, segment_.GetLocation(offset), block);
}

Result<Batch> SegmentReader::ReadBatch(uint64_t offset) {
  const BatchLocation location = segment_.GetLocation(offset);
  RIDGEWAY_ASSIGN_OR_RETURN(header, ReadHeader(offset));
  if (!header) return MakeCorruptionError(location, "header checksum mismatch");
  RIDGEWAY_ASSIGN_OR_RETURN(bytes,
                            reader_.Read(offset, GetBatchBytes(manifest_, header->payload_bytes)));
  const auto payload = GetBatchPayload(*header, bytes);
  if (!payload) {
    RIDGEWAY_COVER("log.incomplete_batch");
    return MakeCorruptionError(location, "payload checksum mismatch");
  }
  if (location.pack_count == 0) return Batch{location, *header, 1, *payload};
  if (!DecodePackedPayload(*payload, unpacked_)) {
    return MakeCorruptionError(location, "malformed packed payload");
  }
  return Batch{location, *header, unpacked_.commit_count, unpacked_.records};
}

Result<uint64_t> ScanSegment(FileSystem& file_system, const Manifest& manifest,
                             const Segment& segment, BatchVisitor visit) {
  RIDGEWAY_ASSIGN_OR_RETURN(opened, OpenSegment(file_system, segment.GetLocation(0)));
  SegmentReader reader(manifest, opened);
  uint64_t offset = 0;
  while (offset < segment.size_bytes) {
    const Result<Batch> batch = reader.ReadBatch(offset);
    // A packed segment is published whole, so it has no torn tail.
    if (batch.code() == ErrorCode::kCorruption && segment.pack_count == 0) break;
    if (!batch.ok()) return batch.status();
    RIDGEWAY_RETURN_IF_ERROR(visit(*batch));
    offset += GetBatchBytes(manifest, batch->header.payload_bytes);
  }
  RIDGEWAY_RETURN_IF_ERROR(CheckNoLaterBatch(reader, manifest, segment, offset));
  return offset;
}

void CopyEntries(std::string_view payload,
                 absl::FunctionRef<LogEntry*(const Record&)> find_output) {
  Record record;
  for (ByteReader reader(payload); DecodeRecord(reader, record);) {
    LogEntry* entry = record.kind == RecordKind::kEntry ? find_output(record) : nullptr;
    if (entry == nullptr) continue;
    *entry = {record.index, record.term, static_cast<uint8_t>(record.tag),
              std::string(record.data)};
  }
}

Result<std::vector<LogEntry>> ReadExtents(FileSystem& file_system, const Manifest& manifest,
                                          GroupId group, std::span<const Extent> extents,
                                          size_t max_bytes, BatchLocation& last_location) {
  const LogIndex first_index = extents.front().first_index;
  std::vector<LogEntry> entries(extents.back().GetEndIndex() - first_index);
  last_location = {};
  std::unique_ptr<SegmentReader> reader;
  for (const Extent& extent : extents) {
    if (std::exchange(last_location, extent.location).generation != extent.location.generation) {
      RIDGEWAY_ASSIGN_OR_RETURN(segment, OpenSegment(file_system, extent.location));
      reader = std::make_unique<SegmentReader>(manifest, segment);
    }
    RIDGEWAY_RETURN_IF_ERROR(ReadExtent(
        *reader, group, extent,
        std::span(entries).subspan(extent.first_index - first_index, extent.entry_count)));
  }
  size_t entry_count = 1;
  for (size_t total_bytes = entries[0].data.size();
       entry_count < entries.size() && total_bytes < max_bytes; ++entry_count) {
    total_bytes += entries[entry_count].data.size();
  }
  entries.resize(entry_count);
  return entries;
}

}  // namespace ridgeway::wal
