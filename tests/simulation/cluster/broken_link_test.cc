// The leaders of the controller and of a shard cannot reach each other. All other links work.

#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

class BrokenLinkTest : public ClusterFixture {
 protected:
  void SetUp() override {
    StartCluster({.node_count = 6});
    FillDirectory("/directory");
    controller_index_ = GetLeaderIndex(kControllerGroup);
    const pb::StatusReply status = GetStatus();
    for (const pb::GroupStatus& shard : status.shards()) {
      if (std::ranges::count(status.controller().replicas(), shard.leader()) == 0) {
        shard_ = shard.id();
      }
    }
    ASSERT_GT(shard_, kFirstShard);
    leader_index_ = GetLeaderIndex(shard_);
    const std::vector<Address> addresses = cluster_->GetAddresses();
    simulator_.GetNetwork().Partition({&addresses[controller_index_], 1},
                                      {&addresses[leader_index_], 1});
    simulator_.RunFor(3s);
  }

  Status MigrateDirectory(ShardId destination) {
    pb::ControlRequest request;
    request.mutable_migrate()->set_path("/directory");
    request.mutable_migrate()->set_destination(destination);
    return cluster_->ControlAt(controller_index_, request).status();
  }

  ShardId shard_ = 0;
  size_t controller_index_ = 0;
  size_t leader_index_ = 0;
};

TEST_P(BrokenLinkTest, MapStaysCurrent) {
  for (const bool is_enabled : {false, true, false}) {
    pb::ControlRequest request;
    request.mutable_set_balancer()->set_enabled(is_enabled);
    ASSERT_TRUE(cluster_->Control(request).ok());
    const uint64_t version = cluster_->FindMember(controller_index_)->map_copy().map().version();
    EXPECT_TRUE(simulator_.RunUntil(
        [&] { return cluster_->FindMember(leader_index_)->map_copy().map().version() >= version; },
        2s));
  }
}

TEST_P(BrokenLinkTest, MigrationsReachTheShard) {
  for (const ShardId destination : {shard_, kFirstShard}) {
    const Status status = MigrateDirectory(destination);
    EXPECT_TRUE(status.ok()) << status.ToString();
  }
}

TEST_P(BrokenLinkTest, StatusOfEitherNodeHasAllLeaders) {
  pb::ControlRequest request;
  request.mutable_status();
  for (const size_t index : {controller_index_, leader_index_}) {
    const Result<pb::ControlReply> reply = cluster_->ControlAt(index, request);
    ASSERT_TRUE(reply.ok());
    EXPECT_TRUE(reply->status().serving());
    EXPECT_TRUE(reply->status().controller_available());
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, BrokenLinkTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
