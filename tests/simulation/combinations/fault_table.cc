#include "simulation/combinations/fault_table.h"

namespace ridgeway::simulation {
namespace {

constexpr Duration kSupervisionInterval = 200ms;

}  // namespace

FaultTable::FaultTable(Simulator& simulator, SimulatedCluster& cluster)
    : simulator_(simulator), cluster_(cluster) {
  SuperviseNodes();
}

void FaultTable::SuperviseNodes() {
  if (std::exchange(node_count_, cluster_.GetNodeCount()) != cluster_.GetNodeCount())
    UpdateNetwork();
  for (size_t index = 0; index < node_count_; ++index) StartNodeIfPermitted(index);
  simulator_.Schedule(kSupervisionInterval, [this] { SuperviseNodes(); });
}

void FaultTable::StartNodeIfPermitted(size_t index) {
  if (crashed_nodes_.contains(index) || IsRetired(index)) return;
  if (!cluster_.GetMachine(index).IsRunning()) cluster_.StartNode(index);
}

FaultTable::FaultId FaultTable::RegisterFault(std::function<void()> undo) {
  last_start_time_ = simulator_.Now();
  undo_actions_[++last_id_] = std::move(undo);
  return last_id_;
}

FaultTable::FaultId FaultTable::AddFault(std::function<void()> undo) {
  ++disturbance_count_;
  return RegisterFault([this, undo = std::move(undo)] {
    --disturbance_count_;
    last_disturbance_time_ = simulator_.Now();
    undo();
  });
}

FaultTable::FaultId FaultTable::CrashNode(size_t index) {
  Machine& machine = cluster_.GetMachine(index);
  simulator_.GetRandom().GenerateBool(0.5) ? machine.Kill() : machine.LosePower();
  return RegisterFault([this, index, position = crashed_nodes_.insert(index)] {
    crashed_nodes_.erase(position);
    StartNodeIfPermitted(index);
  });
}

FaultTable::FaultId FaultTable::PauseNode(size_t index) {
  cluster_.GetMachine(index).Pause();
  return AddFault([this, index, position = paused_nodes_.insert(index)] {
    paused_nodes_.erase(position);
    if (!paused_nodes_.contains(index)) cluster_.GetMachine(index).Resume();
  });
}

FaultTable::FaultId FaultTable::BlockLinks(std::vector<Link> links) {
  return AddNetworkFault([this, links = std::move(links)] {
    for (const auto& [source, destination] : links) {
      simulator_.GetNetwork().BlockOneWay(source, destination);
    }
  });
}

FaultTable::FaultId FaultTable::IsolateNodes(const std::set<size_t>& indexes) {
  return AddNetworkFault([this, indexes] {
    std::vector<Address> inside;
    std::vector<Address> outside;
    for (size_t index = 0; index < cluster_.GetNodeCount(); ++index) {
      (indexes.contains(index) ? inside : outside)
          .push_back(cluster_.GetMachine(index).GetAddress());
    }
    simulator_.GetNetwork().Partition(inside, outside);
  });
}

FaultTable::FaultId FaultTable::AddNetworkFault(std::function<void()> apply) {
  apply();
  network_faults_[++last_id_] = std::move(apply);
  return AddFault([this, key = last_id_] {
    network_faults_.erase(key);
    UpdateNetwork();
  });
}

void FaultTable::UpdateNetwork() {
  simulator_.GetNetwork().Heal();
  for (const auto& [id, apply] : network_faults_) apply();
}

void FaultTable::DisconnectMachine(const Address& address) {
  network_faults_[++last_id_] = [this, address] { simulator_.GetNetwork().Isolate(address); };
  UpdateNetwork();
}

void FaultTable::RetireNode(size_t index) {
  retired_nodes_.insert(index);
  cluster_.GetMachine(index).LosePower();
}

void FaultTable::EndFault(FaultId id) {
  if (const auto fault = undo_actions_.extract(id)) fault.mapped()();
}

void FaultTable::EndFaultAfter(FaultId id, Duration delay) {
  simulator_.Schedule(delay, [this, id] { EndFault(id); });
}

void FaultTable::EndAllFaults() {
  while (!empty()) EndFault(undo_actions_.begin()->first);
}

TimePoint FaultTable::GetLastDisturbanceTime() const {
  return disturbance_count_ > 0 ? simulator_.Now() : last_disturbance_time_;
}

}  // namespace ridgeway::simulation
