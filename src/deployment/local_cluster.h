#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/time.h"
#include "ridgeway/status.h"

// A cluster on loopback, below one directory:
//
//   cluster.toml    The base port.
//   client.toml     For the admin role.
//   credentials/    ca.pem, node.pem and admin.pem.
//   node-N/         See NodeDirectory. Each node is a failure domain of its own.
namespace ridgeway {

struct LocalClusterOptions {
  std::string directory;
  std::optional<uint32_t> node_count;     // Default: 3, or the nodes of an existing cluster.
  uint32_t added_node_count = 0;          // For an existing cluster.
  std::optional<uint16_t> base_port;      // An existing cluster keeps its own.
  std::optional<uint32_t> replica_count;  // For a new cluster.
  uint32_t memory_limit_mib = 0;          // For each new node. 0: the node's default.
  std::optional<uint32_t> thread_count;   // For each new node; see NodeSet::ChooseThreadCount.
  bool pins_nodes = false;                // Binds each thread of a new node to a core of its own.
  bool accepts_copies = false;            // See NodeSet::AcceptCopies.
};

struct LocalClusterSummary {
  std::string client_config_path;
  size_t node_count = 0;
  size_t started_node_count = 0;
  size_t shard_count = 0;
};

// Creates the cluster if the directory has none, adds the missing nodes, and starts the nodes that
// are down. Returns when every node is up, and the cluster is serving with a shard for each node.
// A node that was removed from the cluster does not count. Finally fails as CheckOptionsAreInEffect
// does.
Result<LocalClusterSummary> StartLocalCluster(const LocalClusterOptions& options, Duration timeout);

}  // namespace ridgeway
