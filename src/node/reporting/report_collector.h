#pragma once

#include <absl/functional/any_invocable.h>

#include <map>
#include <set>
#include <vector>

#include "controller/cluster_map.h"
#include "node/cluster_map/relay_router.h"
#include "node/rpc/peer_messenger.h"
#include "raft/group_caller.h"

namespace ridgeway {

// Gathers a report of every live node for a status request. In a small cluster it asks the nodes,
// so the counts are exact. In a large one it takes the controller's latest reports, and asks the
// nodes only if the controller does not answer. A silent node is also asked through others, since
// only its link to this one may have failed.
class ReportCollector {
 public:
  enum class Detail : uint8_t { kStatus, kShardLoads };
  using DoneCallback = absl::AnyInvocable<void(std::vector<pb::NodeReport>)>;

  ReportCollector(EventLoop& loop, PeerMessenger& messenger, RelayRouter& router,
                  raft::GroupCaller& caller, const ClusterMap& map)
      : loop_(loop), messenger_(messenger), router_(router), caller_(caller), map_(map) {}

  // Runs `done`, never inside this call, within `timeout`. With Detail::kStatus the reports may
  // lack their shard loads.
  void Collect(Detail detail, Duration timeout, DoneCallback done);

  void HandleAnswer(NodeId sender, const pb::ReportAnswer& answer);
  void HandlePeerDisconnected(NodeId peer);

 private:
  struct Query {
    explicit Query(EventLoop& loop) : timer(loop), proxy_timer(loop) {}

    std::set<NodeId> pending_nodes;
    std::set<NodeId> disconnected_nodes;  // Pending, but only a proxy can reach them.
    std::vector<pb::NodeReport> reports;
    TimePoint deadline;
    DoneCallback done;
    Timer timer;
    Timer proxy_timer;
  };

  void AskNodes(Duration timeout, DoneCallback done);
  void AskThroughProxies(uint64_t query_id);
  void ShortenWait(uint64_t query_id, Query& query);
  void Finish(uint64_t query_id);

  EventLoop& loop_;
  PeerMessenger& messenger_;
  RelayRouter& router_;
  raft::GroupCaller& caller_;
  const ClusterMap& map_;
  std::map<uint64_t, Query> queries_;
};

}  // namespace ridgeway
