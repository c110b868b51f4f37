#pragma once

#include <array>
#include <string_view>

#include "bench/model/random.h"
#include "bench/verify/cluster/target_cluster.h"

namespace ridgeway::verify {

enum class FaultKind : uint8_t {
  kNone,
  kKill,       // SIGKILL for one node, and a restart.
  kPause,      // SIGSTOP for one node.
  kPartition,  // One node is cut off from its peers, silently or with resets; or from everyone.
  kEmptyDisk,  // One node is killed, and restarts with an empty data directory.
  kKillAll,    // SIGKILL for every node at once, and a restart.
  // Overlapping kills and pauses of any number of nodes. In a private network, also partitions
  // between arbitrary sets, one-way ones included.
  kMixed,
};

// Indexed by FaultKind.
inline constexpr std::array<std::string_view, 7> kFaultNames = {
    "none", "kill", "pause", "partition", "empty_disk", "kill_all", "mixed"};

// Injects one fault, keeps it for some seconds, undoes it, and waits until the cluster is healthy.
// kPartition requires a private network.
Status RunFault(FaultKind kind, TargetCluster& cluster, bench::Random& random);

}  // namespace ridgeway::verify
