#include <set>

#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::SizeIs;

class ControlTest : public ClusterFixture {
 protected:
  // The shard of each fragment, as the node `index` knows them.
  std::vector<ShardId> Locate(const std::string& path, size_t index = 0) {
    pb::ControlRequest request;
    request.mutable_locate()->set_path(path);
    const Result<pb::ControlReply> reply = cluster_->ControlAt(index, request);
    std::vector<ShardId> shards;
    for (const pb::Route& route : reply->locate().fragments()) shards.push_back(route.shard());
    return shards;
  }

  ErrorCode Migrate(const std::string& path, ShardId destination) {
    pb::ControlRequest request;
    request.mutable_migrate()->set_path(path);
    request.mutable_migrate()->set_destination(destination);
    return cluster_->Control(request).code();
  }

  ErrorCode Merge(const std::string& path) {
    pb::ControlRequest request;
    request.mutable_merge()->set_path(path);
    return cluster_->Control(request).code();
  }
};

TEST_P(ControlTest, SplitsMigratesAndMerges) {
  StartCluster({.node_count = 4});
  FillDirectory("/a");
  ASSERT_TRUE(Split("/a", 4).ok());
  EXPECT_THAT(Locate("/a"), ElementsAre(1, 2, 3, 4));
  ASSERT_TRUE(Split("/a", 3).ok());
  EXPECT_THAT(Locate("/a"), ElementsAre(1, 2, 3));
  ASSERT_EQ(Migrate("/a", 4), ErrorCode::kOk);
  EXPECT_THAT(Locate("/a"), ElementsAre(4, 4, 4));
  ExpectFilledDirectory("/a");
  ASSERT_EQ(Merge("/a"), ErrorCode::kOk);
  EXPECT_THAT(Locate("/a"), ElementsAre(1));
  EXPECT_EQ(GetStatus().shards(0).summary().partition_count(), 1);
  EXPECT_EQ(Merge("/a"), ErrorCode::kOk);
  ExpectFilledDirectory("/a");
}

TEST_P(ControlTest, MovesAndSplitsTheRoot) {
  StartCluster({});
  FillDirectory("/a");
  ASSERT_EQ(Migrate("/", 2), ErrorCode::kOk);
  ASSERT_TRUE(Split("/", 3).ok());
  EXPECT_THAT(Locate("/"), ElementsAre(2, 3, 1));
  ASSERT_EQ(Merge("/"), ErrorCode::kOk);
  EXPECT_THAT(Locate("/"), ElementsAre(2));
  ReplaceClient();
  ExpectFilledDirectory("/a");
}

TEST_P(ControlTest, RefusesBadArguments) {
  StartCluster({});
  FillDirectory("/a");
  EXPECT_EQ(Split("/missing", 2).code(), ErrorCode::kNotFound);
  EXPECT_EQ(Split("/a/1", 2).code(), ErrorCode::kNotDirectory);
  EXPECT_EQ(Split("/a", 0).code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(Split("a", 2).code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(Migrate("/a", 9), ErrorCode::kInvalidArgument);
  EXPECT_EQ(cluster_->Control({}).code(), ErrorCode::kInvalidArgument);
  pb::ControlRequest later_request;
  pb::ControlRequest::GetReflection()->MutableUnknownFields(&later_request)->AddVarint(999, 1);
  EXPECT_EQ(cluster_->Control(later_request).code(), ErrorCode::kVersionMismatch);
  EXPECT_EQ(
      cluster_->Send(0, kNodeService, {.operation = Operation::kControl, .payload = "\xff"})->error,
      ErrorCode::kInvalidArgument);
}

TEST_P(ControlTest, SplitSurvivesTheLossOfTheSourcesLeader) {
  StartCluster({.node_count = 6});
  FillDirectory("/a");
  simulator_.Schedule(
      simulator_.GetRandom().GenerateDuration(1ms, 40ms),
      [&machine = cluster_->GetMachine(GetLeaderIndex(kFirstShard))] { machine.LosePower(); });
  const Result<pb::ControlReply> reply = Split("/a", 6);
  ASSERT_TRUE(reply.ok()) << reply.status().ToString();
  EXPECT_THAT(reply->partition_change().routes(), SizeIs(6));
  ExpectFilledDirectory("/a");
}

TEST_P(ControlTest, RouteChangeReachesEveryNodePastADeadRelay) {
  StartCluster({.node_count = 24});
  FillDirectory("/a");
  FillDirectory("/b");
  ASSERT_EQ(Migrate("/a", 9), ErrorCode::kOk);
  simulator_.RunFor(20ms);
  for (size_t index = 0; index < 24; ++index) EXPECT_THAT(Locate("/a", index), ElementsAre(9));

  cluster_->GetMachine(GetIndex(1)).Kill();  // The parent of the nodes 17 to 24.
  ASSERT_EQ(Migrate("/b", 10), ErrorCode::kOk);
  simulator_.RunFor(400ms);
  for (size_t index = 1; index < 24; ++index) EXPECT_THAT(Locate("/b", index), ElementsAre(10));
}

TEST_P(ControlTest, LocatesAShardThatIsElsewhere) {
  StartCluster({.node_count = 5});
  size_t index = 0;
  while (cluster_->FindMember(index)->replicas().FindReplica(kFirstShard) != nullptr) ++index;
  const Result<ReceivedReply> reply = cluster_->Send(index, kFirstShard, {.path = "/"});
  EXPECT_EQ(reply->disposition, Disposition::kNotLeader);
  ASSERT_THAT(reply->routes.groups(), SizeIs(1));
  EXPECT_THAT(reply->routes.groups(0).replicas(), SizeIs(3));
}

TEST_P(ControlTest, ClientRoleMayOnlyRouteItsOwnPaths) {
  StartCluster({});
  const Principal reader{"reader", Role::kClient, {{"/a", Access::kRead}}};
  pb::ControlRequest request;
  const auto send = [&] { return cluster_->ControlAt(0, request, 1s, reader).code(); };
  request.mutable_status();
  EXPECT_EQ(send(), ErrorCode::kPermissionDenied);
  request.mutable_route_query();
  EXPECT_EQ(send(), ErrorCode::kOk);
  request.mutable_locate()->set_path("/a/x");
  EXPECT_EQ(send(), ErrorCode::kOk);
  request.mutable_locate()->set_path("/b");
  EXPECT_EQ(send(), ErrorCode::kPermissionDenied);
}

TEST_P(ControlTest, RestoredSecurityStateIsReadableWithoutTheController) {
  constexpr int kSerialCount = 100'000;
  StartCluster({});
  pb::ControlRequest request;
  pb::SecurityState& restored = *request.mutable_restore_security_state();
  for (int index = 0; index < kSerialCount; ++index) {
    restored.add_revoked_serials(INT64_MAX - index);
  }
  restored.add_revoked_node_serials(INT64_MAX);
  ASSERT_TRUE(cluster_->Control(request).ok());
  simulator_.RunFor(2s);
  const size_t leader_index = GetLeaderIndex(kControllerGroup);
  cluster_->GetMachine(leader_index).LosePower();
  cluster_->GetMachine((leader_index + 1) % 3).LosePower();

  request.mutable_get_security_state();
  const Result<pb::ControlReply> reply = cluster_->Control(request);
  ASSERT_TRUE(reply.ok()) << reply.status().ToString();
  EXPECT_EQ(reply->security_state().revoked_serials_size(), kSerialCount);
  EXPECT_THAT(reply->security_state().revoked_node_serials(), ElementsAre(INT64_MAX));
  EXPECT_FALSE(reply->security_state().accepts_initial_ticket_key());
}

TEST_P(ControlTest, SettingsAndEventsSurviveAControllerFailover) {
  std::vector<pb::ClusterSettings> installed(3);
  StartCluster({.configure_node = [&](size_t index, NodeOptions& options) {
    options.on_settings_changed = [&, index](const auto& settings) { installed[index] = settings; };
  }});
  simulator_.RunFor(6s);  // Until the initial key is replaced.
  pb::ControlRequest request;
  request.mutable_set_balancer()->set_enabled(false);
  ASSERT_TRUE(cluster_->Control(request).ok());
  request.mutable_revoke_credential()->set_serial(77);
  ASSERT_TRUE(cluster_->Control(request).ok());
  request.mutable_rotate_ticket_keys();
  ASSERT_TRUE(cluster_->Control(request).ok());
  const size_t leader_index = GetLeaderIndex(kControllerGroup);
  cluster_->GetMachine(leader_index).LosePower();

  const pb::ClusterSettings& settings = installed[(leader_index + 1) % 3];
  simulator_.RunFor(2s);
  EXPECT_THAT(settings.revoked_serials(), ElementsAre(77));
  EXPECT_THAT(settings.ticket_keys(), SizeIs(3));
  EXPECT_EQ(settings.issuing_key_id(), 1);  // Every node accepts the key before any issues it.
  simulator_.RunFor(5s);
  EXPECT_EQ(settings.issuing_key_id(), 2);
  EXPECT_FALSE(GetStatus().balancer_enabled());

  request.mutable_events();
  const Result<pb::ControlReply> reply = cluster_->Control(request);
  std::set<std::string> kinds;
  for (const pb::Event& event : reply->events().events()) kinds.insert(event.kind());
  for (const char* kind : {"node_joined", "shard_created", "credential_revoked", "node_down"}) {
    EXPECT_THAT(kinds, Contains(kind));
  }
}

TEST_P(ControlTest, TicketKeysRotateAutomatically) {
  std::vector<pb::ClusterSettings> installed(3);
  StartCluster({.configure_node = [&](size_t index, NodeOptions& options) {
    options.on_settings_changed = [&, index](const auto& settings) { installed[index] = settings; };
  }});
  const size_t leader_index = GetLeaderIndex(kControllerGroup);
  const pb::ClusterSettings& settings = installed[(leader_index + 1) % 3];
  const auto run_after_clock_jump = [&](Duration jump) {
    for (size_t index = 0; index < 3; ++index) cluster_->GetMachine(index).JumpWallClock(jump);
    simulator_.RunFor(10s);
  };
  run_after_clock_jump(8h);
  EXPECT_EQ(settings.issuing_key_id(), 1);
  EXPECT_THAT(settings.ticket_keys(), SizeIs(2));

  // A new leader does not extend the lifetime of the initial key.
  cluster_->GetMachine(leader_index).LosePower();
  run_after_clock_jump(2h);
  ASSERT_THAT(settings.ticket_keys(), SizeIs(1));
  EXPECT_EQ(settings.ticket_keys(0).id(), 1);

  run_after_clock_jump(15h);
  EXPECT_EQ(settings.issuing_key_id(), 2);
  EXPECT_THAT(settings.ticket_keys(), SizeIs(2));
  run_after_clock_jump(-1000h);  // A creation time in the future must not suspend the rotation.
  EXPECT_EQ(settings.issuing_key_id(), 3);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ControlTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
