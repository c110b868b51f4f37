#pragma once

#include "raft/group.h"
#include "shard/replica_context.h"
#include "shard/state/shard_state.h"

namespace ridgeway {

// What the components of one replica share. They read the state; only the log changes it.
struct ShardContext {
  const ReplicaContext& node;
  EventLoop& loop;
  raft::Group& group;
  const ShardState& state;
  ReplicaMetrics& metrics;

  // See PartitionSizer::EstimateBytes.
  std::function<uint64_t(const Partition&)> estimate_partition_bytes = [](const Partition&) {
    return 0;
  };

  // The entries of the shard that are in the trash, as last measured.
  std::function<uint64_t()> count_trash_entries = [] { return 0; };

  // See TrashIndex::GetPurgeableBytes.
  std::function<uint64_t()> get_purgeable_bytes = [] { return 0; };

  // Calls CommandRunner::RaiseFeatureVersion if the replica leads.
  std::function<void(uint32_t)> raise_feature_version = [](uint32_t) {};

  // See CutStore::DropAllScans.
  std::function<void()> drop_all_scans = [] {};
};

}  // namespace ridgeway
