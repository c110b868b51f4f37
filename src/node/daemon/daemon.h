#pragma once

#include <cstdint>

#include "node/node_config.h"
#include "ridgeway/status.h"

// What ridgewayd does: a Node on the Linux runtime.
namespace ridgeway {

// The systemd unit does not restart a node after this status, because a restart cannot help.
inline constexpr int kPermanentFailureExitStatus = 2;

int GetExitStatus(const Status& status);

// Runs the node until SIGTERM or SIGINT, and then ends the process with status 0. Returns only an
// error of the start-up. Call it before the process has started a thread.
Status RunDaemon(const NodeConfig& config);

// Makes the configured data directory that of the first node of a new cluster.
Status BootstrapDataDirectory(const NodeConfig& config, uint32_t replica_count,
                              uint32_t initial_node_count);

// See raft::CopyAcceptor. Fails if a node runs with the configured data directory.
Status AcceptDataDirectory(const NodeConfig& config);

}  // namespace ridgeway
