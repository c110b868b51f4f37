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

INSTANTIATE_TEST_SUITE_P(Seeds, ExpiredLeaderTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
