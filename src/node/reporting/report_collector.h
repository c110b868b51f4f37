#pragma once

#include <absl/functional/any_invocable.h>

#include <map>
#include <set>
#include <vector>

#include "controller/cluster_map.h"
#include "node/rpc/peer_messenger.h"
#include "raft/group_caller.h"

namespace ridgeway {

// Gathers a report of every live node for a status request. In a small cluster it asks the nodes,
// so the counts are exact. In a large one it takes the controller's latest reports, and asks the
// nodes only if the controller does not answer.
class ReportCollector {
 public:
  enum class Detail : uint8_t { kStatus, kShardLoads };
  using DoneCallback = absl::AnyInvocable<void(std::vector<pb::NodeReport>)>;

  ReportCollector(EventLoop& loop, PeerMessenger& messenger, raft::GroupCaller& caller,
                  const ClusterMap& map)
      : loop_(loop), messenger_(messenger), caller_(caller), map_(map) {}

  // Runs `done`, never inside this call, within `timeout`. With Detail::kStatus the reports may
  // lack their shard loads.
  void Collect(Detail detail, Duration timeout, DoneCallback done);

  void HandleAnswer(NodeId sender, const pb::ReportAnswer& answer);
  void HandlePeerDisconnected(NodeId peer);

 private:
  struct Query {
    explicit Query(EventLoop& loop) : timer(loop) {}

    std::set<NodeId> pending_nodes;
    std::vector<pb::NodeReport> reports;
    DoneCallback done;
    Timer timer;
  };

  void AskNodes(Duration timeout, DoneCallback done);
  void StopWaitingFor(uint64_t query_id, Query& query, NodeId node);
  void Finish(uint64_t query_id);

  EventLoop& loop_;
  PeerMessenger& messenger_;
  raft::GroupCaller& caller_;
  const ClusterMap& map_;
  std::map<uint64_t, Query> queries_;
};

}  // namespace ridgeway
