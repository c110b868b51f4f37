#pragma once

#include <span>
#include <string>
#include <vector>

#include "raft/core/progress.h"
#include "raft/core/replica_state.h"

namespace ridgeway::raft {

// Sends a leader's log to the other members: from the cache, from the disk, or as a snapshot.
class Replicator {
 public:
  explicit Replicator(ReplicaState& state) : state_(state) {}

  std::vector<Progress>& GetFollowers() { return followers_; }
  const std::vector<Progress>& GetFollowers() const { return followers_; }

  // Returns nullptr for the leader itself and for a node that is no member.
  Progress* FindFollower(NodeId node);

  // Tracks exactly the members of the latest membership. New ones start at the last entry.
  void UpdateFollowers();

  // The append with the present last entry will have the flag kSyncRequested.
  void RequestSync() { sync_index_ = state_.log.GetLastIndex(); }

  // Sends what is due.
  void Flush();

  // Completes Environment::LoadEntries. `entries` is empty after a failure.
  void SendLoadedEntries(NodeId peer, std::span<const LogEntry> entries);

  // Completes Environment::SendSnapshot. `index` is 0 after a failure.
  void FinishSnapshot(NodeId peer, LogIndex index);

  // True if an active follower still needs an entry up to `index`.
  bool IsEntryNeeded(LogIndex index) const;

 private:
  void Replicate(Progress& follower);
  bool ShouldSpareFullDisk(const Progress& follower);
  bool ShouldSendEntries(const Progress& follower) const;
  void SendCachedEntries(Progress& follower);
  bool ShouldSendDatagram(const Progress& follower) const;
  void SendAppend(Progress& follower, size_t entry_count);

  ReplicaState& state_;
  std::vector<Progress> followers_;
  LogIndex sync_index_ = 0;
  std::string payload_;  // Reused for every append.
};

}  // namespace ridgeway::raft
