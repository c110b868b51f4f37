#pragma once

#include <functional>
#include <memory>

#include "raft/state_machine.h"
#include "shard/state/shard_state.h"

// A shard's snapshot holds its metadata, its retry table and its entries as one unit.
namespace ridgeway {

std::unique_ptr<raft::SnapshotSource> PinShardSnapshot(const ShardState& state);

// The loader replaces the contents of `state`, and then calls `on_installed`.
std::unique_ptr<raft::SnapshotLoader> CreateShardLoader(ShardState& state,
                                                        std::function<void()> on_installed);

}  // namespace ridgeway
