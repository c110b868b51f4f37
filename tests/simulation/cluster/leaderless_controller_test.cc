#include <gtest/gtest-spi.h>

#include <set>

#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

class LeaderlessControllerTest : public ClusterFixture {
 protected:
  // Migrates `path` to a shard with at most one replica on `failing_nodes`, and returns that shard.
  pb::GroupStatus MigrateToSurvivingShard(const std::string& path,
                                          const std::set<NodeId>& failing_nodes) {
    const pb::StatusReply status = GetStatus();
    const auto count_failing_replicas = [&](const pb::GroupStatus& shard) {
      return std::ranges::count_if(shard.replicas(),
                                   [&](NodeId node) { return failing_nodes.contains(node); });
    };
    const auto shard = std::ranges::min_element(status.shards(), {}, count_failing_replicas);
    EXPECT_LE(count_failing_replicas(*shard), 1);
    pb::ControlRequest request;
    request.mutable_migrate()->set_path(path);
    request.mutable_migrate()->set_destination(shard->id());
    EXPECT_TRUE(cluster_->Control(request).ok());
    return *shard;
  }

  void KillNodes(const std::set<NodeId>& nodes) {
    for (const NodeId node : nodes) {
      Machine& machine = cluster_->GetMachine(GetIndex(node));
      if (machine.IsRunning()) machine.Kill();
    }
  }

  ErrorCode LookUpWithNewClient(const std::string& path) {
    ReplaceClient();
    return Lookup(path);
  }
};

// A known issue: only the controller's leader withdraws the obsolete route of a failed shard.
TEST_P(LeaderlessControllerTest, KnownIssueFailedShardBlocksTheFormerPathOfItsDirectory) {
  StartCluster({.node_count = 9});
  const pb::GroupStatus controller = GetStatus().controller();
  std::set<NodeId> failing_nodes(
      controller.replicas().begin(),
      controller.replicas().begin() + controller.replicas_size() / 2 + 1);
  const std::set<NodeId> controller_majority = failing_nodes;
  FillDirectory("/old");
  const pb::GroupStatus shard = MigrateToSurvivingShard("/old", failing_nodes);
  failing_nodes.insert({shard.replicas(0), shard.replicas(1)});
  MigrateToSurvivingShard("/", failing_nodes);
  simulator_.RunFor(2s);
  KillNodes(controller_majority);
  simulator_.RunFor(2s);
  ASSERT_FALSE(cluster_->FindLeaderIndex(kControllerGroup).has_value());
  ASSERT_EQ(Await([&](auto done) { client_->Rename("/old", "/new", {}, done); }), ErrorCode::kOk);
  KillNodes(failing_nodes);
  simulator_.RunFor(10s);

  ASSERT_EQ(LookUpWithNewClient("/missing/0"), ErrorCode::kNotFound);
  const ErrorCode code = LookUpWithNewClient("/old/0");
  ASSERT_THAT(code, testing::AnyOf(ErrorCode::kNotFound, ErrorCode::kUnavailable));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, ErrorCode::kNotFound), "code");
}

INSTANTIATE_TEST_SUITE_P(Seeds, LeaderlessControllerTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
