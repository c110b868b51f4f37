#pragma once

#include <cstdint>

#include "base/path.h"
#include "base/time.h"
#include "routing/cluster_view.h"
#include "shard/state/apply_command.h"

// The cuts of `du`, `find` and `export`, which need no admin role. See pb::BeginScanRequest.
namespace ridgeway {

inline constexpr uint32_t kScanCutFeatureVersion = 6;
inline constexpr uint32_t kScanTokenFeatureVersion = 7;

// Each holds the writes to its subtree for a few commits, so a coordinator spaces them.
inline constexpr Duration kScanCutInterval = 50ms;

// Of the cuts on one replica, and of those that wait for one coordinator.
inline constexpr size_t kMaxScanCutCount = 48;

// A credential takes at most two thirds of the slots that the others leave: 32 if it is alone.
constexpr bool HasScanSlot(size_t owner_count, size_t total_count) {
  return total_count < kMaxScanCutCount && owner_count < 2 * (kMaxScanCutCount - total_count);
}

// Unlike the pin of the whole namespace, it finds its shards as the rename of a directory does.
inline bool IsSubtreePin(const pb::SubtreeIntent& intent) {
  return intent.action() == pb::SubtreeIntent::PIN && !IsRootPath(intent.prefix());
}

// The not_found error for a cut that a replica has refused or dropped.
Status MakeCutMemoryError(ShardId shard, uint64_t cut_id);

// Returns the shards at which the discovery for a scan of the directory `path` starts: the local
// one, and those that `cluster` names for other fragments.
RouteList ListScanRootHints(const Namespace& name_space, const ClusterView& cluster,
                            std::string_view path);

// Adds to DescribeSubtree the boundaries that the partition which contains `path` has below it.
// Returns false unless the shard has the first children of the directory `path`.
bool DescribeScanRoot(const Namespace& name_space, std::string_view path, pb::ShardReply& reply);

}  // namespace ridgeway
