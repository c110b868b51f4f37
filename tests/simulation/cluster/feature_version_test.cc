#include "shard/state/command_entry.h"
#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

using testing::HasSubstr;

constexpr uint32_t kNextVersion = kFeatureVersion + 1;

void AddUnknownField(google::protobuf::Message& message) {
  message.GetReflection()->MutableUnknownFields(&message)->AddVarint(/*number=*/9999, 1);
}

class FeatureVersionTest : public ClusterFixture {
 protected:
  void SetUp() override {
    StartCluster({.configure_node = [this](size_t /*index*/, NodeOptions& options) {
      options.feature_versions = installed_versions_;
    }});
    FillAllShards("/a");
    ASSERT_TRUE(WaitForVersion(kFeatureVersion));
  }

  void TearDown() override { EXPECT_EQ(cluster_->GetFatalErrors().size(), expected_exit_count_); }

  bool WaitForVersion(uint32_t version, Duration timeout = 20s) {
    return cluster_->WaitForStatus(
        [&](const pb::StatusReply& status) { return status.feature_version() == version; },
        timeout);
  }

  void RestartNode(size_t index, FeatureVersionRange versions) {
    installed_versions_ = versions;
    cluster_->GetMachine(index).Kill();
    cluster_->StartNode(index);
  }

  void SetHold(bool is_held) {
    pb::ControlRequest request;
    request.mutable_set_upgrade_hold()->set_is_held(is_held);
    ASSERT_TRUE(cluster_->Control(request).ok());
  }

  void ExpectExit(const std::string& advice) {
    const std::vector<Status>& errors = cluster_->GetFatalErrors();
    ++expected_exit_count_;
    ASSERT_TRUE(simulator_.RunUntil([&] { return errors.size() == expected_exit_count_; }, 20s));
    EXPECT_EQ(errors.back().code(), ErrorCode::kVersionMismatch);
    EXPECT_THAT(errors.back().message(), HasSubstr(advice));
  }

  FeatureVersionRange installed_versions_;
  size_t expected_exit_count_ = 0;
};

TEST_P(FeatureVersionTest, RisesAfterTheLastNodeOfARollingUpgrade) {
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_FALSE(WaitForVersion(kNextVersion, 5s));
    RestartNode(index, {kFeatureVersion, kNextVersion});
    ExpectFilledDirectory("/a");
  }
  ASSERT_TRUE(WaitForVersion(kNextVersion));
  RestartNode(1, {});
  ExpectExit("install a later release");
  ExpectFilledDirectory("/a");
}

TEST_P(FeatureVersionTest, WaitsForANodeThatIsDownAndAllowsARollback) {
  RestartNode(0, {kFeatureVersion, kNextVersion});
  RestartNode(1, {kFeatureVersion, kNextVersion});
  cluster_->GetMachine(2).Kill();
  EXPECT_FALSE(WaitForVersion(kNextVersion));
  RestartNode(1, {});
  cluster_->StartNode(2);
  EXPECT_TRUE(cluster_->WaitUntilSettled());
}

TEST_P(FeatureVersionTest, HoldAllowsARollbackAfterTheLastNode) {
  SetHold(true);
  for (const uint32_t newest : {kNextVersion, uint32_t{kFeatureVersion}, kNextVersion}) {
    for (size_t index = 0; index < 3; ++index) RestartNode(index, {kFeatureVersion, newest});
    ASSERT_FALSE(WaitForVersion(kNextVersion, 5s));
    ExpectFilledDirectory("/a");
  }
  SetHold(false);
  EXPECT_TRUE(WaitForVersion(kNextVersion, 1s));
}

TEST_P(FeatureVersionTest, NodeThatSkipsAReleaseEnds) {
  RestartNode(1, {kNextVersion, kNextVersion + 1});
  ExpectExit("one release at a time");
  const FeatureVersionRange next_release{kFeatureVersion, kNextVersion};
  for (uint32_t version = 1; version < kFeatureVersion; ++version) {
    EXPECT_EQ(next_release.CheckClusterVersion(version).code(), ErrorCode::kVersionMismatch);
  }
}

TEST_P(FeatureVersionTest, RequestWithAnUnknownExtensionIsRefusedAndALoggedOneEndsTheNode) {
  Request request{.path = "/a/0", .extensions = {1U << 31}};
  for (const Operation operation : {Operation::kLookup, Operation::kDelete}) {
    request.operation = operation;
    const Result<ReceivedReply> reply =
        cluster_->Send(GetLeaderIndex(kFirstShard), kFirstShard, request);
    ASSERT_TRUE(reply.ok());
    EXPECT_EQ(reply->error, ErrorCode::kInvalidArgument);
    EXPECT_THAT(reply->payload, HasSubstr("upgrade the nodes"));
  }
  std::string entry;
  AppendFixed(LogEntryKind::kWriteBatch, entry);
  WriteBatchHeader().AppendTo(entry);
  AppendRequest(request, entry);
  cluster_->GetMachine(1).GetProcess()->GetLoop().Yield(
      [&] { cluster_->FindMember(1)->replicas().FindReplica(kFirstShard)->Apply(0, entry); });
  ExpectExit("an entry of a later release");
}

TEST_P(FeatureVersionTest, RefusesJoinersThatAreTooOldOrTooNew) {
  installed_versions_ = {1, 1};
  cluster_->AddNode();
  ExpectExit("install a later release");
  installed_versions_ = {kNextVersion, kNextVersion};
  cluster_->AddNode();
  ExpectExit("one release at a time");
  EXPECT_EQ(GetStatus().nodes_size(), 3);
}

TEST_P(FeatureVersionTest, LoggedWriteWithAnUnknownOperationEndsTheNode) {
  std::string entry;
  AppendFixed(LogEntryKind::kWriteBatch, entry);
  WriteBatchHeader().AppendTo(entry);
  const size_t operation_offset = entry.size();
  AppendRequest({.operation = Operation::kRemoveTree, .path = "/a"}, entry);
  entry[operation_offset] = static_cast<char>(Operation::kControl) - 1;  // The last unused number.
  cluster_->GetMachine(1).GetProcess()->GetLoop().Yield(
      [&] { cluster_->FindMember(1)->replicas().FindReplica(kFirstShard)->Apply(0, entry); });
  ExpectExit("an entry of a later release");
}

TEST_P(FeatureVersionTest, LoggedCommandOfALaterReleaseEndsTheNode) {
  std::vector<pb::ShardCommand> commands(5);
  AddUnknownField(*commands[0].mutable_garbage());
  AddUnknownField(*commands[1].mutable_quota());
  AddUnknownField(*commands[2].mutable_repair()->add_repairs());
  commands[3].mutable_begin_export()->set_purpose(static_cast<pb::MigrateRequest::Purpose>(99));
  commands[4].set_raise_feature_version(kNextVersion);
  for (const pb::ShardCommand& command : commands) {
    cluster_->GetMachine(1).GetProcess()->GetLoop().Yield([&] {
      cluster_->FindMember(1)
          ->replicas()
          .FindReplica(kFirstShard)
          ->Apply(0, EncodeCommandEntry(command));
    });
    ASSERT_NO_FATAL_FAILURE(ExpectExit("an entry of a later release"));
    simulator_.RunFor(1s);
    cluster_->StartNode(1);
    ASSERT_TRUE(cluster_->WaitUntilSettled());
  }
}

TEST_P(FeatureVersionTest, LoggedMapChangeOfALaterReleaseEndsTheNode) {
  pb::ControllerCommand command;
  command.set_format_version(kControllerFormatVersion);
  command.mutable_delta()->set_version(cluster_->FindMember(1)->map_copy().map().version() + 1);
  AddUnknownField(*command.mutable_delta()->add_changes());
  cluster_->GetMachine(1).GetProcess()->GetLoop().Yield([&] {
    cluster_->FindMember(1)
        ->replicas()
        .members()
        .at(kControllerGroup)
        ->controller->Apply(0, command.SerializeAsString());
  });
  ExpectExit("MapChange has the unknown field 9999");
}

TEST_P(FeatureVersionTest, RequestWithAnUnknownFieldIsNotLogged) {
  pb::ControlRequest request;
  request.mutable_relay()->set_shard(kFirstShard);
  pb::RepairRequest& repair = *request.mutable_relay()->mutable_request()->mutable_repair();
  ASSERT_TRUE(cluster_->Control(request).ok());
  AddUnknownField(repair);
  EXPECT_FALSE(cluster_->Control(request, 3s).ok());
  ExpectFilledDirectory("/a");
}

INSTANTIATE_TEST_SUITE_P(Seeds, FeatureVersionTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
