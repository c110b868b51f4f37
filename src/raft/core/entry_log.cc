#include "raft/core/entry_log.h"

#include <algorithm>

#include "base/check.h"

namespace ridgeway::raft {

EntryLog::EntryLog(LogPosition base, MembershipRecord membership)
    : term_starts_{base},
      memberships_{std::move(membership)},
      cache_(base.index + 1),
      durable_index_(base.index) {}

LogPosition EntryLog::GetPosition(LogIndex index) const {
  RIDGEWAY_CHECK(GetBase().index <= index && index <= GetLastIndex());
  auto start = term_starts_.rbegin();
  while (start->index > index) ++start;
  return {start->term, index};
}

bool EntryLog::Contains(LogPosition position) const {
  return GetBase().index <= position.index && position.index <= GetLastIndex() &&
         GetPosition(position.index) == position;
}

LogIndex EntryLog::FindPossibleMatch(LogPosition limit) const {
  LogIndex index = std::min(limit.index, GetLastIndex());
  for (auto start = term_starts_.rbegin(); start != term_starts_.rend(); ++start) {
    if (start->term > limit.term && start->index > 0) index = std::min(index, start->index - 1);
  }
  return index;
}

std::vector<LogPosition> EntryLog::ListTermBoundaries(LogIndex index) const {
  std::vector<LogPosition> boundaries;
  for (auto start = term_starts_.begin() + 1; start != term_starts_.end() && start->index <= index;
       ++start) {
    boundaries.push_back({start[-1].term, start->index - 1});
    boundaries.push_back(*start);
  }
  return boundaries;
}

const MembershipRecord& EntryLog::GetMembershipAt(LogIndex index) const {
  size_t record_index = memberships_.size() - 1;
  while (record_index > 0 && memberships_[record_index].position.index > index) --record_index;
  return memberships_[record_index];
}

void EntryLog::Append(const EntryView& entry, LogSequence sequence) {
  cache_.Append(entry);
  const LogPosition position{entry.term, GetLastIndex()};
  if (entry.term != term_starts_.back().term) term_starts_.push_back(position);
  pending_writes_.push_back({sequence, position.index});
  if (entry.type == EntryType::kMembership && position.index > memberships_[0].position.index) {
    std::optional<Membership> membership = DecodeMembership(entry.data);
    if (membership) memberships_.push_back({position, *std::move(membership)});
  }
}

void EntryLog::MarkDurable(LogSequence sequence) {
  while (!pending_writes_.empty() && pending_writes_.front().sequence <= sequence) {
    durable_index_ = std::max(durable_index_, pending_writes_.front().index);
    pending_writes_.pop_front();
  }
}

void EntryLog::TruncateFrom(LogIndex index) {
  RIDGEWAY_CHECK(index >= cache_.GetFirstIndex());
  cache_.TruncateFrom(index);
  while (term_starts_.back().index >= index) term_starts_.pop_back();
  while (memberships_.size() > 1 && memberships_.back().position.index >= index) {
    memberships_.pop_back();
  }
  while (!pending_writes_.empty() && pending_writes_.back().index >= index) {
    pending_writes_.pop_back();
  }
  durable_index_ = std::min(durable_index_, index - 1);
}

void EntryLog::Compact(LogPosition base) {
  RIDGEWAY_CHECK(Contains(base));
  std::erase_if(term_starts_, [&](LogPosition start) { return start.index <= base.index; });
  term_starts_.insert(term_starts_.begin(), base);
  while (memberships_.size() > 1 && memberships_[1].position.index <= base.index) {
    memberships_.erase(memberships_.begin());
  }
  cache_.EvictUpTo(base.index, 0);
  durable_index_ = std::max(durable_index_, base.index);
}

void EntryLog::TrimCache(LogIndex applied_index, size_t retained_bytes) {
  cache_.EvictUpTo(std::min(applied_index, durable_index_), retained_bytes);
}

}  // namespace ridgeway::raft
