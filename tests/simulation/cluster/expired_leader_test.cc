#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

using ExpiredLeaderTest = ClusterFixture;

// An expired node keeps its connections, but gets none to a node that has restarted.
TEST_P(ExpiredLeaderTest, HandsOverToTheVoterThatItStillReaches) {
  constexpr size_t kExpiringIndex = 1;
  const int64_t now_s = simulator_.AddMachine().Start().GetLoop().GetWallTimeNs() / 1'000'000'000;
  StartCluster({.configure_node = [now_s](size_t index, NodeOptions& options) {
    if (index == kExpiringIndex) options.process.set_certificate_expires_at_s(now_s + 10);
  }});
  const std::vector<Address> addresses = cluster_->GetAddresses();
  simulator_.GetNetwork().BlockOneWay(addresses[0], addresses[kExpiringIndex]);
  simulator_.GetNetwork().BlockOneWay(addresses[kExpiringIndex], addresses[0]);
  simulator_.RunFor(15s);
  for (GroupId group = 0; group <= 3; ++group) {
    EXPECT_THAT(GetLeaderIndex(group), testing::AnyOf(0, 2)) << "group " << group;
  }
}

TEST_P(ExpiredLeaderTest, ReplicasMoveToOtherNodes) {
  constexpr size_t kExpiringIndex = 1;
  const int64_t now_s = simulator_.AddMachine().Start().GetLoop().GetWallTimeNs() / 1'000'000'000;
  StartCluster({.node_count = 4, .configure_node = [now_s](size_t index, NodeOptions& options) {
                  if (index == kExpiringIndex)
                    options.process.set_certificate_expires_at_s(now_s + 30);
                }});
  FillDirectory("/data");
  simulator_.RunFor(90s);
  pb::StatusReply status = GetStatus();
  *status.add_shards() = status.controller();
  for (const pb::GroupStatus& group : status.shards()) {
    EXPECT_EQ(group.replicas_size(), 3) << "group " << group.id();
    EXPECT_EQ(std::ranges::count(group.replicas(), GetId(kExpiringIndex)), 0)
        << "group " << group.id();
  }
  ExpectFilledDirectory("/data");
}

INSTANTIATE_TEST_SUITE_P(Seeds, ExpiredLeaderTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
