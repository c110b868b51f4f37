#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

using testing::Contains;
using testing::Not;
using testing::StartsWith;

class FileDamageTest : public ClusterFixture {
 protected:
  // Stops every node, applies `damage` to every disk, and starts the nodes again.
  void RestartWithDamage(absl::FunctionRef<void(Disk&)> damage) {
    simulator_.RunFor(1s);  // Lets the nodes store the map.
    for (size_t index = 0; index < cluster_->GetNodeCount(); ++index) {
      Disk& disk = cluster_->GetMachine(index).GetDisk();
      cluster_->GetMachine(index).LosePower();
      disk.GetConditions() = {};
      damage(disk);
      cluster_->StartNode(index);
      EXPECT_THAT(*disk.ListFiles(), Not(Contains(StartsWith("discarded-"))));
    }
  }

  // Ends the cluster, because TearDown expects no fatal error.
  void ExpectStartFailures(size_t count, ErrorCode code) {
    EXPECT_EQ(cluster_->GetFatalErrors().size(), count);
    for (const Status& error : cluster_->GetFatalErrors()) EXPECT_EQ(error.code(), code);
    cluster_.reset();
  }
};

TEST_P(FileDamageTest, DamageToOneCopyOnEveryNodeLosesNothing) {
  StartCluster({});
  FillAllShards("/a");
  for (const char* name : {"identity.copy", "identity", "log.manifest.copy", "log.manifest",
                           "cluster-map.copy", "cluster-map"}) {
    RestartWithDamage([&](Disk& disk) { ASSERT_TRUE(disk.Remove(name).ok()); });
    RestartWithDamage([&](Disk& disk) { disk.FlipBit(name, 17); });
    ExpectFilledDirectory("/a");
  }
}

TEST_P(FileDamageTest, IoErrorEndsTheNodeAndQuarantinesNothing) {
  StartCluster({});
  FillAllShards("/a");
  for (const std::string name : {"identity", "log.manifest", "cluster-map"}) {
    RestartWithDamage([&](Disk& disk) {
      disk.FlipBit(name, 17);
      disk.GetConditions().unreadable_names = {name + ".copy"};
    });
    RestartWithDamage([](Disk&) {});
    ExpectFilledDirectory("/a");
  }
  ExpectStartFailures(3 * cluster_->GetNodeCount(), ErrorCode::kIoError);
}

TEST_P(FileDamageTest, DamageToBothCopiesOnEveryNodeLosesNothing) {
  StartCluster({});
  FillAllShards("/a");
  for (const std::string name : {"identity", "log.manifest"}) {
    RestartWithDamage([&](Disk& disk) {
      ASSERT_TRUE(disk.Remove(name).ok() && disk.Remove(name + ".copy").ok());
    });
    RestartWithDamage([&](Disk& disk) {
      for (const std::string& copy_name : {name, name + ".copy"}) disk.FlipBit(copy_name, 17);
    });
    ExpectFilledDirectory("/a");
  }
}

TEST_P(FileDamageTest, SmallFilesOfAnotherNodeLoseNothing) {
  StartCluster({});
  FillAllShards("/a");
  const std::vector<NodeId> ids = {GetId(0), GetId(1), GetId(2)};
  for (const std::vector<std::string>& names :
       {std::vector<std::string>{"log.manifest"}, {"identity"}, {"identity", "log.manifest"}}) {
    std::map<std::string, std::string> contents;
    for (const std::string& name : names) {
      const auto file =
          cluster_->GetMachine(0).GetDisk().Open(name, FileSystem::OpenMode::kExisting);
      contents[name] = contents[name + ".copy"] = *(*file)->Read(0, *(*file)->GetSize());
    }
    RestartWithDamage([&](Disk& disk) {
      for (const auto& [name, bytes] : contents)
        ASSERT_TRUE(
            (*disk.Open(name, FileSystem::OpenMode::kCreateOrTruncate))->Write(0, bytes).ok());
    });
    for (size_t index = 0; index < ids.size(); ++index) {
      ASSERT_NE(cluster_->FindMember(index), nullptr);
      ASSERT_EQ(GetId(index), ids[index]);
    }
    ExpectFilledDirectory("/a");
  }
}

TEST_P(FileDamageTest, OnlyNodeRestoresItsIdentityFromItsLog) {
  StartCluster({.node_count = 1});
  FillAllShards("/a");
  RestartWithDamage([](Disk& disk) {
    ASSERT_TRUE(disk.Remove("identity").ok() && disk.Remove("identity.copy").ok());
  });
  ExpectFilledDirectory("/a");
}

TEST_P(FileDamageTest, OnlyNodeKeepsACorruptLogWithoutAnIdentity) {
  StartCluster({.node_count = 1});
  RestartWithDamage([](Disk& disk) {
    ASSERT_TRUE(disk.Remove("identity").ok() && disk.Remove("identity.copy").ok());
    disk.FlipBit("log-0000000000000001", 50);
  });
  ExpectStartFailures(1, ErrorCode::kCorruption);
}

TEST_P(FileDamageTest, OnlyNodeKeepsACorruptLog) {
  StartCluster({.node_count = 1});
  RestartWithDamage([](Disk& disk) { disk.FlipBit("log-0000000000000001", 50); });
  ExpectStartFailures(1, ErrorCode::kCorruption);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FileDamageTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
