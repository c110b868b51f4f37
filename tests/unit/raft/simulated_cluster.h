#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "raft/host.h"
#include "simulation/environment/simulator.h"
#include "unit/raft/checked_machine.h"

namespace ridgeway::raft {

// Hosts with checked state machines on simulated machines. Nodes are numbered from 1. The
// destructor fails the running test if any history has a violation.
class SimulatedCluster {
 public:
  // Starts every node.
  SimulatedCluster(uint64_t seed, NodeId node_count, const Options& options = {});
  ~SimulatedCluster();

  simulation::Simulator& GetSimulator() { return simulator_; }
  simulation::Network& GetNetwork() { return simulator_.GetNetwork(); }
  simulation::Machine& GetMachine(NodeId node) { return simulator_.GetMachine(node - 1); }
  const Address& GetAddress(NodeId node) { return GetMachine(node).GetAddress(); }
  GroupHistory& GetHistory(GroupId group) { return histories_[group]; }
  const std::vector<std::string>& GetFatalErrors() const { return fatal_errors_; }

  // Returns the result of Host::Open.
  Status StartNode(NodeId node);

  // Runs a CopyAcceptor on `node`, which must be down.
  void AcceptCopy(NodeId node);

  // Calls BootstrapGroup on each of `voters` that runs.
  void Bootstrap(GroupId group, const std::vector<NodeId>& voters);

  // Each returns nullptr if the node is down or paused, or has no such replica.
  Host* FindHost(NodeId node);
  Group* FindGroup(NodeId node, GroupId group);
  CheckedMachine* FindStateMachine(NodeId node, GroupId group);

  // Returns default values if FindGroup fails.
  GroupStatus GetStatus(NodeId node, GroupId group);

  // Returns the leader with the highest term, or kNoNode.
  NodeId FindLeader(GroupId group);

  // Each runs the simulation until it succeeds, and returns false after `timeout`.
  bool CommitCommands(GroupId group, size_t command_count, Duration timeout = 5s);
  bool ConfirmRead(NodeId node, GroupId group, Duration timeout = 5s);
  bool ChangeVoters(GroupId group, const std::vector<NodeId>& voters, Duration timeout = 10s);

  // Returns a command that no earlier call has returned.
  std::string MakeCommand();

 private:
  class Node;

  Node* FindNode(NodeId node);

  // Runs `attempt` every millisecond.
  bool RetryUntil(absl::FunctionRef<bool()> attempt, Duration timeout);

  const Options options_;
  std::map<GroupId, GroupHistory> histories_;
  std::map<NodeId, Node*> nodes_;
  std::map<Address, NodeId> node_ids_;
  std::vector<std::string> fatal_errors_;
  uint64_t command_count_ = 0;
  simulation::Simulator simulator_;
};

}  // namespace ridgeway::raft
