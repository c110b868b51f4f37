#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

// Random membership changes and faults, which overlap the controller's reactions to earlier ones.
class ChurnTest : public ClusterFixture {
 protected:
  void RunRandomStep() {
    Random& random = simulator_.GetRandom();
    const size_t index = random.GenerateBelow(cluster_->GetNodeCount());
    Machine& machine = cluster_->GetMachine(index);
    const Duration outage = random.GenerateDuration(0s, random.GenerateBool(0.5) ? 200ms : 5s);
    switch (random.GenerateBelow(7)) {
      case 0:
        machine.Kill();
        break;
      case 1:
        machine.LosePower();
        break;
      case 2:
        machine.Pause();
        break;
      case 3:
        simulator_.GetNetwork().Isolate(machine.GetAddress());
        break;
      case 4:
        SetDraining(index, true);
        simulator_.RunFor(outage);
        return SetDraining(index, false);
      case 5:
        // Only a complete set of replicas is sure to survive the loss of a disk.
        ASSERT_TRUE(cluster_->WaitUntilSettled(120s)) << GetStatus().DebugString();
        machine.Kill();
        machine.GetDisk().Erase();
        break;
      default:
        if (cluster_->GetNodeCount() < 8) cluster_->AddNode();
    }
    simulator_.RunFor(outage);
    simulator_.GetNetwork().Heal();
    machine.Resume();
    if (!machine.IsRunning()) cluster_->StartNode(index);
    simulator_.RunFor(random.GenerateDuration(0s, random.GenerateBool(0.5) ? 30ms : 1s));
  }

 private:
  void SetDraining(size_t index, bool draining) {
    if (cluster_->FindMember(index) == nullptr) return;
    pb::ControlRequest request;
    request.mutable_drain_node()->set_node(GetId(index));
    request.mutable_drain_node()->set_cancel(!draining);
    const ErrorCode code = cluster_->Control(request).code();
    EXPECT_THAT(code, testing::AnyOf(ErrorCode::kOk, ErrorCode::kNotFound));  // Still joining.
  }
};

TEST_P(ChurnTest, SettlesAndKeepsEveryEntry) {
  StartCluster({.node_count = 4, .configure_node = [](size_t /*index*/, NodeOptions& options) {
                  options.replacement_delay = 2s;
                }});
  FillAllShards("/a");
  for (int step = 0; step < 40 && !HasFailure(); ++step) RunRandomStep();
  ASSERT_TRUE(cluster_->WaitUntilSettled(120s)) << GetStatus().DebugString();
  ReplaceClient();
  ExpectFilledDirectory("/a");

  // Eventually all copies of the map agree, and no node keeps a replica that was moved away.
  simulator_.RunFor(90s);
  const pb::StatusReply status = GetStatus();
  const std::string expected_map =
      cluster_->FindMember(0)->map_copy().map().CreateSnapshot().DebugString();
  for (const pb::NodeStatus& node : status.nodes()) {
    ClusterMember& member = *cluster_->FindMember(GetIndex(node.id()));
    EXPECT_EQ(member.map_copy().map().CreateSnapshot().DebugString(), expected_map);
    const auto& replicas = member.replicas().members();
    EXPECT_EQ(replicas.size() - replicas.count(kControllerGroup), node.replica_count());
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ChurnTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
