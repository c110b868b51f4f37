
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <set>

#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

struct Shape {
  size_t node_count = 0;
  size_t fan_out = 0;
};

// Both shapes have two levels of relays. The large one takes minutes and gigabytes.
Shape GetShape() {
  return std::getenv("RIDGEWAY_THOUSAND_NODES") == nullptr ? Shape{40, 4} : Shape{1000, 16};
}

// Fails relays, and checks that the controller marks no other node as down.
class RelayTest : public ClusterFixture {
 protected:
  void SetUp() override {
    StartCluster({.node_count = shape_.node_count,
                  .domain_count = 20,
                  .configure_node = [this](size_t, NodeOptions& options) {
                    options.relay_fan_out = shape_.fan_out;
                  }});
    simulator_.RunFor(5s);
  }

  ClusterMember& GetLeader() { return *cluster_->FindMember(GetLeaderIndex(kControllerGroup)); }
  Machine& GetMachine(NodeId node) { return cluster_->GetMachine(GetIndex(node)); }

  // The children of `parent` that have no replica of the controller.
  std::vector<NodeId> GetRelays(NodeId parent = kNoNode) {
    const MapCopy& copy = GetLeader().map_copy();
    std::vector<NodeId> relays = copy.relay_tree().GetChildren(parent);
    for (const NodeId voter : GetReplicaNodes(*copy.map().FindGroup(kControllerGroup))) {
      std::erase(relays, voter);
    }
    return relays;
  }

  // Runs for 12 report intervals. Returns the nodes that the leader's map had as down at any time,
  // and counts the leader's peers.
  std::set<NodeId> CollectDownNodes() {
    const Address leader_address = GetMachine(GetLeader().id()).GetAddress();
    absl::flat_hash_set<Address> peers;
    simulator_.GetNetwork().SetFilter([&](const Message& message) {
      if (message.destination == leader_address) peers.insert(message.source);
      return true;
    });
    std::set<NodeId> down_nodes;
    for (int step = 0; step < 12 * 25; ++step) {
      simulator_.RunFor(GetReportInterval(shape_.node_count) / 25);
      if (!cluster_->FindLeaderIndex(kControllerGroup)) continue;
      for (const auto& [id, node] : GetLeader().map_copy().map().nodes()) {
        if (!node.up()) down_nodes.insert(id);
      }
    }
    simulator_.GetNetwork().SetFilter(nullptr);
    leader_peer_count_ = peers.size();
    fmt::print("down nodes: {}, peers of the leader: {}\n", down_nodes.size(), peers.size());
    return down_nodes;
  }

  void ExpectOnlyDown(const std::set<NodeId>& expected_nodes) {
    EXPECT_EQ(CollectDownNodes(), expected_nodes);
    EXPECT_LE(leader_peer_count_, 3 * shape_.fan_out + 10);
  }

  const Shape shape_ = GetShape();
  size_t leader_peer_count_ = 0;
};

TEST_P(RelayTest, DeadRelay) {
  const NodeId relay = GetRelays()[0];
  GetMachine(relay).LosePower();
  ExpectOnlyDown({relay});
}

TEST_P(RelayTest, PausedRelayThatResumesWithOldReports) {
  const NodeId relay = GetRelays()[0];
  const size_t child_index = GetIndex(GetRelays(relay)[0]);
  GetMachine(relay).Pause();
  // The child's announcement of its stop waits in the relay until the child runs again.
  cluster_->StopNode(child_index);
  ASSERT_TRUE(
      simulator_.RunUntil([&] { return !cluster_->GetMachine(child_index).IsRunning(); }, 5s));
  cluster_->StartNode(child_index);
  ExpectOnlyDown({relay});
  GetMachine(relay).Resume();
  EXPECT_THAT(CollectDownNodes(), testing::IsSubsetOf({relay}));
  EXPECT_THAT(CollectDownNodes(), testing::IsEmpty());
}

TEST_P(RelayTest, RelayThatHearsItsChildrenButCannotReachTheLeader) {
  const NodeId relay = GetRelays()[0];
  simulator_.GetNetwork().BlockOneWay(GetMachine(relay).GetAddress(),
                                      GetMachine(GetLeader().id()).GetAddress());
  EXPECT_THAT(CollectDownNodes(), testing::IsSubsetOf({relay}));
}

TEST_P(RelayTest, WholeTopLevelIsPartitioned) {
  const std::vector<NodeId> relays = GetRelays();
  for (const NodeId relay : relays) simulator_.GetNetwork().Isolate(GetMachine(relay).GetAddress());
  EXPECT_THAT(CollectDownNodes(), testing::UnorderedElementsAreArray(relays));
  simulator_.GetNetwork().Heal();
  EXPECT_TRUE(cluster_->WaitUntilSettled());
}

TEST_P(RelayTest, LeaderAndARelayFailTogether) {
  const NodeId relay = GetRelays()[0];
  const NodeId leader = GetLeader().id();
  Machine& leader_machine = GetMachine(leader);
  GetMachine(relay).LosePower();
  leader_machine.LosePower();
  ASSERT_TRUE(simulator_.RunUntil(
      [&] { return cluster_->FindLeaderIndex(kControllerGroup).has_value(); }, 5s));
  ExpectOnlyDown({relay, leader});
}

TEST_P(RelayTest, MapChangeReachesTheNodesBelowAPausedRelay) {
  const NodeId relay = GetRelays()[0];
  GetMachine(relay).Pause();
  pb::ControlRequest request;
  request.mutable_set_balancer()->set_enabled(false);
  const TimePoint start = simulator_.Now();
  ASSERT_TRUE(cluster_->ControlAt(GetLeaderIndex(kControllerGroup), request).ok());
  const TimePoint deadline = start + 3 * GetReportInterval(shape_.node_count);
  for (size_t index = 0; index < shape_.node_count; ++index) {
    if (GetId(index) == relay) continue;
    const ClusterMap& map = cluster_->FindMember(index)->map_copy().map();
    ASSERT_TRUE(simulator_.RunUntil([&] { return !map.settings().balancer_enabled(); },
                                    deadline - simulator_.Now()));
  }
  fmt::print("change known everywhere: {:.3f} s\n", ToSeconds(simulator_.Now() - start));
}

// The split's calls go down the tree, and must find a way around the relays.
TEST_P(RelayTest, CallsReachTheirShardsWhenRelaysForwardNothing) {
  FillDirectory("/a");
  const NodeId relay = GetRelays()[0];
  for (const NodeId child : GetRelays(relay)) {
    simulator_.GetNetwork().BlockOneWay(GetMachine(relay).GetAddress(),
                                        GetMachine(child).GetAddress());
  }
  ASSERT_TRUE(Split("/a", 32).ok());
  ExpectFilledDirectory("/a");
}

INSTANTIATE_TEST_SUITE_P(Seeds, RelayTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
