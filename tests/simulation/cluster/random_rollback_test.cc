// Several disks are rolled back at block level, each to its own time, after their nodes were
// replaced. Any of the groups may fork.

#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

class RandomRollbackTest : public ClusterFixture {
 protected:
  static constexpr size_t kNodeCount = 8;

  void RunForUpTo(Duration duration) {
    simulator_.RunFor(1ms * random_.GenerateBelow(duration / 1ms));
  }

  void SaveImages() {
    for (size_t count = 3 + random_.GenerateBelow(3); images_.size() < count; RunForUpTo(2s)) {
      const size_t index = random_.GenerateBelow(kNodeCount);
      images_[index] = cluster_->GetMachine(index).GetDisk().CopyImage();
    }
  }

  void ReplaceSelectedNodes() {
    for (const auto& [index, image] : images_) {
      cluster_->GetMachine(index).LosePower();
      simulator_.RunFor(30s);
    }
  }

  void RollBackDuringPartition() {
    std::vector<Address> selected_addresses;
    std::vector<Address> intact_addresses = cluster_->GetAddresses();
    for (const auto& [index, image] : images_) {
      Machine& machine = cluster_->GetMachine(index);
      std::erase(intact_addresses, selected_addresses.emplace_back(machine.GetAddress()));
      machine.GetDisk().RollBack(image);
    }
    simulator_.GetNetwork().Partition(selected_addresses, intact_addresses);
    for (const auto& [index, image] : images_) cluster_->StartNode(index);
    RunForUpTo(random_.GenerateBool(0.5) ? 1s : 40s);
  }

  Random& random_ = simulator_.GetRandom();
  std::map<size_t, DiskImage> images_;
};

TEST_P(RandomRollbackTest, IntactNodesKeepRunningAndKeepTheirFiles) {
  StartCluster({.node_count = kNodeCount});
  SaveImages();
  FillAllShards("/data");
  ReplaceSelectedNodes();
  RollBackDuringPartition();
  for (size_t index = 0; index < kNodeCount; ++index) {
    if (images_.contains(index) || random_.GenerateBool(0.5)) continue;
    cluster_->GetMachine(index).Kill();
    cluster_->StartNode(index);
  }
  simulator_.GetNetwork().Heal();
  simulator_.RunFor(20s);

  ReplaceSelectedNodes();
  for (size_t index = 0; index < kNodeCount; ++index) {
    EXPECT_EQ(cluster_->GetMachine(index).IsRunning(), !images_.contains(index))
        << "machine " << index;
  }
  ReplaceClient();
  ExpectFilledDirectory("/data");
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRollbackTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
