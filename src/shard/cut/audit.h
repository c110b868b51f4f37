#pragma once

#include <string>
#include <vector>

#include "protocol/audit.pb.h"
#include "shard/state/shard_image.h"

namespace ridgeway {

// The part of ComputeDigest that covers the metadata and the retry table.
uint64_t ComputeMetadataDigest(const ShardImage& image);

// Walks all entries. The result is equal on all replicas at one log index.
uint64_t ComputeDigest(const ShardImage& image);

// Walks all entries. Finds orphans, directories that are reachable twice (cycles), wrong hashes,
// and delegated entries that disagree with their partition's boundaries. Without
// `lists_partitions`, add those with MessageWithPartitions.
pb::ShardAudit AuditShard(const ShardImage& image, bool lists_partitions = true);

// Takes one audit of every shard, at a moment when no transaction is partly resolved. Finds gaps
// and overlaps between fragments, partitions that no entry refers to or whose prefix is wrong, and
// fragments that hints and forwarding records do not lead to.
std::vector<std::string> AuditPartitions(const std::vector<pb::ShardAudit>& shards);

}  // namespace ridgeway
