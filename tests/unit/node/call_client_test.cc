#include "node/rpc/call_client.h"

#include <gtest/gtest.h>

#include "base/coding.h"
#include "node/rpc/call_messages.h"
#include "simulation/environment/simulator.h"

namespace ridgeway {
namespace {

constexpr uint64_t kClusterId = 7;
constexpr GroupId kGroup = 1;

// A node that makes calls, and answers them as a replica that takes `leader` for the leader.
struct CallingNode final : PeerNetwork::Handler, PeerMessenger::Handler {
  CallingNode(simulation::Process& process, uint64_t cluster_id, NodeId id, const ClusterMap& map)
      : messenger(process.GetLoop(), process.GetPeerNetwork(), *this, cluster_id, id,
                  process.GetAddress()),
        client(process.GetLoop(), messenger, router, map) {
    process.GetPeerNetwork().SetHandler(this);
  }

  void OnPeerMessage(const Address& sender, std::string_view message) override {
    messenger.Receive(sender, message);
  }
  void OnPeerDisconnected(const Address& peer) override {
    for (const NodeId node : messenger.FindNodesAt(peer)) client.HandlePeerDisconnected(node);
  }
  void OnMessage(PeerChannel channel, NodeId sender, const Address& /*sender_address*/,
                 std::string_view body) override {
    if (channel == PeerChannel::kCallReply) return client.HandleReply(sender, body);
    ++request_count;
    ByteReader reader(body);
    const auto request = reader.ReadFixed<CallRequestHeader>();
    if (leader != messenger.local_node())
      return SendReply(sender, request, CallOutcome::kNotLeader, {});
    if (request.call_id == kProbeCallId) {
      std::string unknown_ids;
      while (!reader.empty()) {
        const auto id = reader.ReadFixed<uint64_t>();
        if (!held_call_ids.contains(id)) AppendFixed(id, unknown_ids);
      }
      return SendReply(sender, request, CallOutcome::kReplied, unknown_ids);
    }
    if (holds_calls) {
      held_call_ids.insert(request.call_id);
    } else {
      SendReply(sender, request, CallOutcome::kReplied, std::to_string(messenger.local_node()));
    }
  }

  void SendReply(NodeId caller, const CallRequestHeader& request, CallOutcome outcome,
                 std::string_view payload) {
    const CallReplyHeader header{request, outcome, leader};
    messenger.SendOnChannel(caller, PeerPriority::kUrgent, PeerChannel::kCallReply,
                            GetHeaderBytes(header), payload);
  }

  PeerMessenger messenger;
  RelayTree tree{16};
  RelayRouter router{messenger, tree};
  CallClient client;
  NodeId leader = kNoNode;
  int request_count = 0;  // Probes included.
  bool holds_calls = false;
  std::multiset<uint64_t> held_call_ids;
};

// Nodes 1 to 3 are the group's replicas, and node 4 calls.
class CallClientTest : public testing::Test {
 protected:
  CallClientTest() {
    pb::MapChange change;
    change.mutable_group()->set_id(kGroup);
    for (NodeId id = 1; id <= 4; ++id) {
      if (id <= 3) change.mutable_group()->add_target_voters(id);
      simulation::Process& process = simulator_.AddMachine().Start();
      nodes_[id] = &process.Emplace<CallingNode>(process, kClusterId, id, map_);
    }
    map_.ApplyChange(change);
    for (NodeId id = 1; id <= 3; ++id) {
      nodes_[4]->messenger.SetMappedAddress(id, GetMachine(id).GetAddress().ToString());
    }
  }

  simulation::Machine& GetMachine(NodeId id) { return simulator_.GetMachine(id - 1); }

  void SetLeader(NodeId leader, std::initializer_list<NodeId> informed_nodes = {1, 2, 3}) {
    for (const NodeId id : informed_nodes) nodes_[id]->leader = leader;
  }

  // Returns the id of the node that replied, or the name of the error.
  std::string Call(Duration timeout, NodeId caller = 4) {
    std::string outcome;
    nodes_[caller]->client.Call(kGroup, "request", PeerPriority::kUrgent, timeout,
                                [&](const Result<std::string_view>& reply) {
                                  outcome = reply.ok() ? *reply : GetErrorName(reply.code());
                                });
    EXPECT_EQ(outcome, "");
    EXPECT_TRUE(simulator_.RunUntil([&] { return !outcome.empty(); }, timeout + 1ms));
    return outcome;
  }

  void StartCalls(int count, Duration timeout) {
    for (int index = 0; index < count; ++index) {
      nodes_[4]->client.Call(kGroup, "request", PeerPriority::kUrgent, timeout, [](const auto&) {});
    }
  }

  ClusterMap map_;
  simulation::Simulator simulator_{1};
  std::map<NodeId, CallingNode*> nodes_;
};

TEST_F(CallClientTest, FollowsARedirectAndRemembersTheLeader) {
  SetLeader(3);
  EXPECT_EQ(Call(3ms), "3");
  EXPECT_EQ(Call(3ms), "3");
  EXPECT_EQ(nodes_[1]->request_count, 1);
  EXPECT_EQ(nodes_[3]->request_count, 2);
}

TEST_F(CallClientTest, LocalCallSkipsTheNetwork) {
  SetLeader(1);
  EXPECT_EQ(Call(1s, 1), "1");
  EXPECT_EQ(simulator_.GetNetwork().GetMessageCount(), 0);
}

TEST_F(CallClientTest, FindsTheSuccessorOfAKilledLeader) {
  SetLeader(1);
  ASSERT_EQ(Call(1s), "1");
  GetMachine(1).Kill();
  SetLeader(3, {2, 3});
  EXPECT_EQ(Call(15ms), "3");
}

TEST_F(CallClientTest, FindsTheSuccessorOfAPausedLeader) {
  SetLeader(1);
  ASSERT_EQ(Call(1s), "1");
  GetMachine(1).Pause();
  simulator_.Schedule(250ms, [&] { SetLeader(3, {2, 3}); });
  EXPECT_EQ(Call(310ms), "3");
}

TEST_F(CallClientTest, CircularRedirectsDoNotSpin) {
  SetLeader(2, {1, 3});
  SetLeader(1, {2});
  EXPECT_EQ(Call(1s), "unavailable");
  EXPECT_LT(nodes_[1]->request_count + nodes_[2]->request_count, 200);
}

TEST_F(CallClientTest, SlowLeaderGetsEachCallOnce) {
  SetLeader(1);
  nodes_[1]->holds_calls = true;
  StartCalls(500, 5s);
  simulator_.RunFor(6s);
  EXPECT_EQ(nodes_[1]->held_call_ids.size(), 500);
  EXPECT_LT(nodes_[1]->request_count, 600);
  EXPECT_EQ(nodes_[2]->request_count + nodes_[3]->request_count, 0);
  EXPECT_EQ(nodes_[4]->client.GetPendingCallCount(), 0);
}

TEST_F(CallClientTest, CallsShareOneLeaderSearch) {
  StartCalls(500, 5s);
  simulator_.RunFor(1s);
  EXPECT_LT(nodes_[1]->request_count, 550);
  EXPECT_LT(nodes_[2]->request_count, 50);
  SetLeader(2);
  simulator_.RunFor(130ms);
  EXPECT_EQ(nodes_[4]->client.GetPendingCallCount(), 0);
}

TEST_F(CallClientTest, ResendsAfterALostRequestOrReply) {
  SetLeader(1);
  for (const int lost_index : {0, 1}) {
    simulator_.GetNetwork().SetFilter([lost_index, index = 0](const simulation::Message&) mutable {
      return index++ != lost_index;
    });
    EXPECT_EQ(Call(20ms), "1");
  }
}

TEST_F(CallClientTest, MeasuresTheRoundTripEvenIfTheCallTimesOut) {
  SetLeader(1);
  simulator_.GetNetwork().GetConditions() = {.min_latency = 50ms, .max_latency = 50ms};
  EXPECT_EQ(Call(5ms), "unavailable");
  simulator_.RunFor(1s);
  EXPECT_NEAR(ToMilliseconds(nodes_[4]->client.GetRoundTrip()), 100, 1);
}

TEST_F(CallClientTest, PausedPeerDoesNotInflateTheRoundTrip) {
  SetLeader(1);
  ASSERT_EQ(Call(1s), "1");
  GetMachine(1).Pause();
  StartCalls(100, 5s);
  simulator_.RunFor(2s);
  GetMachine(1).Resume();
  simulator_.RunFor(1s);
  EXPECT_EQ(nodes_[4]->client.GetPendingCallCount(), 0);
  EXPECT_LT(nodes_[4]->client.GetRoundTrip(), 3ms);
}

TEST_F(CallClientTest, NodeThatReusesAnAddressIgnoresItsPredecessorsMessages) {
  SetLeader(1);
  for (const auto& [cluster_id, id] : {std::pair(kClusterId, 9), std::pair(kClusterId + 1, 1)}) {
    GetMachine(1).Kill();
    simulation::Process& process = GetMachine(1).Start();
    const CallingNode& successor = process.Emplace<CallingNode>(process, cluster_id, id, map_);
    EXPECT_EQ(Call(200ms), "unavailable");
    EXPECT_EQ(successor.request_count, 0);
    EXPECT_GT(successor.messenger.dropped_message_count(), 0);
  }
}

TEST_F(CallClientTest, LostDatagramCallIsRepeatedOnTheConnection) {
  SetLeader(1);
  int datagram_count = 0;
  simulator_.GetNetwork().SetFilter([&](const simulation::Message& message) {
    const bool is_datagram = message.kind == simulation::MessageKind::kPeerDatagram;
    datagram_count += is_datagram;
    return !is_datagram;
  });
  bool is_answered = false;
  nodes_[4]->client.Call(kGroup, "request", PeerPriority::kDatagram, 1s,
                         [&](const Result<std::string_view>& reply) { is_answered = reply.ok(); });
  EXPECT_TRUE(simulator_.RunUntil([&] { return is_answered; }, 20ms));
  EXPECT_EQ(datagram_count, 1);
}

}  // namespace
}  // namespace ridgeway
