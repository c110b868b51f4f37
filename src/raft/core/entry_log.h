#pragma once

#include <deque>
#include <vector>

#include "raft/core/entry_cache.h"
#include "raft/core/membership.h"
#include "storage/shared_log.h"

namespace ridgeway::raft {

// What a replica keeps in memory about its log: every term and membership since the base, the
// durable prefix, and the newest entries. The base is the last entry that compaction removed.
class EntryLog {
 public:
  // `membership` is committed, and is in effect at `base` or later.
  EntryLog(LogPosition base, MembershipRecord membership);

  LogPosition GetBase() const { return term_starts_.front(); }
  LogPosition GetLast() const { return {term_starts_.back().term, GetLastIndex()}; }
  LogIndex GetLastIndex() const { return cache_.GetLastIndex(); }
  LogIndex GetDurableIndex() const { return durable_index_; }
  const EntryCache& GetCache() const { return cache_; }

  // Requires base index <= `index` <= last index.
  LogPosition GetPosition(LogIndex index) const;

  bool Contains(LogPosition position) const;

  // Returns the greatest index up to `limit.index` whose term is at most `limit.term`: the last
  // index at which a log that contains `limit` can match. A result below the base is an upper
  // bound.
  LogIndex FindPossibleMatch(LogPosition limit) const;

  // Returns the two entries at each change of the term, from the base up to `index`.
  std::vector<LogPosition> ListTermBoundaries(LogIndex index) const;

  // A membership takes effect when it is appended.
  const MembershipRecord& GetLatestMembership() const { return memberships_.back(); }
  const MembershipRecord& GetMembershipAt(LogIndex index) const;

  // Requires IsValidEntry. The entry is durable once MarkDurable reaches `sequence`.
  void Append(const EntryView& entry, LogSequence sequence);
  void MarkDurable(LogSequence sequence);

  // Requires that the entry `index` is cached.
  void TruncateFrom(LogIndex index);

  // Requires Contains(`base`).
  void Compact(LogPosition base);

  // Evicts durable entries up to `applied_index` while the cache exceeds `retained_bytes`.
  void TrimCache(LogIndex applied_index, size_t retained_bytes);

 private:
  struct PendingWrite {
    LogSequence sequence = 0;
    LogIndex index = 0;
  };

  std::vector<LogPosition> term_starts_;  // The base, then the first entry of each later term.
  std::vector<MembershipRecord> memberships_;
  EntryCache cache_;
  std::deque<PendingWrite> pending_writes_;
  LogIndex durable_index_;
};

}  // namespace ridgeway::raft
