#include "storage/log/reader.h"

#include <fmt/core.h>

#include "base/check.h"
#include "base/coverage.h"

namespace ridgeway::wal {
namespace {

Status CheckNoLaterBatch(const Manifest& manifest, BatchLocation end, std::string_view contents) {
  for (uint64_t offset = end.offset + manifest.block_bytes; offset < contents.size();
       offset += manifest.block_bytes) {
    if (DecodeBatchHeader(manifest, {end.generation, offset}, contents.substr(offset))) {
      return MakeCorruptionError(end, fmt::format("damaged batch below synced offset {}", offset));
    }
  }
  return {};
}

Status ReadExtent(const Manifest& manifest, File& file, GroupId group, const Extent& extent,
                  std::span<LogEntry> entries) {
  const auto header = ReadBatchHeader(manifest, file, extent.location);
  if (!header.ok()) return header.status();
  const std::optional<BatchHeader>& fields = *header;
  if (!fields) return MakeCorruptionError(extent.location, "header checksum mismatch");
  const auto batch =
      file.Read(extent.location.offset, GetBatchBytes(manifest, fields->payload_bytes));
  if (!batch.ok()) return batch.status();
  const auto payload = GetBatchPayload(*fields, *batch);
  if (!payload) return MakeCorruptionError(extent.location, "payload checksum mismatch");
  CopyEntries(*payload, [&](const Record& record) {
    const uint64_t entry_offset = record.index - extent.first_index;
    return record.group == group && entry_offset < entries.size() ? &entries[entry_offset]
                                                                  : nullptr;
  });
  return {};
}

}  // namespace

Result<uint64_t> ScanSegment(const Manifest& manifest, const Segment& segment, BatchVisitor visit) {
  const auto contents = segment.file->Read(0, segment.size_bytes);
  if (!contents.ok()) return contents.status();
  BatchLocation location{segment.generation, 0};
  while (location.offset < contents->size()) {
    const std::string_view bytes = std::string_view(*contents).substr(location.offset);
    const auto header = DecodeBatchHeader(manifest, location, bytes);
    if (!header) break;
    const auto payload = GetBatchPayload(*header, bytes);
    if (!payload) {
      RIDGEWAY_COVER("log.incomplete_batch");
      break;
    }
    RIDGEWAY_RETURN_IF_ERROR(visit(location, *header, *payload));
    location.offset += GetBatchBytes(manifest, payload->size());
  }
  RIDGEWAY_RETURN_IF_ERROR(CheckNoLaterBatch(manifest, location, *contents));
  return location.offset;
}

Result<std::optional<BatchHeader>> ReadBatchHeader(const Manifest& manifest, File& file,
                                                   BatchLocation location) {
  const auto block = file.Read(location.offset, manifest.block_bytes);
  if (!block.ok()) return block.status();
  return DecodeBatchHeader(manifest, location, *block);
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
                                          size_t max_bytes) {
  const LogIndex first_index = extents.front().first_index;
  std::vector<LogEntry> entries(extents.back().GetEndIndex() - first_index);
  Segment segment;
  for (const Extent& extent : extents) {
    if (segment.generation != extent.location.generation) {
      auto opened = OpenSegment(file_system, extent.location.generation);
      if (!opened.ok()) return opened.status();
      segment = std::move(*opened);
    }
    RIDGEWAY_RETURN_IF_ERROR(ReadExtent(
        manifest, *segment.file, group, extent,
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
