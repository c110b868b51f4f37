#include "bench/verify/cluster/faults.h"

#include <csignal>
#include <thread>

#include "base/check.h"

namespace ridgeway::verify {
namespace {

constexpr int kMixedStepCount = 16;

class FaultInjector {
 public:
  FaultInjector(TargetCluster& cluster, bench::Random& random)
      : cluster_(cluster), random_(random), states_(cluster.nodes().size(), NodeState::kRunning) {}

  Status Inject(FaultKind kind) {
    const size_t index = random_.GenerateBelow(states_.size());
    switch (kind) {
      case FaultKind::kNone:
        return Status();
      case FaultKind::kKill:
        return KillNode(index);
      case FaultKind::kPause:
        return PauseNode(index);
      case FaultKind::kPartition:
        return IsolateNode(index);
      case FaultKind::kEmptyDisk:
        RIDGEWAY_RETURN_IF_ERROR(KillNode(index));
        return TargetCluster::DeleteData(cluster_.nodes()[index]);
      case FaultKind::kKillAll:
        states_.assign(states_.size(), NodeState::kKilled);
        return TargetCluster::KillNodes(cluster_.nodes());
      case FaultKind::kMixed:
        for (int step = 0; step < kMixedStepCount; ++step) {
          RIDGEWAY_RETURN_IF_ERROR(RunMixedStep());
          Sleep(0ms, 500ms);
        }
    }
    return Status();
  }

  // Goes on after an error, so that no node stays paused.
  Status UndoAll() {
    Status status = HealNetwork();
    for (size_t index = 0; index < states_.size(); ++index) {
      if (Status node_status = RestoreNode(index); status.ok()) status = std::move(node_status);
    }
    return status;
  }

  void Sleep(Duration minimum, Duration maximum) {
    std::this_thread::sleep_for(minimum + (maximum - minimum) * random_.GenerateFraction());
  }

 private:
  enum class NodeState : uint8_t { kRunning, kPaused, kKilled };

  Status KillNode(size_t index) {
    states_[index] = NodeState::kKilled;
    return TargetCluster::KillNodes({cluster_.nodes()[index]});
  }

  Status PauseNode(size_t index) {
    states_[index] = NodeState::kPaused;
    return TargetCluster::SignalNode(cluster_.nodes()[index], SIGSTOP);
  }

  Status RestoreNode(size_t index) {
    const NodeDirectory& node = cluster_.nodes()[index];
    const NodeState state = std::exchange(states_[index], NodeState::kRunning);
    if (state == NodeState::kKilled) return cluster_.StartNode(node);
    return state == NodeState::kPaused ? TargetCluster::SignalNode(node, SIGCONT) : Status();
  }

  Status IsolateNode(size_t index) {
    const uint32_t number = cluster_.nodes()[index].number();
    EndpointList others;
    for (const NodeDirectory& node : cluster_.nodes()) {
      if (node.number() != number) others.push_back(node.number());
    }
    const uint64_t variant = random_.GenerateBelow(3);
    if (variant == 0) others.push_back(kClientEndpoint);
    const bool resets_peers = variant == 1;
    RIDGEWAY_RETURN_IF_ERROR(CutLinks({number}, others, /*is_one_way=*/resets_peers));
    // The peers then elect at once, while the node still acts as leader and clients reach it.
    return resets_peers ? cluster_.network()->RejectPackets(others, {number}) : Status();
  }

  Status CutRandomLinks() {
    std::array<EndpointList, 3> sides;  // The third side reaches both others.
    sides[random_.GenerateBelow(sides.size())].push_back(kClientEndpoint);
    for (const NodeDirectory& node : cluster_.nodes()) {
      sides[random_.GenerateChance(0.15) ? 2 : random_.GenerateBelow(2)].push_back(node.number());
    }
    RIDGEWAY_RETURN_IF_ERROR(HealNetwork());
    return CutLinks(sides[0], sides[1], random_.GenerateChance(0.3));
  }

  Status CutLinks(const EndpointList& first_side, const EndpointList& second_side,
                  bool is_one_way) {
    const PrivateNetwork* network = cluster_.network();
    RIDGEWAY_CHECK(network != nullptr);
    RIDGEWAY_RETURN_IF_ERROR(network->DropPackets(first_side, second_side));
    return is_one_way ? Status() : network->DropPackets(second_side, first_side);
  }

  Status HealNetwork() { return cluster_.network() ? cluster_.network()->Heal() : Status(); }

  Status RunMixedStep() {
    if (cluster_.network() && random_.GenerateChance(0.3)) {
      return random_.GenerateChance(0.5) ? CutRandomLinks() : HealNetwork();
    }
    for (size_t index = 0; index < states_.size(); ++index) {
      if (random_.GenerateChance(0.5)) RIDGEWAY_RETURN_IF_ERROR(RestoreNode(index));
    }
    const size_t index = random_.GenerateBelow(states_.size());
    if (states_[index] != NodeState::kRunning) return Status();
    return random_.GenerateChance(0.5) ? KillNode(index) : PauseNode(index);
  }

  TargetCluster& cluster_;
  bench::Random& random_;
  std::vector<NodeState> states_;
};

}  // namespace

Status RunFault(FaultKind kind, TargetCluster& cluster, bench::Random& random) {
  FaultInjector injector(cluster, random);
  const Status inject_status = injector.Inject(kind);
  if (inject_status.ok() && kind != FaultKind::kMixed) injector.Sleep(700ms, 2s);
  const Status undo_status = injector.UndoAll();
  RIDGEWAY_RETURN_IF_ERROR(inject_status);
  RIDGEWAY_RETURN_IF_ERROR(undo_status);
  return cluster.WaitUntilHealthy();
}

}  // namespace ridgeway::verify
