#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "raft/core/consensus.h"

namespace ridgeway::raft {

// The consensus cores of one group, without hosts. The test decides when each message arrives and
// when each disk syncs. Time stands still unless a method says otherwise. Nodes count from 1.
class CoreGroup {
 public:
  struct Envelope {
    NodeId sender = kNoNode;
    NodeId receiver = kNoNode;
    uint64_t boot_nonce = 0;  // Of the sender.
    std::string bytes;

    Message Decode() const;
  };

  // Bootstraps all nodes as voters, and lets node 1 win the first election.
  explicit CoreGroup(NodeId node_count, const Options& options = {});
  ~CoreGroup();

  Consensus& GetConsensus(NodeId node);
  const ReplicaState& GetState(NodeId node) { return GetConsensus(node).GetState(); }
  Leader& GetLeader(NodeId node);

  // Flushes, syncs and delivers until nothing changes.
  void Settle();

  // Delivers only the messages between two of `nodes` from now on, and sets the others aside.
  void Connect(const std::vector<NodeId>& nodes);

  // Sets aside every message for which `filter` is false. Replaces the effect of Connect.
  void SetFilter(std::function<bool(const Envelope&)> filter) { filter_ = std::move(filter); }

  std::vector<Envelope> TakeUndelivered() { return std::exchange(undelivered_, {}); }
  void Deliver(const Envelope& envelope);

  void SetDiskStalled(NodeId node, bool is_stalled);
  void SetApplyStalled(NodeId node, bool is_stalled);

  // Advances the time past every timeout, lets only `node` notice that, and settles.
  void Campaign(NodeId node);

  // Advances the time by one tick interval, ticks `node`, and settles.
  void Tick(NodeId node);

  // The last index of the log of `node` at its latest call of Environment::SyncWritesNow.
  LogIndex GetSyncRequestIndex(NodeId node) const;

  PersistentState CopyDisk(NodeId node);

  // Restarts `node` from `disk`. A copy has a new disk epoch.
  void Restart(NodeId node, const PersistentState& disk, bool is_copy);

 private:
  class Node;

  void AdvanceTime(Duration duration, NodeId observer);

  const Options options_;
  TimePoint now_{1h};
  uint64_t random_count_ = 0;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::deque<Envelope> queue_;
  std::vector<Envelope> undelivered_;
  std::function<bool(const Envelope&)> filter_;
};

}  // namespace ridgeway::raft
