#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "deployment/node_set.h"

namespace ridgeway {

// The options of a command that only new nodes or a new cluster take. An empty or zero member was
// not given.
struct RequestedNodeOptions {
  std::string credentials_file;
  std::vector<std::string> seeds;
  std::string listen_host;
  std::string advertise_host;
  std::string metrics_host;
  uint32_t base_port = 0;
  std::string failure_domain;
  uint32_t memory_limit_mib = 0;
  uint32_t thread_count = 0;
  bool pins_nodes = false;
  uint32_t replica_count = 0;
};

// Call it after the new nodes are configured. Prints a note for each option that the node.toml of
// some of `nodes` contradicts. Fails with invalid_argument if an option is in effect on no node.
Status CheckOptionsAreInEffect(const NodeSet& nodes, const RequestedNodeOptions& options);

}  // namespace ridgeway
