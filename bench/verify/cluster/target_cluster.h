#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "bench/verify/cluster/private_network.h"
#include "deployment/local_cluster.h"
#include "deployment/node_directory.h"
#include "protocol/control.pb.h"
#include "ridgeway/client.h"

namespace ridgeway::verify {

// The processes, disks and network of the local cluster in one directory. It signals only processes
// that run ridgewayd with a configuration from that directory. For one thread at a time.
class TargetCluster {
 public:
  // Creates the cluster if there is none, and starts the nodes that are down. With
  // `uses_private_network` no node may be running; see also PrivateNetwork::Enter. In that
  // network, pinned nodes get only the first cores, one for each thread, and `uses_real_time`
  // applies. Leaves no thread running, so the caller may fork.
  static Result<std::unique_ptr<TargetCluster>> Open(const LocalClusterOptions& options,
                                                     bool uses_private_network,
                                                     bool uses_real_time = false);

  // Stops the cluster if none of its nodes was running before Open.
  ~TargetCluster();

  const std::vector<NodeDirectory>& nodes() const { return nodes_; }
  const ClientConfig& client_config() const { return client_config_; }
  const PrivateNetwork* network() const { return network_ ? &*network_ : nullptr; }

  // These fail if a node has exited by itself. KillNodes returns once all have exited.
  Result<std::set<pid_t>> GetProcesses() const;
  static Status SignalNode(const NodeDirectory& node, int signal_number);
  static Status KillNodes(const std::vector<NodeDirectory>& nodes);

  // Empties the data directory of a stopped node. The directory may be a mount point.
  static Status DeleteData(const NodeDirectory& node);

  Status StartNode(const NodeDirectory& node) const;

  // Splits the directory `path` into a fragment for each node, so that each node's fault is felt.
  Status SpreadDirectory(const std::string& path);

  Result<pb::StatusReply> GetStatus();

  // Returns the growth of ridgeway_leaderless_reads_total since the last call. A replica that was
  // killed or removed in between has lost its part.
  Result<uint64_t> TakeLeaderlessReadCount();

  // Waits until every node is up, and every group has a leader and all its voters on those nodes.
  Status WaitUntilHealthy();

 private:
  TargetCluster() = default;

  Status RestartInPrivateNetwork();
  Status ConfigureSpawningThread(const NodeDirectory& node) const;
  Result<pb::ControlReply> CallCluster(const pb::ControlRequest& request, Duration timeout);
  Status CheckHealth();

  std::vector<NodeDirectory> nodes_;
  bool stops_nodes_ = false;
  bool pins_nodes_ = false;
  bool uses_real_time_ = false;
  std::map<pid_t, uint64_t> leaderless_read_counts_;
  std::optional<PrivateNetwork> network_;
  ClientConfig client_config_;
  std::unique_ptr<Client> client_;  // Opened on demand.
};

}  // namespace ridgeway::verify
