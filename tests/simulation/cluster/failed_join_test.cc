#include "node/rpc/controller_call.h"
#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

class FailedJoinTest : public ClusterFixture {
 protected:
  // Stands for a process that exits before it has stored its id.
  void SendJoinRequest(const std::string& address, uint64_t token) {
    pb::ControllerRequest request;
    request.mutable_join()->set_token(token);
    request.mutable_join()->set_address(address);
    request.mutable_join()->set_oldest_feature_version(kOldestFeatureVersion);
    request.mutable_join()->set_newest_feature_version(UINT32_MAX);
    EXPECT_EQ(Await([&](auto done) {
                CallController(cluster_->FindMember(0)->caller(), request, 1s, done);
              }),
              ErrorCode::kOk);
    simulator_.RunFor(100ms);
  }

  const ClusterMap& GetMap() { return cluster_->FindMember(0)->map_copy().map(); }
};

TEST_P(FailedJoinTest, LeavesTwoRecordsForEachAddress) {
  StartCluster({.node_count = 3});
  for (uint64_t token = 1; token <= 50; ++token) SendJoinRequest("192.0.2.1:7000", token);
  EXPECT_EQ(GetMap().nodes().size(), 5);
  EXPECT_EQ(GetMap().GetNextNodeId(), 54);
}

TEST_P(FailedJoinTest, DelayedRequestDoesNotExcludeANodeThatHasItsId) {
  StartCluster({.node_count = 3});
  const size_t index = cluster_->AddNode();
  const Address address = cluster_->GetMachine(index).GetAddress();
  ASSERT_TRUE(simulator_.RunUntil([&] { return cluster_->FindMember(index) != nullptr; }, 10s));
  simulator_.GetNetwork().Isolate(address);
  for (const uint64_t token : {1, 2}) SendJoinRequest(address.ToString(), token);
  ASSERT_EQ(GetMap().FindNode(GetId(index)), nullptr);
  simulator_.GetNetwork().Heal();
  EXPECT_TRUE(cluster_->WaitUntilSettled());
}

INSTANTIATE_TEST_SUITE_P(Seeds, FailedJoinTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
