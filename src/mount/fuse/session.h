#pragma once

#include <functional>
#include <optional>
#include <string>

#include "mount/options.h"
#include "ridgeway/client_config.h"

namespace ridgeway::mount {

struct SessionOptions {
  std::string mount_point;               // Absolute.
  std::string source_name = "ridgeway";  // For the mount table.
  ClientConfig client;
  std::optional<std::string> store_template;  // Absolute. Without it, the mount is read-only.
  uint32_t server = 0;
  bool is_read_only = false;
  bool allows_other_users = false;
  bool forbids_execution = false;
  Options file_system;
};

// Mounts the namespace, calls `on_mounted`, and serves it on the calling thread until it is
// unmounted, or until SIGTERM, SIGINT or SIGHUP. The process must have no other thread.
Status RunSession(const SessionOptions& options, const std::function<void()>& on_mounted);

}  // namespace ridgeway::mount
