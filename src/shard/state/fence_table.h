#pragma once

#include <map>

#include "protocol/frame.h"
#include "protocol/shard.pb.h"

namespace ridgeway {

// For each partition that has migrated away, a logged promise never to execute the writes to it
// that were issued up to shortly afterwards. Whether a fence covers a write depends only on the two
// of them, so no later state can execute a covered write, even if the partition comes back. Hence
// any replica may redirect such a write finally, with no log entry. See
// journal/design/retry-table.md.
class FenceTable {
 public:
  // Joins `fence` with adjacent ones of the same prefix and end time.
  // Does nothing if the table is full: the writes then get logged redirects.
  void Add(pb::Fence fence);

  bool Covers(uint64_t hash_seed, const Request& write) const;

  // Removes the fences whose writes are all older than the retry table's `watermark_us`.
  void RemoveExpired(int64_t watermark_us);

  // By end time.
  const std::multimap<int64_t, pb::Fence>& fences() const { return fences_; }

 private:
  std::multimap<int64_t, pb::Fence> fences_;
};

}  // namespace ridgeway
