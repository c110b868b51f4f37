#pragma once

#include <cstdint>

#include "node/local_replicas.h"

namespace ridgeway {

// Gives a new replica, one of `share_count`, the minimum limits for its pinned pages, images,
// verifications and growth. It may apply a long log before the next measurement replaces them.
void SetMinimumMemoryLimits(ReplicaContext& context, uint64_t limit_bytes, int64_t share_count);

// These divide a node's free memory among its replicas. Call them after each measurement, with a
// `limit_bytes` above 0.

// Sets the limits of ReplicaContext for pinned pages and images, and drops the cuts above them.
// Pinned pages get no more than `unreserved_bytes`, which the snapshots that are being loaded
// leave.
void LimitPinnedPages(const LocalReplicas& replicas, uint64_t limit_bytes, uint64_t resident_bytes,
                      int64_t unreserved_bytes);

// Sets ReplicaContext::max_verification_bytes.
void LimitVerificationMemory(const LocalReplicas& replicas, uint64_t limit_bytes,
                             uint64_t resident_bytes);

// Sets ReplicaContext::state_allowance_bytes from MemoryAccount::state_headroom_bytes, and
// min_state_allowance_bytes from `committed_bytes`: the resident size, plus the snapshots that are
// being loaded or received.
void LimitStateGrowth(const LocalReplicas& replicas, const NodeOptions& options,
                      int64_t headroom_bytes, uint64_t committed_bytes);

// Fails with invalid_argument, and names a sufficient limit, if the node would exceed its memory
// limit to load snapshot files of `snapshot_bytes` in all.
Status CheckSnapshotsFitMemory(const NodeOptions& options, uint64_t snapshot_bytes);

// Refills ReplicaContext::route_allowance_bytes, up to the spare memory of the cluster's fullest
// node. This node's `spare_bytes` apply until the cluster map has that.
void LimitRouteGrowth(const LocalReplicas& replicas, uint64_t spare_bytes);

// At least 1. The controller's replica does not count.
int64_t CountMemoryShares(const LocalReplicas& replicas);

// The filters of verifications, the images of cuts, the pages that only copies of the trees refer
// to, and the free space that these leave behind until HeapCompactor has returned it.
uint64_t SumTransientBytes(const LocalReplicas& replicas);

}  // namespace ridgeway
