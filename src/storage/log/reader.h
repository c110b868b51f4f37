#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "storage/buffered_reader.h"
#include "storage/log/index.h"
#include "storage/log/segment.h"

// Blocking reads of segment files.
namespace ridgeway::wal {

struct Batch {
  BatchLocation location;
  BatchHeader header;  // In a packed segment, it has the position of the last commit.
  uint64_t commit_count = 1;
  std::string_view records;
};

class SegmentReader {
 public:
  SegmentReader(const Manifest& manifest, const Segment& segment);

  // Returns nothing if there is no valid header at `offset`.
  Result<std::optional<BatchHeader>> ReadHeader(uint64_t offset);

  // Fails with corruption if there is no valid batch at `offset`. The records are valid until the
  // next call of either method.
  Result<Batch> ReadBatch(uint64_t offset);

 private:
  const Manifest manifest_;
  const Segment segment_;
  BufferedReader reader_;
  PackedPayload unpacked_;
};

using BatchVisitor = absl::FunctionRef<Status(const Batch&)>;

// Visits the valid batches at the start of `segment`, and returns the offset after them. Fails with
// corruption if a later batch proves that data at this offset had been synced.
Result<uint64_t> ScanSegment(FileSystem& file_system, const Manifest& manifest,
                             const Segment& segment, BatchVisitor visit);

// Calls `find_output` for each entry record in `payload`, and copies the entry unless it returns
// null. The last record with a live index is the live entry, so later copies overwrite earlier
// ones.
void CopyEntries(std::string_view payload, absl::FunctionRef<LogEntry*(const Record&)> find_output);

// Reads the entries in `extents`, which is not empty, until their data reaches `max_bytes`.
// `last_location` is that of the last batch that it has tried to read.
Result<std::vector<LogEntry>> ReadExtents(FileSystem& file_system, const Manifest& manifest,
                                          GroupId group, std::span<const Extent> extents,
                                          size_t max_bytes, BatchLocation& last_location);

}  // namespace ridgeway::wal
