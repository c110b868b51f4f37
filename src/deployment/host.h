#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "deployment/host_addresses.h"
#include "deployment/node_set.h"

// The nodes of one host in a cluster of several hosts.
namespace ridgeway {

struct HostOptions {
  uint16_t GetBasePort() const { return base_port.value_or(kDefaultBasePort); }

  std::string directory = "/var/lib/ridgeway";
  std::string credentials_file;  // With the node role.
  std::vector<std::string> seeds;
  std::optional<uint32_t> node_count;  // Default: as many as fill the cores, or the existing nodes.
  std::optional<uint16_t> base_port;
  HostAddresses addresses;
  std::string metrics_host;              // Default: 127.0.0.1.
  std::string failure_domain;            // Default: the host name.
  uint32_t memory_limit_mib = 0;         // For each node. 0: the node's default.
  std::optional<uint32_t> thread_count;  // For each new node; see NodeSet::ChooseThreadCount.
  bool pins_nodes = false;               // Binds each thread of a new node to a core of its own.
  bool accepts_copies = false;           // See NodeSet::AcceptCopies.

  // Without `node_count` and `thread_count`, a new host then gets a node for each core: the scripts
  // of operators enable that many units of the service manager.
  bool has_service_manager = false;

  bool bootstrap = false;                      // For the first host of a new cluster only.
  std::optional<uint32_t> initial_node_count;  // Default: `node_count`.
  std::optional<uint32_t> replica_count;
};

// Writes the configuration of the nodes that have none, and bootstraps if `options` says so.
Result<NodeSet> ConfigureHost(const HostOptions& options);

// See CheckOptionsAreInEffect.
Status CheckHostOptionsAreInEffect(const NodeSet& nodes, const HostOptions& options);

// Starts the nodes that are down, and waits until each accepts connections. They join in the
// background, so the hosts may start in any order.
Status StartHost(NodeSet& nodes, Duration timeout);

}  // namespace ridgeway
