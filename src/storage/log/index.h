#pragma once

#include <deque>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "storage/log/format.h"
#include "storage/shared_log.h"

namespace ridgeway::wal {

// Consecutive entries of one group in one batch.
struct Extent {
  BatchLocation location;
  LogIndex first_index = 0;
  uint32_t entry_count = 0;
  uint32_t data_bytes = 0;  // An upper bound, once entries were discarded.

  LogIndex GetEndIndex() const { return first_index + entry_count; }
};

// A batch of a packed segment. It has the source's batches that no earlier one has, up to
// `source_end_offset`.
struct MergedBatch {
  uint64_t source_end_offset = 0;
  BatchLocation location;
};

// The bytes of entry data in one segment.
struct SegmentUsage {
  uint64_t stored_bytes = 0;
  uint64_t live_bytes = 0;  // The part that is not discarded.
};

struct GroupIndex {
  LogIndex GetLastIndex() const {
    return extents.empty() ? base_index : extents.back().GetEndIndex() - 1;
  }

  LogHardState hard_state;
  std::string metadata;
  LogIndex base_index = 0;
  uint64_t base_term = 0;
  std::deque<Extent> extents;
};

// The durable state of the log, without the entries' data. Recovery and each commit build it in the
// same way, from the bytes of the batches. A replay may start at any segment: the entries that it
// misses are discarded by later records.
class Index {
 public:
  // Returns false if `payload` is malformed.
  bool ApplyBatch(BatchLocation location, std::string_view payload);

  // Appends the records that restore everything but the entries.
  void AppendState(std::string& payload) const;

  // Returns the extents for SharedLog::ReadEntries, clipped to the range.
  std::vector<Extent> FindExtents(GroupId group, LogIndex first_index, LogIndex last_index,
                                  size_t max_bytes) const;

  // Returns the oldest generation that has a live entry, and at most `limit`.
  Generation GetOldestGeneration(Generation limit) const;

  std::vector<GroupId> GetGroupsWithEntriesUpTo(Generation generation) const;

  SegmentUsage GetUsage(Generation generation) const;
  void EraseUsage(Generation obsolete_generation) { usage_.erase(obsolete_generation); }

  // Returns, for each group, the offset in the segment `generation` before which all its entries
  // are discarded. Omits the groups with no live entry up to the end of that segment.
  std::map<GroupId, uint64_t> GetFirstLiveOffsets(Generation generation) const;

  // Moves the extents of a segment to the `batches` that packing made of it.
  void RelocateExtents(std::span<const MergedBatch> batches);

  const std::map<GroupId, GroupIndex>& GetGroups() const { return groups_; }
  const std::string& GetNodeMetadata() const { return node_metadata_; }
  const Checkpoint& GetCheckpoint() const { return checkpoint_; }

 private:
  bool ApplyRecord(BatchLocation location, const Record& record);
  bool AddEntry(BatchLocation location, const Record& record, GroupIndex& group);
  void Compact(const Record& record, GroupIndex& group);
  void DiscardEntries(GroupId group);
  void CountAsDiscarded(const Extent& extent);

  std::map<GroupId, GroupIndex> groups_;
  std::map<Generation, SegmentUsage> usage_;
  std::string node_metadata_;
  Checkpoint checkpoint_;
};

}  // namespace ridgeway::wal
