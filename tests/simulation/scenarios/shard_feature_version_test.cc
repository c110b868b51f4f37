#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"
#include "simulation/scenarios/simulated_recovery.h"

namespace ridgeway::simulation {
namespace {

// The node with index 0 has the previous release, and so keeps the cluster at its version.
class ShardFeatureVersionTest : public testing::Test {
 protected:
  void UpgradeLastNode() {
    is_upgraded_ = true;
    cluster_.GetMachine(0).Kill();
    cluster_.StartNode(0);
  }

  uint32_t GetVersion(ShardId shard) {
    scenario_.WaitForState(shard, [](const ShardState& /*state*/) { return true; });
    return scenario_.FindLeaderState(shard)->feature_version;
  }

  void WaitForRaise(ShardId shard) {
    scenario_.WaitForState(
        shard, [](const ShardState& state) { return state.feature_version == kFeatureVersion; });
  }

  // As if only the leader of `shard` had received the map with the raise.
  void RaiseOneShard(ShardId shard) {
    pb::ShardRequest request;
    request.mutable_command()->set_raise_feature_version(kFeatureVersion);
    const size_t index = scenario_.GetLeaderIndex(shard);
    cluster_.GetMachine(index).GetProcess()->GetLoop().Yield([&] {
      FindReplica(index, shard)->HandleCall(request.SerializeAsString(), [](const auto& /*reply*/) {
      });
    });
    WaitForRaise(shard);
  }

  Replica* FindReplica(size_t index, ShardId shard) {
    ClusterMember* member = cluster_.FindMember(index);
    return member == nullptr ? nullptr : member->replicas().FindReplica(shard);
  }

  // Creates /first and /second on two shards that have no replica on the node with index 0.
  std::pair<ShardId, ShardId> CreateDirectoriesOnUpgradedNodes() {
    std::vector<ShardId> shards;
    for (ShardId shard = Scenario::kShardCount; shard >= kFirstShard; --shard) {
      if (FindReplica(0, shard) == nullptr) shards.push_back(shard);
    }
    scenario_.MkdirOnShard("/first", shards.at(0));
    scenario_.MkdirOnShard("/second", shards.at(1));
    scenario_.Create("/first/file");
    scenario_.WaitUntilQuiescent();
    return {shards[0], shards[1]};
  }

  bool is_upgraded_ = false;
  Scenario scenario_{/*seed=*/1, [this](size_t index, NodeOptions& options) {
                       options.raft.min_snapshot_log_bytes = 4096;
                       if (index == 0 && !is_upgraded_)
                         options.feature_versions.newest = kOldestFeatureVersion;
                     }};
  SimulatedCluster& cluster_ = scenario_.cluster();
};

TEST_F(ShardFeatureVersionTest, FollowsTheControllerAndIsInSnapshots) {
  scenario_.Mkdir("/a");
  for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
    EXPECT_EQ(GetVersion(shard), kOldestFeatureVersion);
  }
  UpgradeLastNode();
  for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) WaitForRaise(shard);

  scenario_.CreateFiles("/a", 500, /*location_count=*/64);
  scenario_.WaitUntilQuiescent();
  const size_t leader_index = scenario_.GetLeaderIndex(kFirstShard);
  for (size_t index = 0; index < cluster_.GetNodeCount(); ++index) {
    if (index == leader_index || FindReplica(index, kFirstShard) == nullptr) continue;
    cluster_.GetMachine(index).Kill();
    cluster_.StartNode(index);
    scenario_.simulator().RunFor(1s);
    EXPECT_EQ(FindReplica(index, kFirstShard)->state().feature_version, kFeatureVersion);
  }
}

TEST_F(ShardFeatureVersionTest, NewShardHasTheVersionOfTheCluster) {
  UpgradeLastNode();
  WaitForRaise(kFirstShard);
  cluster_.AddNode();
  ASSERT_TRUE(cluster_.WaitUntilSettled());
  EXPECT_EQ(GetVersion(Scenario::kShardCount + 1), kFeatureVersion);
}

TEST_F(ShardFeatureVersionTest, MigrationRaisesItsDestination) {
  const auto [source, destination] = CreateDirectoriesOnUpgradedNodes();
  RaiseOneShard(source);
  ASSERT_EQ(GetVersion(destination), kOldestFeatureVersion);
  scenario_.BlockCallsTo(kFirstShard);  // An update of its hints would raise it too.
  const Future migration = scenario_.StartMigrate("/first", destination);
  scenario_.WaitForState(destination,
                         [](const ShardState& state) { return !state.intents.imports().empty(); });
  EXPECT_EQ(GetVersion(destination), kFeatureVersion);
  UpgradeLastNode();
  scenario_.UnblockCalls();
  EXPECT_EQ(scenario_.Wait(migration), ErrorCode::kOk);
}

TEST_F(ShardFeatureVersionTest, ReplyOfAParticipantRaisesItsCoordinator) {
  const auto [coordinator, participant] = CreateDirectoriesOnUpgradedNodes();
  RaiseOneShard(participant);
  ASSERT_EQ(GetVersion(coordinator), kOldestFeatureVersion);
  EXPECT_EQ(scenario_.Wait(scenario_.StartRename("/first/file", "/second/file")), ErrorCode::kOk);
  EXPECT_EQ(GetVersion(coordinator), kFeatureVersion);
}

TEST_F(ShardFeatureVersionTest, RecoveredShardRaisesItsVersionBeforeItsRepairs) {
  const ShardId shard = CreateDirectoriesOnUpgradedNodes().first;
  std::vector<size_t> indexes;
  for (size_t index = 0; index < cluster_.GetNodeCount(); ++index) {
    if (FindReplica(index, shard) != nullptr) indexes.push_back(index);
  }
  const size_t survivor_index = indexes[0];
  cluster_.GetMachine(survivor_index).Kill();
  UpgradeLastNode();
  WaitForRaise(shard);
  scenario_.simulator().RunFor(2s);
  cluster_.GetMachine(indexes[1]).LosePower();
  cluster_.GetMachine(indexes[2]).LosePower();
  cluster_.StartNode(survivor_index);
  scenario_.simulator().RunFor(1s);
  ASSERT_EQ(FindReplica(survivor_index, shard)->state().feature_version, kOldestFeatureVersion);

  SimulatedRecovery recovery(scenario_.simulator(), cluster_);
  uint32_t last_offline_version = 0;
  recovery.SetCallHook([&](const pb::ControlRequest& /*request*/) {
    const ShardState* state = scenario_.FindLeaderState(shard);
    if (state != nullptr && state->recovery.is_offline())
      last_offline_version = state->feature_version;
    return Status();
  });
  const Status status = recovery.RecoverAll();
  ASSERT_TRUE(status.ok()) << status.ToString();
  EXPECT_EQ(last_offline_version, kFeatureVersion);
}

}  // namespace
}  // namespace ridgeway::simulation
