#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

class ScaleTest : public ClusterFixture {
 protected:
  // Forms the cluster, changes a route, and repairs the loss of 5% of the nodes. Times are virtual.
  void RunScenario(size_t node_count) {
    TimePoint start = simulator_.Now();
    StartCluster({.node_count = node_count, .domain_count = 20});
    fmt::print("formation: {:.2f} s\n", ToSeconds(simulator_.Now() - start));
    simulator_.RunFor(5s);
    ExpectBoundedIdleTraffic();

    FillDirectory("/a");
    start = simulator_.Now();
    ASSERT_TRUE(Split("/a", 2).ok());
    for (size_t index = 0; index < node_count; ++index) {
      const RouteTable& routes = cluster_->FindMember(index)->map_copy().route_table();
      ASSERT_TRUE(simulator_.RunUntil(
          [&] {
            return routes.FindRoute({"/a", kMaxNameHash}).value_or(pb::Route()).shard() == 2;
          },
          start + 2s - simulator_.Now()));
    }
    fmt::print("split known everywhere: {:.3f} s\n", ToSeconds(simulator_.Now() - start));

    for (size_t index = 0; index < node_count; index += 20) cluster_->GetMachine(index).LosePower();
    start = simulator_.Now();
    simulator_.RunFor(20s);
    EXPECT_TRUE(cluster_->WaitForStatus([](const pb::StatusReply& status) {
      return status.controller_available() && absl::c_all_of(status.nodes(), [](const auto& node) {
               return node.state() == pb::NODE_STATE_UP || node.replica_count() == 0;
             });
    }));
    fmt::print("repair: {:.2f} s\n", ToSeconds(simulator_.Now() - start));
    ExpectFilledDirectory("/a");
  }

 private:
  // The limits are the same at every size, and apply to the controller's leader too.
  void ExpectBoundedIdleTraffic() {
    constexpr int kSeconds = 4;
    absl::flat_hash_map<Address, absl::flat_hash_set<Address>> peers;
    absl::flat_hash_map<Address, size_t> byte_counts;
    simulator_.GetNetwork().SetFilter([&](const Message& message) {
      peers[message.source].insert(message.destination);
      peers[message.destination].insert(message.source);
      byte_counts[message.source] += message.bytes.size();
      byte_counts[message.destination] += message.bytes.size();
      return true;
    });
    simulator_.RunFor(kSeconds * 1s);
    simulator_.GetNetwork().SetFilter(nullptr);
    size_t max_peer_count = 0;
    size_t max_byte_count = 0;
    for (const auto& [address, destinations] : peers) {
      max_peer_count = std::max(max_peer_count, destinations.size());
      max_byte_count = std::max(max_byte_count, byte_counts[address]);
    }
    const Address leader = cluster_->GetMachine(GetLeaderIndex(kControllerGroup)).GetAddress();
    fmt::print("idle, sent and received: at most {} peers and {} bytes/s; the leader {} and {}\n",
               max_peer_count, max_byte_count / kSeconds, peers[leader].size(),
               byte_counts[leader] / kSeconds);
    EXPECT_LE(max_peer_count, 40);
    EXPECT_LE(max_byte_count / kSeconds, 50'000);
  }
};

// Larger than the clusters in which a status request asks every node.
TEST_P(ScaleTest, EightyNodes) { RunScenario(80); }

// These take minutes and gigabytes. Run them with --gtest_also_run_disabled_tests.
TEST_P(ScaleTest, DISABLED_ThreeHundredNodes) { RunScenario(300); }
TEST_P(ScaleTest, DISABLED_ThousandNodes) { RunScenario(1000); }

INSTANTIATE_TEST_SUITE_P(Seeds, ScaleTest, testing::Values(0));

}  // namespace
}  // namespace ridgeway::simulation
