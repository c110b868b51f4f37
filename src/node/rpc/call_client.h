#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <set>
#include <string>

#include "controller/cluster_map.h"
#include "node/cluster_map/relay_router.h"
#include "node/rpc/call_messages.h"
#include "node/rpc/peer_messenger.h"
#include "raft/group_caller.h"

namespace ridgeway {

// The node's raft::GroupCaller. A call is never resent because its reply is slow, so an overloaded
// callee gets no additional work. Instead, one probe asks the leader about all overdue calls to its
// group, and only those that it does not hold are resent. While the leader is unknown or does not
// answer, the probes go to every replica. Each group has one timer, for probes and deadlines.
//
// The link between two working nodes may fail. So the other replicas also forward a probe to the
// silent leader. If that one is answered first, its replica is the proxy for all calls to the
// leader, until a direct probe is answered.
class CallClient final : public raft::GroupCaller {
 public:
  CallClient(EventLoop& loop, PeerMessenger& messenger, RelayRouter& router, const ClusterMap& map)
      : loop_(loop),
        messenger_(messenger),
        router_(router),
        map_(map),
        last_call_id_(loop.GenerateRandom() >> 1) {}

  void Call(GroupId group, std::string request, PeerPriority priority, Duration timeout,
            raft::CallCallback done) override;
  Duration GetRoundTrip() const override { return round_trip_; }

  // Its calls go down the relay tree for as long as they are answered that way. They are slower,
  // but open no connection to the callee.
  raft::GroupCaller& relayed_caller() { return relayed_caller_; }

  void HandleReply(NodeId sender, std::string_view message);
  void HandlePeerDisconnected(NodeId peer);

  // Sends `leader` the calls to `group` that it does not have yet. Ignores kNoNode.
  void SetLeader(GroupId group, NodeId leader);

  size_t GetPendingCallCount() const { return pending_call_count_; }

 private:
  class RelayedCaller final : public raft::GroupCaller {
   public:
    explicit RelayedCaller(CallClient& client) : client_(client) {}

    void Call(GroupId group, std::string request, PeerPriority priority, Duration timeout,
              raft::CallCallback done) override;
    Duration GetRoundTrip() const override { return client_.GetRoundTrip(); }

   private:
    CallClient& client_;
  };

  struct PendingCall {
    PeerPriority priority = PeerPriority::kUrgent;
    std::string request;
    TimePoint start_time;
    TimePoint deadline;
    raft::CallCallback done;
    NodeId target = kNoNode;  // kNoNode while the call waits for a leader.
    TimePoint send_time;
    TimePoint probe_time;
    uint32_t transmission_count = 0;
  };

  // The direct or the relayed calls to one group.
  struct Destination {
    Destination(EventLoop& loop, GroupId id, bool is_relayed)
        : group(id), is_relayed(is_relayed), timer(loop) {}

    NodeId GetProxy(NodeId node) const { return node == proxied_leader ? proxy : kNoNode; }

    const GroupId group;
    const bool is_relayed;
    CallPath path = CallPath::kDirect;
    std::map<uint64_t, PendingCall> calls;  // By id, which is their order.
    std::set<std::pair<TimePoint, uint64_t>> deadlines;
    NodeId hinted_leader = kNoNode;             // Named by a replica. The map may not list it yet.
    std::optional<TimePoint> unanswered_since;  // The first probe since a leader's last reply.
    Duration reply_latency{};                   // Of the last answered call.
    NodeId proxy = kNoNode;
    NodeId proxied_leader = kNoNode;  // Reached through `proxy`.
    TimePoint next_direct_probe_time;
    TimePoint last_probe_time = TimePoint::min();
    TimePoint next_probe_time = TimePoint::max();
    TimePoint timer_expiry;
    Timer timer;
  };

  void AddCall(GroupId group, bool is_relayed, PendingCall call);
  void CompleteCall(Destination& destination, uint64_t id, Result<std::string_view> result);
  void SendCall(Destination& destination, uint64_t id, PendingCall& call, NodeId node);
  void Transmit(const Destination& destination, NodeId node, uint64_t id, PeerPriority priority,
                std::string_view payload, NodeId proxy = kNoNode);

  void HandleRefusal(Destination& destination, NodeId sender, const CallReplyHeader& header);
  void ResendLostCalls(Destination& destination, NodeId leader, TimePoint probe_time,
                       std::string_view call_ids);
  void UseProxy(Destination& destination, NodeId proxy, NodeId leader);
  void RecordRoundTrip(TimePoint send_time);
  Duration GetMinProbeDelay() const;

  std::vector<NodeId> GetReplicas(GroupId group) const;
  NodeId GetPresumedLeader(GroupId group);
  void StartLeaderSearch(Destination& destination);
  Duration GenerateProbeDelay(const Destination& destination, Duration elapsed);
  void ScheduleProbe(Destination& destination, TimePoint time);
  void SendProbes(Destination& destination);
  bool ProbeOverdueCalls(Destination& destination, PeerPriority priority);
  void StartTimer(Destination& destination);
  void OnTimer(Destination& destination);

  EventLoop& loop_;
  PeerMessenger& messenger_;
  RelayRouter& router_;
  RelayedCaller relayed_caller_{*this};
  const ClusterMap& map_;
  uint64_t last_call_id_;  // Starts at random, so a reply to an earlier process matches no call.
  size_t pending_call_count_ = 0;
  std::map<std::pair<GroupId, bool>, Destination> destinations_;  // By group and `is_relayed`.
  absl::flat_hash_map<GroupId, NodeId> leaders_;                  // kNoNode during a search.
  Duration round_trip_{};
  TimePoint last_sample_time_;
};

}  // namespace ridgeway
