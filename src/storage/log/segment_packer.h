#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "storage/log/reader.h"

namespace ridgeway::wal {

// Copies a segment that is no longer written into a packed one, whose batches are merged and
// compressed and lack the discarded entries. It never writes to the source.
class SegmentPacker {
 public:
  // Reads `index` only in this call. A merged batch has about `batch_bytes` of records.
  SegmentPacker(FileSystem& file_system, const Manifest& manifest, const Index& index,
                const Segment& source, size_t batch_bytes);

  // Writes one merged batch, and durably publishes the file after the last. Blocks. A failure
  // removes the partial file, and no call may follow it.
  Status PackNextBatch();

  // Removes the partial file. Blocks.
  Status Abandon();

  bool IsComplete() const { return source_offset_ >= source_.end_offset; }
  uint64_t GetReadBytes() const { return source_offset_; }
  const Segment& GetPackedSegment() const { return packed_; }
  std::span<const MergedBatch> GetMergedBatches() const { return merged_batches_; }

 private:
  Status OpenFiles();
  void CloseFiles();
  Status WriteMergedBatch();
  void CopyLiveRecords(const Batch& batch, std::string& output);
  std::string GetTemporaryName() const;

  FileSystem& file_system_;
  const Manifest manifest_;
  const Segment source_;
  const size_t batch_bytes_;
  const std::map<GroupId, uint64_t> first_live_offsets_;
  std::set<GroupId> discarded_groups_;  // Those for which kDiscardEntries has been written.
  std::unique_ptr<SegmentReader> reader_;
  uint64_t source_offset_ = 0;
  std::unique_ptr<File> output_;
  Segment packed_;
  std::vector<MergedBatch> merged_batches_;
};

}  // namespace ridgeway::wal
