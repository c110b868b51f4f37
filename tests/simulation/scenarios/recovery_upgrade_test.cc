#include <gtest/gtest-spi.h>

#include "simulation/cluster/cluster_fixture.h"
#include "simulation/scenarios/lost_majority_scenario.h"
#include "simulation/scenarios/simulated_recovery.h"

namespace ridgeway::simulation {
namespace {

constexpr uint32_t kNextVersion = kFeatureVersion + 1;

class RecoveryUpgradeTest : public ClusterFixture {
 protected:
  bool WaitForVersion(uint32_t version) {
    return cluster_->WaitForStatus(
        [&](const pb::StatusReply& status) { return status.feature_version() == version; }, 10s);
  }

  void SetHold(bool is_held) {
    pb::ControlRequest request;
    request.mutable_set_upgrade_hold()->set_is_held(is_held);
    ASSERT_TRUE(cluster_->Control(request).ok());
  }

  FeatureVersionRange installed_versions_;
};

// The survivor misses the hold, and the recovery revokes the nodes of the earlier release.
TEST_P(RecoveryUpgradeTest, RecoveryOfTheControllerHoldsTheUpgrade) {
  StartCluster({.configure_node = [this](size_t /*index*/, NodeOptions& options) {
    options.feature_versions = installed_versions_;
  }});
  FillAllShards("/a");
  ASSERT_TRUE(WaitForVersion(kFeatureVersion));
  cluster_->GetMachine(0).Kill();
  SetHold(true);
  for (const size_t index : {1, 2}) cluster_->GetMachine(index).Kill();
  installed_versions_ = {kFeatureVersion, kNextVersion};
  cluster_->StartNode(0);
  simulator_.RunFor(5s);
  const Status status = SimulatedRecovery(simulator_, *cluster_).RecoverAll();
  ASSERT_TRUE(status.ok()) << status.ToString();
  EXPECT_FALSE(WaitForVersion(kNextVersion));

  SetHold(false);
  EXPECT_TRUE(WaitForVersion(kNextVersion));
  cluster_->GetMachine(0).Kill();
  cluster_->StartNode(0);
  simulator_.RunFor(5s);  // The stored map may predate the end of the hold.
  EXPECT_FALSE(cluster_->WaitForStatus(
      [](const pb::StatusReply& reply) { return reply.versions().is_upgrade_held(); }, 10s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RecoveryUpgradeTest, GetTestSeeds());

// A known issue: below feature version 7, a recovery raises only the versions of files.
TEST(RecoveryBeforeUpgradeTest, KnownIssueVersionOfALostDirectoryUpdateIsNotIssuedAgain) {
  LostMajorityScenario test(/*snapshot_log_bytes=*/1 << 20, /*feature_version=*/6);
  const auto update_directory = [&] {
    uint64_t version = 0;
    const Future update = test.StartOnLoop([&](AsyncClient& client, const auto& done) {
      client.Update("/lost/directory", {.mtime_ns = 1}, [&, done](const Result<Entry>& entry) {
        if (entry.ok()) version = entry->version;
        done(entry.code());
      });
    });
    EXPECT_EQ(test.Wait(update), ErrorCode::kOk);
    return version;
  };
  test.Mkdir("/lost/directory");
  test.StopSurvivor();
  const uint64_t lost_version = update_directory();
  test.LoseMajorityAndRecover();
  const uint64_t next_version = update_directory();
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(next_version, lost_version), "lost_version");
}

}  // namespace
}  // namespace ridgeway::simulation
