#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "base/descriptor.h"
#include "base/time.h"
#include "deployment/node_directory.h"

// The functions of this directory throw std::filesystem::filesystem_error for a local file that
// cannot be accessed.
namespace ridgeway {

// Node N listens on base_port + 2 * (N - 1), and serves its metrics on the next port.
inline constexpr uint32_t kMaxNodesPerHost = 500;
inline constexpr uint16_t kDefaultBasePort = 7000;
inline constexpr uint32_t kDefaultReplicaCount = 3;
constexpr uint32_t GetListenPort(uint16_t base_port, uint32_t node_number) {
  return base_port + 2 * (node_number - 1);
}

// Fails unless the ports of `node_count` nodes are valid port numbers.
Status CheckPortRange(uint16_t base_port, uint32_t node_count);

// The nodes below one directory. Holds a lock on it, which serializes concurrent commands.
class NodeSet {
 public:
  // `directory` must exist.
  static Result<NodeSet> Open(const std::filesystem::path& directory);

  // Canonical.
  const std::filesystem::path& path() const { return path_; }

  NodeDirectory GetNode(uint32_t number) const { return {path_, number}; }

  // The configured nodes, by number.
  std::vector<NodeDirectory> ListNodes() const;

  bool IsBootstrapped() const;

  // The default for a set that grows to `node_count` nodes: that of the existing nodes, and
  // otherwise 2 if the host has two cores for each node.
  uint32_t ChooseThreadCount(uint32_t node_count) const;

  // Returns nothing unless the cluster was bootstrapped here, by a release after 0.3.0.
  std::optional<uint32_t> ReadReplicaCount() const;

  // Makes node 1 the first node of a new cluster, unless that was done in this directory before.
  Status BootstrapOnce(uint32_t initial_node_count, uint32_t replica_count) const;

  // Stops the nodes as StopNodes does, and accepts each data directory that is not empty.
  Status AcceptCopies() const;

  // Spawns the nodes that are down, and resumes those that are paused. Spawns none if a port is in
  // use. Call it again while waiting for the nodes: it then fails if one that it spawned has
  // exited, and starts one that was still exiting at the last call.
  //
  // For up to `ordering_timeout` in total, each node joins before the next is spawned, so that the
  // ids follow the numbers.
  Status StartNodes(Duration ordering_timeout = {});

  size_t GetSpawnedNodeCount() const { return spawned_pids_.size(); }

  // A stopping node exits by itself unless the repair of its files makes progress.
  static constexpr Duration kStopTimeout = 24h;

  // Stops those of `nodes` that run: gracefully, or with SIGKILL after `timeout`. Returns their
  // count once they have exited. Fails if one has abandoned a repair.
  static Result<size_t> StopNodes(const std::vector<NodeDirectory>& nodes, Duration timeout);

 private:
  NodeSet(std::filesystem::path path, Descriptor lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}

  std::filesystem::path path_;
  Descriptor lock_;
  std::map<uint32_t, pid_t> spawned_pids_;  // By node number.
};

}  // namespace ridgeway
