// The former voters of a shard are rolled back at block level, and the controller is not.

#include "base/coverage.h"
#include "simulation/cluster/cluster_fixture.h"
#include "simulation/cluster/forced_learner.h"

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

// One shard has /forked. Its fork lacks /forked/later, and has /forked/earlier, which the intact
// history has renamed. The fork's nodes are members of the intact cluster.
class ForkedShardCallTest : public ForkedShardTest {
 protected:
  void SetUp() override {
    StartCluster({.node_count = 9});
    pb::ControlRequest request;
    request.mutable_set_balancer()->set_enabled(false);
    ASSERT_TRUE(cluster_->Control(request).ok());
    pb::GarbageSettings& settings =
        *request.mutable_garbage()->mutable_command()->mutable_configure();
    settings.set_version(1);
    settings.set_enabled(true);
    settings.set_delay_s(1);
    ASSERT_TRUE(cluster_->Control(request).ok());
    const pb::GroupStatus shard = SelectShard();
    forked_shard_ = shard.id();
    MkdirOnShard("/forked", forked_shard_);
    MkdirOnShard("/intact", forked_shard_ % 9 + 1);
    ASSERT_EQ(Await([&](auto done) {
                client_->Create("/forked/earlier", {.locations = {{1, 1}}}, done);
              }),
              ErrorCode::kOk);
    simulator_.RunFor(2s);
    for (const NodeId node : shard.replicas()) {
      images_[GetIndex(node)] = cluster_->GetMachine(GetIndex(node)).GetDisk().CopyImage();
    }
    ASSERT_EQ(Rename(*client_, "/forked/earlier", "/forked/later"), ErrorCode::kOk);
    for (const auto& [index, image] : images_) {
      cluster_->GetMachine(index).LosePower();
      simulator_.RunFor(30s);
    }
    StartFork();
  }

  // The fork is separated from the other nodes until EndPartition.
  void StartFork() {
    std::vector<Address> fork_addresses;
    intact_addresses_ = cluster_->GetAddresses();
    for (const auto& [index, image] : images_) {
      std::erase(intact_addresses_,
                 fork_addresses.emplace_back(cluster_->GetMachine(index).GetAddress()));
      cluster_->GetMachine(index).GetDisk().RollBack(image);
    }
    simulator_.GetNetwork().Partition(fork_addresses, intact_addresses_);
    for (const auto& [index, image] : images_) cluster_->StartNode(index);
    simulator_.RunFor(5s);
    fork_client_ = &CreateClient(fork_addresses);
    ASSERT_EQ(Await([&](auto done) { fork_client_->Create("/forked/first", {}, done); }),
              ErrorCode::kOk);
  }

  void EndPartition() {
    simulator_.GetNetwork().Heal();
    simulator_.RunFor(5s);
    client_ = &CreateClient(intact_addresses_);
  }

  void StopFork() {
    for (const auto& [index, image] : images_) {
      cluster_->GetMachine(index).Kill();
      simulator_.RunFor(30s);
    }
    client_ = &CreateClient(intact_addresses_);
  }

  AsyncClient& CreateClient(const std::vector<Address>& seeds) {
    Process& process = simulator_.AddMachine().Start();
    return process.Adopt(
        CreateAsyncClient(process.GetLoop(), process.CreateClientTransport(), {seeds}, {}));
  }

  static pb::ControlRequest CreateMigrateRequest(const std::string& path, ShardId destination) {
    pb::ControlRequest request;
    request.mutable_migrate()->set_path(path);
    request.mutable_migrate()->set_destination(destination);
    return request;
  }

  void MkdirOnShard(const std::string& path, ShardId shard) {
    ASSERT_EQ(Await([&](auto done) { client_->Mkdir(path, {}, done); }), ErrorCode::kOk);
    ASSERT_TRUE(cluster_->Control(CreateMigrateRequest(path, shard)).ok());
  }

  ErrorCode Rename(AsyncClient& client, const std::string& source, const std::string& destination) {
    return Await([&](auto done) { client.Rename(source, destination, {}, done); });
  }

  ShardId forked_shard_ = 0;
  std::map<size_t, DiskImage> images_;
  std::vector<Address> intact_addresses_;
  AsyncClient* fork_client_ = nullptr;
};

TEST_P(ForkedShardCallTest, ForkRenamesNothingIntoAnotherShard) {
  EndPartition();
  const uint64_t initial_count = GetCoverageCounts().at("fork.caller_of_other_history");
  EXPECT_NE(Rename(*fork_client_, "/forked/earlier", "/intact/copy"), ErrorCode::kOk);
  EXPECT_GT(GetCoverageCounts().at("fork.caller_of_other_history"), initial_count);
  EXPECT_EQ(Lookup("/intact/copy"), ErrorCode::kNotFound);
  EXPECT_EQ(Rename(*client_, "/forked/later", "/intact/copy"), ErrorCode::kOk);
}

TEST_P(ForkedShardCallTest, ForkMigratesNothingToAnotherShard) {
  EndPartition();
  for (const auto& [index, image] : images_) {
    std::ignore =
        cluster_->ControlAt(index, CreateMigrateRequest("/forked", forked_shard_ % 9 + 1));
  }
  StopFork();
  EXPECT_EQ(Lookup("/forked/later"), ErrorCode::kOk);
  EXPECT_EQ(Lookup("/forked/earlier"), ErrorCode::kNotFound);
}

TEST_P(ForkedShardCallTest, RenameWhoseCallReachesTheForkEndsInTheIntactHistory) {
  EndPartition();
  LocalReplicas& fork_replicas = cluster_->FindMember(images_.begin()->first)->replicas();
  const uint64_t initial_count = GetCoverageCounts().at("fork.callee_of_other_history");
  const std::vector<std::string> names = {"a", "b", "c", "d"};
  for (const std::string& name : names) {
    ASSERT_EQ(Create("/intact/" + name), ErrorCode::kOk);
    // An election of the fork does the same on a node that is still a voter of an intact shard.
    ClusterMember& member = *cluster_->FindMember(GetLeaderIndex(forked_shard_ % 9 + 1));
    const NodeId fork_leader = fork_replicas.FindLeader(forked_shard_).value_or(kNoNode);
    ASSERT_TRUE(images_.contains(GetIndex(fork_leader)));
    dynamic_cast<CallClient&>(member.caller()).SetLeader(forked_shard_, fork_leader);
    ASSERT_EQ(Rename(*client_, "/intact/" + name, "/forked/" + name), ErrorCode::kOk);
  }
  EXPECT_GT(GetCoverageCounts().at("fork.callee_of_other_history"), initial_count);
  StopFork();
  for (const std::string& name : names)
    EXPECT_EQ(Lookup("/forked/" + name), ErrorCode::kOk) << name;
}

TEST_P(ForkedShardCallTest, NodesOfTheForkRefuseTheReplicasOfMovesInProgress) {
  EndPartition();
  for (const auto& [index, image] : images_)
    EXPECT_FALSE(AcceptsNewReplica(simulator_, *cluster_, index)) << index;
  EXPECT_TRUE(AcceptsNewReplica(simulator_, *cluster_, GetLeaderIndex(kControllerGroup)));
}

TEST_P(ForkedShardCallTest, NoNodeDeliversALocationThatOnlyTheForkHasFreed) {
  ASSERT_EQ(Await([&](auto done) { fork_client_->Delete("/forked/earlier", {}, done); }),
            ErrorCode::kOk);
  EndPartition();
  simulator_.RunFor(30s);
  pb::ControlRequest request;
  request.set_read_garbage(100);
  for (size_t index = 0; index < cluster_->GetNodeCount(); ++index) {
    const Result<pb::ControlReply> reply = cluster_->ControlAt(index, request);
    ASSERT_TRUE(reply.ok()) << reply.status().ToString();
    EXPECT_THAT(reply->garbage_batch().locations().objects(), testing::IsEmpty()) << index;
  }
}

// The fork's last term starts after the index that the controller has recorded.
TEST_P(ForkedShardCallTest, ControllerIgnoresAForkWithALongerLog) {
  const uint64_t recorded_index =
      GetControllerMap().FindGroup(forked_shard_)->observed().applied_index();
  for (uint64_t index = 0; index <= recorded_index; ++index) {
    ASSERT_EQ(Await([&](auto done) {
                fork_client_->Create("/forked/" + std::to_string(index), {}, done);
              }),
              ErrorCode::kOk);
  }
  for (const auto& [index, image] : images_) {
    cluster_->GetMachine(index).Kill();
    cluster_->StartNode(index);
    simulator_.RunFor(3s);
  }
  EndPartition();
  EXPECT_EQ(Lookup("/forked/later"), ErrorCode::kOk);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ForkedShardCallTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
