#include "simulation/combinations/feature.h"
#include "simulation/faults/invariant_checker.h"

namespace ridgeway::simulation {
namespace {

// A recovery continues from a replica that has all that any running one has applied, and revokes no
// node that runs.
class SurvivorChecker final : public Feature {
 public:
  using Feature::Feature;

  void StartObserving() override {
    world_.command_started.Subscribe(this, &SurvivorChecker::RecordRunningReplicas);
    world_.observer().shard_changed.Subscribe(this, &SurvivorChecker::CheckSurvivor);
  }

 private:
  void RecordRunningReplicas(const CommandRecord& command) {
    if (!command.HasArgument("--accept-data-loss")) return;
    applied_indexes_.clear();
    running_nodes_.clear();
    VisitReplicas(
        world_.cluster(), [&](size_t node_index, raft::Group& group, const Replica& replica) {
          const NodeId node = world_.cluster().FindMember(node_index)->id();
          if (world_.FindNewestMap()->IsNodeRevoked(node)) return;
          running_nodes_.insert(node);
          LogIndex& index =
              applied_indexes_[{replica.state().shard(), replica.state().recovery.incarnation()}];
          index = std::max(index, group.GetAppliedIndex());
        });
  }

  void CheckSurvivor(const ShardView& before, const ShardView& after) {
    if (before.incarnation() == after.incarnation() || !after.is_offline()) return;
    if (const LogIndex index = applied_indexes_[{after.id, before.incarnation()}];
        after.index <= index) {
      world_.Fail("shard {} was recovered at index {}, but a running replica had applied index {}",
                  after.id, after.index, index);
    }
    for (const NodeId node : running_nodes_) {
      if (world_.FindNewestMap()->IsNodeRevoked(node))
        world_.Fail("the recovery revoked node {}, which was running", node);
    }
  }

  std::map<std::pair<ShardId, uint64_t>, LogIndex> applied_indexes_;  // By incarnation.
  std::set<NodeId> running_nodes_;
};

const FeatureRegistration<SurvivorChecker> kRegistration("check_survivors", 1);

}  // namespace
}  // namespace ridgeway::simulation
