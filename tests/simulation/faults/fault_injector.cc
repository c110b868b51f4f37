#include "simulation/faults/fault_injector.h"

#include <algorithm>

#include "simulation/faults/invariant_checker.h"

namespace ridgeway::simulation {

FaultInjector::FaultInjector(Simulator& simulator, SimulatedCluster& cluster,
                             std::vector<Address> clients)
    : simulator_(simulator),
      cluster_(cluster),
      random_(simulator.GetRandom()),
      clients_(std::move(clients)),
      mean_interval_(random_.GenerateDuration(100ms, 900ms)) {
  for (uint8_t kind = 0; kind < static_cast<uint8_t>(Kind::kCount); ++kind) {
    if (random_.GenerateBool(0.35)) kinds_.push_back(static_cast<Kind>(kind));
  }
  if (random_.GenerateBool(0.5)) step_fault_probability_ = 0.01;
  GenerateNetworkConditions();
  for (size_t index = 0; index < cluster.GetNodeCount(); ++index) {
    cluster.GetMachine(index).GetDisk().GetConditions().max_latency =
        random_.GenerateBool(0.15) ? 20ms : 1ms;
  }
  if (!kinds_.empty()) ScheduleFault();
}

void FaultInjector::GenerateNetworkConditions() {
  const auto draw_probability = [&](double limit) {
    return random_.GenerateBool(0.5) ? limit * static_cast<double>(random_.GenerateBelow(100)) / 100
                                     : 0;
  };
  simulator_.GetNetwork().GetConditions() = {
      .max_latency = random_.GenerateBool(0.3) ? 3ms : 300us,
      .loss_probability = draw_probability(0.02),
      .duplication_probability = draw_probability(0.1),
      .reorder_probability = draw_probability(0.1),
      .long_delay_probability = draw_probability(0.02),
      .max_long_delay = random_.GenerateBool(0.5) ? 100ms : 2000ms,
      .peer_datagram_loss_probability = draw_probability(1),
      .peer_datagram_replay_probability = draw_probability(1)};
}

void FaultInjector::ScheduleFault() {
  simulator_.Schedule(random_.GenerateDuration({}, 2 * mean_interval_), [this] {
    if (is_healed_) return;
    const Kind kind = kinds_[random_.GenerateBelow(kinds_.size())];
    Inject(kind, random_.GenerateBelow(cluster_.GetNodeCount()));
    ScheduleFault();
  });
}

void FaultInjector::OnEvent() {
  if (step_fault_probability_ == 0 || is_healed_) return;
  std::optional<size_t> target;
  bool has_new_pin = false;
  VisitReplicas(cluster_, [&](size_t index, raft::Group& group, const Replica& replica) {
    if (!group.IsLeader()) return;
    const ShardState& state = replica.state();
    const pb::Intent* import = state.intents.import();
    const Step step{state.intents.intents().size(), state.transactions.size(),
                    std::ranges::count_if(state.transactions,
                                          [](const auto& item) { return item.second.committed(); }),
                    import != nullptr && import->staged().has_prepared(), state.last_intent_id};
    if (std::exchange(steps_[state.shard()], step) == step) return;
    if (random_.GenerateBool(step_fault_probability_)) target = index;
    has_new_pin |= state.intents.FindConflict("/", LockScope::kPath, {}) != nullptr;
  });
  // A cut pins only while all shards commit, so few other faults let its pins expire.
  if (has_new_pin && random_.GenerateBool(0.15)) {
    for (size_t index = 0; index < cluster_.GetNodeCount(); ++index)
      Inject(Kind::kDiskStall, index);
  }
  if (!target) return;
  constexpr Kind kStepKinds[] = {Kind::kKill, Kind::kKill, Kind::kPowerLoss, Kind::kPause,
                                 Kind::kIsolation};
  Inject(kStepKinds[random_.GenerateBelow(std::size(kStepKinds))], *target);
}

void FaultInjector::Undo(Task undo) {
  const Duration limit = random_.GenerateBool(0.5) ? 50ms : 900ms;
  simulator_.Schedule(random_.GenerateDuration(1ms, limit), std::move(undo));
}

void FaultInjector::Restart(size_t index) {
  if (!cluster_.GetMachine(index).IsRunning()) cluster_.StartNode(index);
}

void FaultInjector::FillDisk(size_t index) {
  auto& disk = cluster_.GetMachine(index).GetDisk();
  disk.GetConditions().capacity_bytes = disk.GetUsedBytes();
  Undo([this, &disk, index] {
    disk.GetConditions().capacity_bytes = DiskConditions().capacity_bytes;
    Restart(index);
  });
}

void FaultInjector::Inject(Kind kind, size_t index) {
  Machine& machine = cluster_.GetMachine(index);
  Network& network = simulator_.GetNetwork();
  DiskConditions& disk = machine.GetDisk().GetConditions();
  switch (kind) {
    case Kind::kKill:
      machine.Kill();
      return Undo([this, index] { Restart(index); });
    case Kind::kPowerLoss:
      machine.LosePower();
      return Undo([this, index] { Restart(index); });
    case Kind::kClusterPowerLoss:
      for (size_t node = 0; node < cluster_.GetNodeCount(); ++node) Inject(Kind::kPowerLoss, node);
      return;
    case Kind::kGracefulStop:
      machine.Resume();
      if (stopped_processes_.insert(machine.GetProcess()).second) cluster_.StopNode(index);
      return Undo([this, index] { Restart(index); });
    case Kind::kPause:
      machine.Pause();
      return Undo([&machine] { machine.Resume(); });
    case Kind::kIsolation:
      Isolate(machine.GetAddress());
      return Undo([&network] { network.Heal(); });
    case Kind::kOneWayPartition:
      for (const Address& other : cluster_.GetAddresses()) {
        if (other == machine.GetAddress() || random_.GenerateBool(0.3)) continue;
        random_.GenerateBool(0.5) ? network.BlockOneWay(machine.GetAddress(), other)
                                  : network.BlockOneWay(other, machine.GetAddress());
      }
      return Undo([&network] { network.Heal(); });
    case Kind::kClientPartition:
      network.BlockOneWay(machine.GetAddress(), clients_[random_.GenerateBelow(clients_.size())]);
      return Undo([&network] { network.Heal(); });
    case Kind::kDiskStall:
      disk.is_stalled = true;
      return Undo([&disk] { disk.is_stalled = false; });
    case Kind::kFullDisk:
      if (random_.GenerateBool(0.7)) return FillDisk(index);
      for (size_t node = 0; node < cluster_.GetNodeCount(); ++node) FillDisk(node);
      return;
    case Kind::kDiskDamage:
      return DamageDisk(damaged_index_.value_or(index));
    case Kind::kClockJump:
      return machine.JumpWallClock(random_.GenerateDuration(-1h, 1h) *
                                   (random_.GenerateBool(0.5) ? 1 : 365 * 24));
    default:
      return TransferLeadership(index);
  }
}

// One client reaches only the isolated node, so a deposed leader gets the chance to answer it.
void FaultInjector::Isolate(const Address& node) {
  std::vector<Address> others = cluster_.GetAddresses();
  std::erase(others, node);
  const Address minority[] = {node, clients_[random_.GenerateBelow(clients_.size())]};
  simulator_.GetNetwork().Partition(minority, others);
}

// The first call copies the disk. The second restores the copy, or damages the disk in another way.
void FaultInjector::DamageDisk(size_t index) {
  Machine& machine = cluster_.GetMachine(index);
  Disk& disk = machine.GetDisk();
  if (!damaged_index_) {
    damaged_index_ = index;
    old_image_ = disk.CopyImage();
    return;
  }
  if (!old_image_) return;
  machine.LosePower();
  const uint64_t choice = random_.GenerateBelow(4);
  if (choice == 0) {
    disk.Erase();
  } else if (choice == 1) {
    disk.FlipRandomBit();
  } else {
    disk.RestoreCopy(*old_image_);
  }
  old_image_.reset();
  Undo([this, index] { Restart(index); });
}

void FaultInjector::TransferLeadership(size_t index) {
  ClusterMember* node = cluster_.FindMember(index);
  if (node == nullptr) return;
  cluster_.GetMachine(index).GetProcess()->GetLoop().StartTimer({}, [node] {
    for (const auto& [group, member] : node->replicas().members()) {
      node->replicas().TransferLeadership(group, kNoNode);
    }
  });
}

void FaultInjector::Heal() {
  is_healed_ = true;
  simulator_.GetNetwork().Heal();
  simulator_.GetNetwork().GetConditions() = {};
  for (size_t index = 0; index < cluster_.GetNodeCount(); ++index) {
    Machine& machine = cluster_.GetMachine(index);
    machine.GetDisk().GetConditions() = {};
    if (stopped_processes_.contains(machine.GetProcess())) machine.Kill();
    machine.Resume();
    Restart(index);
  }
}

}  // namespace ridgeway::simulation
