#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "simulation/cluster/simulated_cluster.h"

namespace ridgeway::simulation {

// The faults that are in effect. They may overlap, and each ends by itself. Like a supervisor, the
// table starts every node that has exited and that no fault keeps down.
class FaultTable {
 public:
  using FaultId = uint64_t;
  using Link = std::pair<Address, Address>;  // The source and the destination.

  // No fault holds a message back for longer.
  static constexpr Duration kMaxMessageDelay = 3s;

  FaultTable(Simulator& simulator, SimulatedCluster& cluster);

  // Kills the process, or cuts the power.
  FaultId CrashNode(size_t index);
  FaultId PauseNode(size_t index);
  FaultId BlockLinks(std::vector<Link> links);

  // Cuts the nodes off from the other nodes, but not from the clients.
  FaultId IsolateNodes(const std::set<size_t>& indexes);

  // Registers any other fault, during which the cluster need not keep a deadline.
  FaultId AddFault(std::function<void()> undo);

  // Does nothing if the fault has ended.
  void EndFault(FaultId id);
  void EndFaultAfter(FaultId id, Duration delay);
  void EndAllFaults();

  // Neither of these two is a fault that ends.
  void DisconnectMachine(const Address& address);
  void RetireNode(size_t index);

  void ReinstateNode(size_t index) { retired_nodes_.erase(index); }
  bool IsRetired(size_t index) const { return retired_nodes_.contains(index); }

  // The last time at which a fault other than a crash was in effect.
  TimePoint GetLastDisturbanceTime() const;
  TimePoint last_start_time() const { return last_start_time_; }  // Of any fault.
  bool empty() const { return undo_actions_.empty(); }

 private:
  FaultId RegisterFault(std::function<void()> undo);
  FaultId AddNetworkFault(std::function<void()> apply);
  void UpdateNetwork();
  void SuperviseNodes();
  void StartNodeIfPermitted(size_t index);

  Simulator& simulator_;
  SimulatedCluster& cluster_;
  FaultId last_id_ = 0;
  std::map<FaultId, std::function<void()>> undo_actions_;
  std::map<FaultId, std::function<void()>> network_faults_;  // Each applies its fault.
  std::multiset<size_t> crashed_nodes_;
  std::multiset<size_t> paused_nodes_;
  std::set<size_t> retired_nodes_;
  size_t node_count_ = 0;
  size_t disturbance_count_ = 0;
  TimePoint last_disturbance_time_;
  TimePoint last_start_time_;
};

}  // namespace ridgeway::simulation
