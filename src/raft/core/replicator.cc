#include "raft/core/replicator.h"

#include "base/coverage.h"

namespace ridgeway::raft {
namespace {

// A batch of this size is worth a message of its own.
constexpr size_t kFullBatchBytes = 32 << 10;

}  // namespace

Progress* Replicator::FindFollower(NodeId node) {
  const auto follower = std::ranges::find(followers_, node, &Progress::node);
  return follower == followers_.end() ? nullptr : &*follower;
}

void Replicator::UpdateFollowers() {
  const Membership& membership = state_.GetMembership();
  std::erase_if(followers_,
                [&](const Progress& follower) { return !IsMember(membership, follower.node); });
  for (const NodeId member : ListMembers(membership)) {
    if (member == state_.self || FindFollower(member) != nullptr) continue;
    Progress& follower = followers_.emplace_back();
    follower.node = member;
    follower.next_index = state_.log.GetLastIndex();
    follower.quorum_time = follower.reply_time = state_.environment.Now();
  }
}

void Replicator::Flush() {
  for (Progress& follower : followers_) Replicate(follower);
}

bool Replicator::ShouldSpareFullDisk(const Progress& follower) {
  return follower.HasFlag(kDiskFull) && HasQuorum(state_.GetMembership(), [&](NodeId voter) {
           if (voter == state_.self) return !state_.conditions.is_disk_stalled;
           const Progress& other = *FindFollower(voter);
           return other.is_active && !other.HasFlag(kRecovering) && !other.HasFlag(kDiskFull) &&
                  !other.HasFlag(kDiskStalled);
         });
}

void Replicator::Replicate(Progress& follower) {
  if (follower.is_muted) return;
  if (ShouldSpareFullDisk(follower)) {
    RIDGEWAY_COVER("raft.full_follower_spared");
    if (follower.is_reply_needed) SendAppend(follower, 0);
    return;
  }
  const bool lacks_entries =
      follower.next_index <= state_.log.GetBase().index || follower.has_unreadable_entries;
  if ((lacks_entries || follower.HasFlag(kNeedsSnapshot)) && follower.is_active &&
      !state_.conditions.is_state_mismatched && !follower.is_receiving_snapshot &&
      state_.environment.Now() >= follower.next_snapshot_time) {
    follower.is_receiving_snapshot = true;
    state_.environment.SendSnapshot(follower.node);
  }
  while (!lacks_entries && ShouldSendEntries(follower)) {
    const LogIndex first_cached_index = state_.log.GetCache().GetFirstIndex();
    if (follower.next_index >= first_cached_index) {
      SendCachedEntries(follower);
    } else {
      RIDGEWAY_COVER("raft.entries_read_from_disk");
      follower.is_loading_entries = true;
      state_.environment.LoadEntries(follower.node, follower.next_index, first_cached_index - 1);
    }
  }
  if (follower.is_reply_needed) SendAppend(follower, 0);
}

bool Replicator::ShouldSendEntries(const Progress& follower) const {
  if (follower.next_index > state_.log.GetLastIndex() || follower.is_probing ||
      follower.is_loading_entries || follower.HasFlag(kAppendBufferFull) ||
      follower.inflights.GetBytes() >= state_.options.max_inflight_bytes ||
      (follower.HasFlag(kSmallWindow) && follower.inflights.GetBytes() >= kSmallWindowBytes)) {
    return false;
  }
  return follower.is_reply_needed || !state_.conditions.is_append_batch_open ||
         state_.log.GetCache().GetBytesAfter(follower.next_index - 1) >= kFullBatchBytes;
}

void Replicator::SendCachedEntries(Progress& follower) {
  const EntryCache& cache = state_.log.GetCache();
  LogIndex index = follower.next_index;
  while (index <= cache.GetLastIndex() && payload_.size() < state_.options.max_append_bytes) {
    AppendEntry(cache.GetEntry(index++), payload_);
  }
  SendAppend(follower, index - follower.next_index);
}

// A datagram costs less than half as much as a TLS message. If it is lost or overtaken, the
// follower rejects the next append or heartbeat. Probes and heartbeats use the connection, and so
// does an append that could overtake large ones.
bool Replicator::ShouldSendDatagram(const Progress& follower) const {
  return !follower.is_reply_needed && follower.next_index > follower.resend_index &&
         follower.inflights.GetBytes() < kFullBatchBytes / 2;
}

void Replicator::SendAppend(Progress& follower, size_t entry_count) {
  const LogIndex previous_index = std::max(follower.next_index - 1, state_.log.GetBase().index);
  const bool requests_sync =
      previous_index < sync_index_ && sync_index_ <= previous_index + entry_count;
  const uint16_t flags = GetFlagIf(follower.is_reply_needed, kReplyRequested) |
                         GetFlagIf(requests_sync, kSyncRequested) |
                         GetFlagIf(ShouldSendDatagram(follower), kDatagram);
  state_.Send(follower.node, {.type = MessageType::kAppend,
                              .flags = flags,
                              .position = state_.log.GetPosition(previous_index),
                              .commit_index = state_.commit_index,
                              .payload = payload_});
  follower.is_reply_needed = false;
  follower.next_index += entry_count;
  if (entry_count > 0) follower.inflights.Add(follower.next_index - 1, payload_.size());
  payload_.clear();
}

void Replicator::SendLoadedEntries(NodeId peer, std::span<const LogEntry> entries) {
  Progress* follower = FindFollower(peer);
  if (follower == nullptr) return;
  follower->is_loading_entries = false;
  follower->has_unreadable_entries = entries.empty();
  if (entries.empty() || follower->is_probing || entries.front().index != follower->next_index ||
      follower->next_index <= state_.log.GetBase().index) {
    return;
  }
  for (const LogEntry& entry : entries) AppendEntry(ViewEntry(entry), payload_);
  SendAppend(*follower, entries.size());
}

void Replicator::FinishSnapshot(NodeId peer, LogIndex index) {
  Progress* follower = FindFollower(peer);
  if (follower == nullptr) return;
  follower->is_receiving_snapshot = false;
  follower->has_unreadable_entries = false;
  follower->next_snapshot_time = state_.environment.Now() + state_.options.election_timeout;
  if (index < follower->next_index) return;
  follower->next_index = index + 1;
  follower->is_reply_needed = true;
  follower->StartProbing();
}

bool Replicator::IsEntryNeeded(LogIndex index) const {
  return std::ranges::any_of(followers_, [&](const Progress& follower) {
    return follower.is_active && follower.match_index < index;
  });
}

}  // namespace ridgeway::raft
