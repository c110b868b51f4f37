#include "shard/state/log_entry.h"
#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

using testing::HasSubstr;

constexpr uint32_t kNextVersion = kFeatureVersion + 1;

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
  ++entry[operation_offset];
  cluster_->GetMachine(1).GetProcess()->GetLoop().Yield(
      [&] { cluster_->FindMember(1)->replicas().FindReplica(kFirstShard)->Apply(0, entry); });
  ExpectExit("an entry of a later release");
}

INSTANTIATE_TEST_SUITE_P(Seeds, FeatureVersionTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
