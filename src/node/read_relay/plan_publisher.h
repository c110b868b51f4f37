#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "node/cluster_map/map_copy.h"
#include "node/read_relay/read_division.h"
#include "node/rpc/peer_messenger.h"

namespace ridgeway {

// Chooses the targets of the hot shards that this node leads, and sends their plans to all nodes.
class PlanPublisher {
 public:
  PlanPublisher(EventLoop& loop, PeerMessenger& messenger, MapCopy& cluster);

  // Sets the node counts of `demand` itself. Returns the targets that get reads. `loaded_nodes`
  // become targets only if the others do not suffice.
  std::vector<NodeId> PublishPlan(ShardId shard, ReadDemand demand,
                                  const absl::btree_set<NodeId>& excluded_nodes,
                                  const absl::btree_set<NodeId>& loaded_nodes);

  void WithdrawPlan(ShardId shard) {
    ++published_count_;
    Broadcast({.shard = shard});
  }

  // Tells the clients that this node now leads `shard`. An existing plan keeps its targets.
  void AnnounceLeadership(ShardId shard);

  // Tells the clients to read from other nodes than `leader`, unless they were told already.
  void ReportUnresponsiveLeader(NodeId leader);

  // Adopts the plans of a peer. A node that receives a report about itself withdraws it.
  void MergePlans(std::string_view encoded);

  // Of the plans of hot shards.
  uint64_t published_count() const { return published_count_; }

 private:
  struct PendingBroadcast {
    std::string plan;
    std::vector<NodeId> remaining_peers;
  };

  Address GetAddress(NodeId node) const;
  bool IsUnresponsive(NodeId node) const;
  void SortRelayCandidates(ShardId shard, absl::btree_set<NodeId> loaded_nodes,
                           std::vector<NodeId>& candidates) const;
  void Broadcast(ReadPlan plan);
  bool SendSlice();

  EventLoop& loop_;
  PeerMessenger& messenger_;
  MapCopy& cluster_;
  absl::btree_map<ShardId, PendingBroadcast> broadcasts_;
  uint64_t published_count_ = 0;
  Job job_;
};

}  // namespace ridgeway
