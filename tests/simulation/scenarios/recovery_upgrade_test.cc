#include "simulation/cluster/cluster_fixture.h"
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

}  // namespace
}  // namespace ridgeway::simulation
