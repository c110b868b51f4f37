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
  // Only the controller's leader talks to every node.
  void ExpectBoundedIdleTraffic() {
    absl::flat_hash_map<Address, absl::flat_hash_set<Address>> peers;
    absl::flat_hash_map<Address, size_t> byte_counts;
    simulator_.GetNetwork().SetFilter([&](const Message& message) {
      peers[message.source].insert(message.destination);
      byte_counts[message.source] += message.bytes.size();
      return true;
    });
    simulator_.RunFor(2s);
    simulator_.GetNetwork().SetFilter(nullptr);
    peers.erase(cluster_->GetMachine(GetLeaderIndex(kControllerGroup)).GetAddress());
    size_t max_peer_count = 0;
    size_t max_byte_count = 0;
    for (const auto& [address, destinations] : peers) {
      max_peer_count = std::max(max_peer_count, destinations.size());
      max_byte_count = std::max(max_byte_count, byte_counts[address]);
    }
    fmt::print("idle node, at most: {} peers, {} bytes/s\n", max_peer_count, max_byte_count / 2);
    EXPECT_LE(max_peer_count, 32);
    EXPECT_LE(max_byte_count / 2, 50'000);
  }
};

// Larger than the clusters in which a status request asks every node.
TEST_P(ScaleTest, EightyNodes) { RunScenario(80); }

// Takes minutes and gigabytes. Run it with --gtest_also_run_disabled_tests.
TEST_P(ScaleTest, DISABLED_ThousandNodes) { RunScenario(1000); }

INSTANTIATE_TEST_SUITE_P(Seeds, ScaleTest, testing::Values(0));

}  // namespace
}  // namespace ridgeway::simulation
