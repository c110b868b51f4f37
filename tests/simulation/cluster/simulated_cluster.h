#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "node/node.h"
#include "protocol/control.pb.h"
#include "simulation/environment/simulator.h"

namespace ridgeway::simulation {

struct ClusterOptions {
  size_t node_count = 3;
  uint32_t replica_count = 3;
  size_t domain_count = 0;  // Machines take the failure domains in turn. 0: one for each machine.

  // Adjusts a node's options before each start.
  std::function<void(size_t index, NodeOptions&)> configure_node;
};

// A reply that owns its bytes.
struct ReceivedReply {
  Disposition disposition = Disposition::kAnswered;
  ErrorCode error = ErrorCode::kOk;
  std::string entry;
  pb::RouteUpdate routes;
  std::string payload;
};

// Production nodes on simulated machines, and one more machine for the test's own requests. Nodes
// are named by their machine's index, from 0; their ids depend on the order in which they join.
// Inject other faults through GetMachine and the simulator's network. Nodes log only if the
// environment variable SPDLOG_LEVEL is set, for example to "info".
//
//   Simulator simulator(seed);
//   SimulatedCluster cluster(simulator, {.node_count = 5});
//   ASSERT_TRUE(cluster.WaitUntilSettled());
//   cluster.GetMachine(2).LosePower();
//   cluster.StartNode(2);
//
// The methods that wait run the simulator, so call them from the test and never from an event. The
// cluster must outlive every run of the simulator.
class SimulatedCluster {
 public:
  // Bootstraps the cluster on machine 0, and starts every node.
  SimulatedCluster(Simulator& simulator, ClusterOptions options);
  SimulatedCluster(const SimulatedCluster&) = delete;
  SimulatedCluster& operator=(const SimulatedCluster&) = delete;
  ~SimulatedCluster();

  size_t GetNodeCount() const { return slots_.size(); }
  Machine& GetMachine(size_t index) { return *slots_.at(index).machine; }
  std::vector<Address> GetAddresses() const;
  uint64_t hash_seed() const { return hash_seed_; }

  // Null while the node is down or is joining.
  ClusterMember* FindMember(size_t index);

  // The index of the machine on which the node `id` last ran.
  std::optional<size_t> FindIndex(NodeId id);

  // The index of the running node that leads `group` in the highest term.
  std::optional<size_t> FindLeaderIndex(GroupId group);

  // Starts a node on a new machine, and returns its index.
  size_t AddNode();

  // Requires that the node is down. A start-up error, like a later fatal error, kills the process.
  void StartNode(size_t index);

  // SIGTERM: the process exits once it has handed over its leaderships.
  void StopNode(size_t index);

  // The errors with which nodes have exited.
  const std::vector<Status>& GetFatalErrors() const { return fatal_errors_; }
  std::vector<Status> TakeFatalErrors() { return std::exchange(fatal_errors_, {}); }
  // The same after StopNode.
  const std::vector<Status>& GetStopErrors() const { return stop_errors_; }

  // Sends one request over TCP, again after each 500 ms of silence, and waits for its reply.
  Result<ReceivedReply> Send(size_t index, GroupId destination, Request request,
                             Duration timeout = 10s,
                             const Principal& principal = {"admin", Role::kAdmin});

  // Tries the running nodes in turn, until one gives a result other than unavailable.
  Result<pb::ControlReply> Control(const pb::ControlRequest& request, Duration timeout = 30s);

  Result<pb::ControlReply> ControlAt(size_t index, const pb::ControlRequest& request,
                                     Duration timeout = 10s,
                                     const Principal& principal = {"admin", Role::kAdmin});

  Result<pb::StatusReply> GetStatus();

  // Each returns false if `timeout` passes first. See pb::StatusReply. WaitUntilSettled also waits
  // until the status lists exactly the running nodes.
  bool WaitForStatus(absl::FunctionRef<bool(const pb::StatusReply&)> condition,
                     Duration timeout = 60s);
  bool WaitUntilServing(Duration timeout = 60s);
  bool WaitUntilSettled(Duration timeout = 60s);

 private:
  struct Slot {
    Machine* machine = nullptr;
    Node* node = nullptr;  // Valid while `process` is the machine's.
    Process* process = nullptr;
    NodeId last_id = kNoNode;
  };

  NodeOptions CreateNodeOptions(size_t index, Process& process);
  void ScheduleExit(size_t index, Process& process);

  Simulator& simulator_;
  const ClusterOptions options_;
  const uint64_t hash_seed_;
  std::vector<Slot> slots_;
  Process* client_process_ = nullptr;
  size_t control_index_ = 0;
  uint64_t last_request_id_ = 0;
  uint32_t last_pid_ = 0;
  std::vector<Status> fatal_errors_;
  std::vector<Status> stop_errors_;
};

}  // namespace ridgeway::simulation
