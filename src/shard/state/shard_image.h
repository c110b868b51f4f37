#pragma once

#include "shard/state/shard_state.h"

namespace ridgeway {

// An immutable copy of a shard's state, made in time that does not grow with its entries or its
// clients. It is made and destroyed on the event loop, and may be read on any one thread.
struct ShardImage {
  explicit ShardImage(const ShardState& state)
      : shard(state.shard()),
        hash_seed(state.name_space.hash_seed()),
        retries(state.retries),
        tree(state.name_space.tree()) {
    *metadata.mutable_space() = state.name_space.SaveState();
    for (const auto& [id, intent] : state.intents.intents()) *metadata.add_intents() = intent;
    for (const auto& [number, record] : state.transactions) *metadata.add_transactions() = record;
    for (const auto& [end_time_us, fence] : state.fences.fences()) *metadata.add_fences() = fence;
    metadata.set_max_known_shard(state.max_known_shard);
    metadata.set_last_intent_id(state.last_intent_id);
    metadata.set_last_transaction_number(state.last_transaction_number);
    if (state.recovery.incarnation() > 0) *metadata.mutable_recovery() = state.recovery;
    *metadata.mutable_counters() = state.counters;
    *metadata.mutable_command_steps() = state.command_steps;
    *metadata.mutable_quota_changes() = state.quota_changes;
    metadata.set_is_boundary_merging_enabled(state.is_boundary_merging_enabled);
    if (!state.changes.is_initial()) *metadata.mutable_change_feed() = state.changes.SaveState();
    state.CopyFeatureVersionTo(metadata);
  }

  ShardId shard;
  uint64_t hash_seed;
  pb::ShardMetadata metadata;
  RetryTable retries;
  EntryTree tree;
};

}  // namespace ridgeway
