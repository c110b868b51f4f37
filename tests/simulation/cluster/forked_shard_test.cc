// The former voters of a shard are rolled back at block level, and the controller is not.

#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

class ForkedShardTest : public ClusterFixture {
 protected:
  const ClusterMap& GetControllerMap() {
    return cluster_->FindMember(GetLeaderIndex(kControllerGroup))->map_copy().map();
  }

  // Returns the shard that shares the fewest nodes with the controller.
  pb::GroupStatus SelectShard() {
    const pb::StatusReply status = GetStatus();
    return *std::ranges::min_element(status.shards(), {}, [&](const pb::GroupStatus& shard) {
      return std::ranges::count_if(shard.replicas(), [&](NodeId node) {
        return std::ranges::count(status.controller().replicas(), node) > 0;
      });
    });
  }
};

TEST_P(ForkedShardTest, ControllerKeepsTheCurrentVotersAndReportsTheFork) {
  StartCluster({.node_count = 9});
  const pb::GroupStatus shard = SelectShard();
  std::map<size_t, DiskImage> images;
  for (const NodeId node : shard.replicas()) {
    images[GetIndex(node)] = cluster_->GetMachine(GetIndex(node)).GetDisk().CopyImage();
  }
  FillAllShards("/data");
  for (const auto& [index, image] : images) {
    cluster_->GetMachine(index).LosePower();
    simulator_.RunFor(30s);
  }

  std::vector<Address> fork_addresses;
  std::vector<Address> intact_addresses = cluster_->GetAddresses();
  for (const auto& [index, image] : images) {
    std::erase(intact_addresses,
               fork_addresses.emplace_back(cluster_->GetMachine(index).GetAddress()));
    cluster_->GetMachine(index).GetDisk().RollBack(image);
  }
  simulator_.GetNetwork().Partition(fork_addresses, intact_addresses);
  for (const auto& [index, image] : images) cluster_->StartNode(index);
  simulator_.RunFor(3s);
  simulator_.GetNetwork().Heal();
  simulator_.RunFor(20s);

  EXPECT_THAT(GetStatus().warnings(),
              testing::Contains(testing::ContainsRegex("conflict|diverged")));
  EXPECT_THAT(GetControllerMap().FindGroup(shard.id())->observed().voters(),
              testing::Each(testing::Not(testing::AnyOfArray(shard.replicas()))));
  for (const auto& [index, image] : images) cluster_->GetMachine(index).Kill();
  simulator_.RunFor(2s);
  EXPECT_TRUE(cluster_->FindLeaderIndex(shard.id()).has_value());
}

INSTANTIATE_TEST_SUITE_P(Seeds, ForkedShardTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
