#pragma once

#include <functional>
#include <memory>

#include "raft/state_machine.h"
#include "shard/state/shard_state.h"

// A shard's snapshot holds its metadata, its retry table and its entries as one unit.
namespace ridgeway {

// The source compares its pinned pages with the current `*max_pinned_bytes`, unless that is null.
std::unique_ptr<raft::SnapshotSource> PinShardSnapshot(const ShardState& state,
                                                       const uint64_t* max_pinned_bytes = nullptr);

// The loader replaces the contents of `state`, and then calls `on_installed`.
std::unique_ptr<raft::SnapshotLoader> CreateShardLoader(ShardState& state,
                                                        std::function<void()> on_installed);

}  // namespace ridgeway
