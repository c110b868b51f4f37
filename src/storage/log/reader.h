#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "storage/log/index.h"
#include "storage/log/segment_pool.h"

// Blocking reads of segment files.
namespace ridgeway::wal {

using BatchVisitor =
    absl::FunctionRef<Status(BatchLocation, const BatchHeader&, std::string_view payload)>;

// Visits the valid batches at the start of `segment`, and returns the offset after them. Fails with
// corruption if a later batch proves that data at this offset had been synced.
Result<uint64_t> ScanSegment(const Manifest& manifest, const Segment& segment, BatchVisitor visit);

// Returns nothing if there is no valid header at `location`.
Result<std::optional<BatchHeader>> ReadBatchHeader(const Manifest& manifest, File& file,
                                                   BatchLocation location);

// Calls `find_output` for each entry record in `payload`, and copies the entry unless it returns
// null. The last record with a live index is the live entry, so later copies overwrite earlier
// ones.
void CopyEntries(std::string_view payload, absl::FunctionRef<LogEntry*(const Record&)> find_output);

// Reads the entries in `extents`, which is not empty, until their data reaches `max_bytes`.
Result<std::vector<LogEntry>> ReadExtents(FileSystem& file_system, const Manifest& manifest,
                                          GroupId group, std::span<const Extent> extents,
                                          size_t max_bytes);

}  // namespace ridgeway::wal
