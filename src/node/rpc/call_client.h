#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <string>

#include "controller/cluster_map.h"
#include "node/cluster_map/relay_router.h"
#include "node/rpc/peer_messenger.h"
#include "raft/group_caller.h"

namespace ridgeway {

// The node's raft::GroupCaller. It keeps one presumed leader for each group, which replies, local
// replicas and the cluster map all correct; a correction resends that group's calls at once.
class CallClient final : public raft::GroupCaller {
 public:
  CallClient(EventLoop& loop, PeerMessenger& messenger, RelayRouter& router, const ClusterMap& map)
      : loop_(loop),
        messenger_(messenger),
        router_(router),
        map_(map),
        next_call_id_(loop.GenerateRandom() >> 1) {}

  void Call(GroupId group, std::string request, PeerPriority priority, Duration timeout,
            raft::CallCallback done) override;

  // Its calls go down the relay tree for as long as they are answered that way. They are slower,
  // but open no connection to the callee.
  raft::GroupCaller& relayed_caller() { return relayed_caller_; }

  void HandleReply(NodeId sender, std::string_view message);
  void HandlePeerDisconnected(NodeId peer);

  // Ignores kNoNode.
  void SetLeader(GroupId group, NodeId leader);

  size_t GetPendingCallCount() const { return calls_.size(); }

 private:
  class RelayedCaller final : public raft::GroupCaller {
   public:
    explicit RelayedCaller(CallClient& client) : client_(client) {}

    void Call(GroupId group, std::string request, PeerPriority priority, Duration timeout,
              raft::CallCallback done) override;

   private:
    CallClient& client_;
  };

  struct PendingCall {
    explicit PendingCall(EventLoop& loop) : timer(loop) {}

    uint64_t id = 0;
    GroupId group = 0;
    PeerPriority priority = PeerPriority::kUrgent;
    std::string request;
    TimePoint start_time;
    TimePoint deadline;
    TimePoint relay_deadline = TimePoint::min();  // Later transmissions are direct.
    raft::CallCallback done;
    NodeId target = kNoNode;
    bool target_has_answered = false;  // Since the last transmission.
    uint32_t redirect_count = 0;       // Since the last timer.
    uint32_t probe_count = 0;
    Timer timer;
  };

  PendingCall& AddCall(GroupId group, std::string request, PeerPriority priority, Duration timeout,
                       raft::CallCallback done);
  NodeId GetPresumedLeader(GroupId group);
  NodeId GetNextReplica(GroupId group, NodeId after, uint32_t skip_count) const;
  void SendToLeader(PendingCall& call);
  void Transmit(const PendingCall& call, NodeId node);
  void AbandonTarget(PendingCall& call);
  void StartRetryTimer(PendingCall& call, Duration min_delay);
  void Retry(PendingCall& call);
  void Complete(PendingCall& call, Result<std::string_view> result);

  EventLoop& loop_;
  PeerMessenger& messenger_;
  RelayRouter& router_;
  RelayedCaller relayed_caller_{*this};
  const ClusterMap& map_;
  uint64_t next_call_id_;  // Starts at random, so a reply to an earlier process matches no call.
  std::map<uint64_t, PendingCall> calls_;
  absl::flat_hash_map<GroupId, NodeId> leaders_;
};

}  // namespace ridgeway
