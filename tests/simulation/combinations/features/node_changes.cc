#include "simulation/combinations/feature.h"
#include "simulation/combinations/path_generator.h"

namespace ridgeway::simulation {
namespace {

// Adds nodes, and drains and removes others.
class NodeChanges final : public Feature {
 public:
  using Feature::Feature;

  void RunActivePhase(Actor& actor) override {
    SimulatedCluster& cluster = world_.cluster();
    while (cluster.GetNodeCount() < World::kMaxNodeCount && WaitForNextAction(actor, 7s)) {
      // That node answers clients from a map without the new shard.
      if (!world_.forbids_faults() && random_.GenerateBool(0.4)) {
        world_.faults().EndFaultAfter(
            world_.faults().IsolateNodes({random_.GenerateBelow(cluster.GetNodeCount())}), 8s);
      }
      const size_t index = cluster.AddNode();
      world_.Trace("added node index {}", index);
      actor.Sleep(1s);
      world_.RunCommand(actor, fmt::format("admin migrate {} --timeout 1 --to {}",
                                           PathGenerator(world_).SelectDirectory(),
                                           world_.observer().shards().size()));
      // That node is in the same failure domain.
      if (random_.GenerateBool(0.4) && WaitForNextAction(actor, 1s))
        DrainNode(actor, index - world_.domain_count());
    }
    while (!draining_nodes_.empty() && !world_.has_failed())
      CancelDrain(actor, *draining_nodes_.begin());
  }

 private:
  void DrainNode(Actor& actor, size_t index) {
    const ClusterMember* member = world_.cluster().FindMember(index);
    if (member == nullptr) return;
    const NodeId node = member->id();
    draining_nodes_.insert(node);
    if (!world_.RunCommand(actor, fmt::format("admin drain {} --timeout 8", node))
             .has_succeeded()) {
      return CancelDrain(actor, node);
    }
    const auto is_removed = [&] {
      const CommandRecord removal = world_.RunCommand(actor, fmt::format("admin remove {}", node));
      return removal.has_succeeded() || removal.HasError("not_found");
    };
    if (!world_.TryBeginExclusiveFault()) return;
    world_.faults().RetireNode(index);
    while (!is_removed() && !world_.has_failed()) actor.Sleep(1s);
    world_.EndExclusiveFault();
    draining_nodes_.erase(node);
  }

  void CancelDrain(Actor& actor, NodeId node) {
    const CommandRecord command =
        world_.RunCommand(actor, fmt::format("admin drain {} --cancel", node));
    if (command.has_succeeded() || command.HasError("not_found")) draining_nodes_.erase(node);
    actor.Sleep(200ms);
  }

  std::set<NodeId> draining_nodes_;
};

const FeatureRegistration<NodeChanges> kRegistration("node_changes", 0.35);

}  // namespace
}  // namespace ridgeway::simulation
