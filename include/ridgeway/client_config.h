#pragma once

#include <chrono>
#include <cstddef>
#include <string>
#include <vector>

#include "ridgeway/status.h"

namespace ridgeway {

// The contents of client.toml:
//
//   seeds = ["10.0.0.1:7000", "meta2.example.com:7000"]
//   credentials = "admin.pem"    # Relative to the directory of client.toml.
//   timeout_s = 10.0             # Optional, like the keys below.
//   max_cached_routes = 262144
//   max_cached_entries = 65536
//   force_tcp = false
//   tickets_per_handshake = 256
struct ClientConfig {
  // Nodes to contact first, as "host:port". One reachable node is sufficient.
  std::vector<std::string> seeds;

  std::string credential_path;

  // Bounds each operation with all its retries; for a batch each item, for a scan each page.
  std::chrono::nanoseconds timeout = std::chrono::seconds(10);

  size_t max_cached_routes = 262144;
  size_t max_cached_entries = 65536;  // For lookups with max_staleness.

  // Sends everything over TCP from the start. Without it, a client finds out that UDP is blocked
  // after a few seconds.
  bool force_tcp = false;

  // Clients of one context that start together share a TLS handshake, up to this many. Each still
  // has its own ticket. With 1, each costs the nodes what a separate machine does.
  size_t tickets_per_handshake = 256;

  // Not in client.toml. Lets the admin role create and look up canonical paths of up to 2 MiB,
  // which only a directory rename can produce otherwise. For an import or a restore.
  bool allow_long_paths = false;
};

// Fails with invalid_argument and a message that names the file and the key, or with not_found or
// io_error if the file cannot be read. The returned credential path is absolute.
Result<ClientConfig> LoadClientConfig(const std::string& path);

}  // namespace ridgeway
