#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "ridgeway/status.h"

// The configuration file of ridgewayd. Its command line:
//
//   ridgewayd --config FILE
//       Runs the node until SIGTERM or SIGINT, and logs to standard error. With an empty or missing
//       data directory it joins through `seeds` under a new id; it never starts a cluster.
//
//   ridgewayd --config FILE --bootstrap [--initial-nodes N] [--replicas 3|5]
//       Writes the identity of a new cluster and of its first node into the empty data directory,
//       and exits. The first shards are created once N nodes (default 1) have joined.
//
// The exit status is 0 after a graceful stop, 1 after a failure and 2 after a usage error.
namespace ridgeway {

// Each member is the TOML key of the same name. Addresses are "HOST:PORT", where HOST is a name or
// an IP address. Relative paths start at the directory of the configuration file.
struct NodeConfig {
  std::string data_directory;    // Required. Created if it is missing.
  std::string credentials_file;  // Required. A PEM file with the node role.

  // One port for clients and peers, both UDP and TCP.
  std::string listen_address = "127.0.0.1:7000";

  // How others reach this node. Default: `listen_address`; required if that is a wildcard.
  std::string advertise_address;

  // Serves /metrics and /health over HTTP. Default: a free port on 127.0.0.1.
  std::string metrics_address = "127.0.0.1:0";

  // Some nodes of the cluster. The list may include this node, so all nodes can share one list.
  std::vector<std::string> seeds;

  std::string failure_domain;  // Default: the host name.

  // Default: 80% of the host's or the cgroup's memory, divided by `nodes_per_host`.
  uint64_t memory_limit_mib = 0;
  uint32_t nodes_per_host = 1;

  std::string log_level = "info";  // "debug", "info", "warning" or "error".

  // How long a node stays down before the controller replaces its replicas.
  uint32_t replace_after_seconds = 20;

  // How often the node reads its files back.
  uint32_t scrub_interval_seconds = 3600;

  uint32_t balancer_write_capacity = 0;  // See BalancerOptions::write_capacity.
  uint32_t hot_read_rate = 0;            // See NodeOptions::hot_read_rate.

  // Above 10,000 requests/s the node polls its sockets at this interval. 0 wakes it for each
  // packet.
  uint32_t batching_interval_us = 100;

  // With 2, an I/O thread takes the system calls and the cryptography of a loaded node's datagrams.
  // The default suits a node that has one core; with two, the node absorbs about twice the burst.
  // See journal/design/io-thread.md.
  uint32_t thread_count = 1;

  // Binds the event loop to this core, counted from 0 among those that the process may use, and the
  // I/O thread to the next. That
  // keeps the kernel from placing two loops on one core, which costs milliseconds of tail latency.
  // Off by default, because it harms where other work uses the core. See
  // journal/design/batching.md.
  std::optional<uint32_t> core_index;
};

// Fails with invalid_argument and a message that names the key, for an unknown key too.
Result<NodeConfig> ParseNodeConfig(std::string_view toml_text, const std::string& base_directory);

Result<NodeConfig> LoadNodeConfig(const std::string& file_path);

}  // namespace ridgeway
