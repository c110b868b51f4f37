#pragma once

#include <deque>
#include <map>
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

  const std::map<GroupId, GroupIndex>& GetGroups() const { return groups_; }
  const std::string& GetNodeMetadata() const { return node_metadata_; }
  const Checkpoint& GetCheckpoint() const { return checkpoint_; }

 private:
  bool ApplyRecord(BatchLocation location, const Record& record);

  std::map<GroupId, GroupIndex> groups_;
  std::string node_metadata_;
  Checkpoint checkpoint_;
};

}  // namespace ridgeway::wal
