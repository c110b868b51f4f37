#pragma once

#include <cstdint>

#include "controller/cluster_map.h"
#include "protocol/node.pb.h"
#include "runtime/file_system.h"

// The node's own files in its data directory. All functions block.
namespace ridgeway {

struct BootstrapOptions {
  uint64_t cluster_id = 0;  // Random and not 0.
  uint64_t hash_seed = 0;   // Random.
  uint32_t replica_count = 3;
  uint32_t initial_node_count = 1;
};

// False for a data directory that counts as empty. See IsNodeFileName.
Result<bool> HasNodeFiles(FileSystem& file_system);

// Makes the data directory that of the first node of a new cluster. Fails with exists if it has
// the files of a node.
Status BootstrapCluster(FileSystem& file_system, const BootstrapOptions& options);

// Each Load repairs a damaged copy or fails, as ReadAtomicFile does.
Result<pb::NodeIdentity> LoadIdentity(FileSystem& file_system);
Status SaveIdentity(FileSystem& file_system, const pb::NodeIdentity& identity);
Result<ClusterMap> LoadClusterMap(FileSystem& file_system);
Status SaveClusterMap(FileSystem& file_system, const pb::MapDelta& snapshot);

// Returns the copy of `identity` that the log keeps. See SharedLogOptions::owner.
std::string EncodeLogOwner(const pb::NodeIdentity& identity);

// As LoadIdentity, but takes the log's copy if the others are lost. Fails with corruption if there
// is no log either, and with not_found if the log has no copy.
Result<pb::NodeIdentity> LoadOrRestoreIdentity(FileSystem& file_system);

// Prefixes the names of the identity, the log, the snapshots and the map with "discarded-N-", so
// that the node starts empty and an operator can still examine them. N is chosen so that no file is
// replaced. The identity goes first, so a crash never leaves it without its log, unless it
// is revoked, which the log's copy does not show. The map goes last, because it has the addresses
// through which the node joins again.
Status QuarantineNodeFiles(FileSystem& file_system);

}  // namespace ridgeway
