#include <fmt/format.h>
#include <gmock/gmock.h>

#include "admin/nested_migration.h"
#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {
namespace {

// Administrative commands while a node lacks the controller's latest state.
class LaggingNodeTest : public testing::Test {
 protected:
  ~LaggingNodeTest() override { test_.UnblockCalls(); }

  bool HasReplica(size_t index, GroupId group) {
    return test_.cluster().FindMember(index)->replicas().host().FindGroup(group) != nullptr;
  }

  Status SetBalancer(bool is_enabled) {
    pb::ControlRequest request;
    request.mutable_set_balancer()->set_enabled(is_enabled);
    return test_.cluster().ControlAt(test_.GetLeaderIndex(kControllerGroup), request).status();
  }

  Scenario test_{1, [](size_t, NodeOptions& options) { options.balancer.hot_write_cpu = 0.025; }};
};

// Runs the steps of `admin migrate` through a node that gets no route of the nested partition.
TEST_F(LaggingNodeTest, MigrationMovesANewNestedPartition) {
  size_t node_index = 0;
  while (HasReplica(node_index, kControllerGroup)) ++node_index;
  std::vector<ShardId> remote_shards;
  for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
    if (!HasReplica(node_index, shard)) remote_shards.push_back(shard);
  }
  ASSERT_GE(remote_shards.size(), 2);
  test_.MkdirOnShard("/data", remote_shards[0]);
  test_.Mkdir("/data/nested");
  test_.simulator().RunFor(1s);
  const Address address = test_.cluster().GetMachine(node_index).GetAddress();
  pb::ShardAdminReply listing;
  listing.add_boundary_paths("/data/nested");
  const std::string listing_bytes = listing.SerializeAsString();
  test_.simulator().GetNetwork().SetFilter([address, listing_bytes](const Message& message) {
    return message.destination != address ||
           message.bytes.find(listing_bytes) != std::string_view::npos ||
           message.bytes.find("/data/nested") == std::string_view::npos;
  });
  pb::ControlRequest request;
  request.mutable_split()->set_path("/data/nested");
  request.mutable_split()->set_fragment_count(1);
  ASSERT_TRUE(test_.cluster().ControlAt(test_.GetLeaderIndex(kControllerGroup), request).ok());
  request.mutable_migrate()->set_path("/data");
  request.mutable_migrate()->set_destination(remote_shards[1]);
  ASSERT_TRUE(test_.cluster().ControlAt(node_index, request).ok());
  const auto send_request = [&](const pb::ControlRequest& nested_request) {
    // The migration of /data/nested needs its route.
    if (nested_request.has_migrate()) test_.UnblockCalls();
    return test_.cluster().ControlAt(node_index, nested_request);
  };
  request.mutable_locate()->set_path("/data/nested");
  ASSERT_EQ(test_.cluster()
                .FindMember(node_index)
                ->map_copy()
                .FindRoute({"/data/nested", 0})
                .value()
                .prefix(),
            "/data");
  ASSERT_EQ(
      MigrateNestedPartitions(send_request, "/data", remote_shards[1], 10min).status().message(),
      "");
  test_.UnblockCalls();
  test_.simulator().RunFor(5s);
  const pb::Route route = send_request(request)->locate().owner();
  EXPECT_EQ(route.prefix(), "/data/nested");
  EXPECT_EQ(route.shard(), remote_shards[1]);
}

TEST_F(LaggingNodeTest, TopFetchesTheMapThatOtherNodesReport) {
  size_t node_index = 0;
  while (HasReplica(node_index, kControllerGroup)) ++node_index;
  const auto get_map_version = [&](size_t index) {
    return test_.cluster().FindMember(index)->map_copy().map().version();
  };
  const Address address = test_.cluster().GetMachine(node_index).GetAddress();
  test_.simulator().GetNetwork().SetFilter([address](const Message& message) {
    return message.destination != address ||
           message.bytes.find("/unique") == std::string_view::npos;
  });
  test_.Mkdir("/unique");
  pb::ControlRequest request;
  request.mutable_split()->set_path("/unique");
  request.mutable_split()->set_fragment_count(1);
  const size_t leader_index = test_.GetLeaderIndex(kControllerGroup);
  ASSERT_TRUE(test_.cluster().ControlAt(leader_index, request).ok());
  test_.simulator().RunFor(1s);
  const uint64_t expected_version = get_map_version(leader_index);
  ASSERT_LT(get_map_version(node_index), expected_version);
  test_.UnblockCalls();
  request.mutable_top();
  ASSERT_TRUE(test_.cluster().ControlAt(node_index, request).ok());
  EXPECT_GE(get_map_version(node_index), expected_version);
}

// The leader of the shard of /hot reaches the other nodes, but its calls to the controller fail.
class UnreachableControllerTest : public LaggingNodeTest {
 protected:
  void BlockController(bool is_balancer_enabled) {
    while (test_.GetLeaderIndex(shard_) == test_.GetLeaderIndex(kControllerGroup)) ++shard_;
    test_.MkdirOnShard("/hot", shard_);
    ASSERT_EQ(SetBalancer(is_balancer_enabled).message(), "");
    test_.simulator().RunFor(3s);
    test_.BlockCallsTo(kControllerGroup);
  }

  uint64_t CountMigrationsAfterBurst() {
    std::vector<Future> creates(5000);
    for (size_t index = 0; index < creates.size(); ++index) {
      creates[index] = test_.StartCreate(fmt::format("/hot/{}", index));
      test_.simulator().RunFor(400us);
    }
    for (const Future& create : creates) EXPECT_EQ(test_.Wait(create), ErrorCode::kOk);
    ClusterMember& leader = *test_.cluster().FindMember(test_.GetLeaderIndex(shard_));
    return leader.replicas().FindReplica(shard_)->GetSummary().counters().migrations();
  }

  ShardId shard_ = 2;
};

TEST_F(UnreachableControllerTest, NodeSplitsNothingAfterBalancerOff) {
  BlockController(/*is_balancer_enabled=*/true);
  ASSERT_EQ(SetBalancer(false).message(), "");
  EXPECT_EQ(CountMigrationsAfterBurst(), 0);
}

TEST_F(UnreachableControllerTest, NodeSplitsWhileTheBalancerStaysOn) {
  BlockController(/*is_balancer_enabled=*/true);
  test_.simulator().RunFor(5s);
  EXPECT_GT(CountMigrationsAfterBurst(), 0);
}

TEST_F(UnreachableControllerTest, NodeSplitsAgainAfterBalancerOffAndOn) {
  BlockController(/*is_balancer_enabled=*/true);
  ASSERT_EQ(SetBalancer(false).message(), "");
  test_.simulator().RunFor(2s);
  ASSERT_EQ(SetBalancer(true).message(), "");
  test_.simulator().RunFor(2s);
  EXPECT_GT(CountMigrationsAfterBurst(), 0);
}

}  // namespace
}  // namespace ridgeway::simulation
