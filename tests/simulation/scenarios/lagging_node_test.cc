#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {
namespace {

// Known issues of administrative commands while a node lacks the controller's latest state.
class KnownLaggingNodeIssueTest : public testing::Test {
 protected:
  ~KnownLaggingNodeIssueTest() override { test_.UnblockCalls(); }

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

// Sends the requests of `admin migrate`, which moves the nested partitions that the node lists.
TEST_F(KnownLaggingNodeIssueTest, MigrationMissesANewNestedPartition) {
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
  test_.simulator().GetNetwork().SetFilter([address](const Message& message) {
    return message.destination != address ||
           message.bytes.find("/data/nested") == std::string_view::npos;
  });
  pb::ControlRequest request;
  request.mutable_split()->set_path("/data/nested");
  request.mutable_split()->set_fragment_count(1);
  ASSERT_TRUE(test_.cluster().ControlAt(test_.GetLeaderIndex(kControllerGroup), request).ok());
  request.mutable_migrate()->set_path("/data");
  request.mutable_migrate()->set_destination(remote_shards[1]);
  ASSERT_TRUE(test_.cluster().ControlAt(node_index, request).ok());
  request.mutable_list_routes();
  const auto count_nested_routes = [&] {
    const Result<pb::ControlReply> reply = test_.cluster().ControlAt(node_index, request);
    EXPECT_TRUE(reply.ok()) << reply.status().ToString();
    return reply.ok() ? std::ranges::count(reply->routes().table_routes(), "/data/nested",
                                           &pb::Route::prefix)
                      : 0;
  };
  const auto route_count = count_nested_routes();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(route_count, 1), "route_count");
  test_.UnblockCalls();
  test_.simulator().RunFor(5s);
  EXPECT_EQ(count_nested_routes(), 1);
}

TEST_F(KnownLaggingNodeIssueTest, NodeWithoutTheControllerSplitsAfterBalancerOff) {
  ShardId shard = 2;
  while (test_.GetLeaderIndex(shard) == test_.GetLeaderIndex(kControllerGroup)) ++shard;
  test_.MkdirOnShard("/hot", shard);
  ASSERT_EQ(SetBalancer(true).message(), "");
  test_.simulator().RunFor(3s);
  test_.BlockCallsTo(kControllerGroup);
  ASSERT_EQ(SetBalancer(false).message(), "");
  std::vector<Future> creates(5000);
  for (size_t index = 0; index < creates.size(); ++index) {
    creates[index] = test_.StartCreate(fmt::format("/hot/{}", index));
    test_.simulator().RunFor(400us);
  }
  for (const Future& create : creates) ASSERT_EQ(test_.Wait(create), ErrorCode::kOk);
  ClusterMember& leader = *test_.cluster().FindMember(test_.GetLeaderIndex(shard));
  const uint64_t migration_count =
      leader.replicas().FindReplica(shard)->GetSummary().counters().migrations();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(migration_count, 0), "migration_count");
}

}  // namespace
}  // namespace ridgeway::simulation
