#include "shard/state/shard_image.h"

namespace ridgeway {

ShardImage::ShardImage(const ShardState& state,
                       const std::vector<const Partition*>& saved_partitions)
    : TreeImage(state.name_space, saved_partitions),
      partitions(*this, saved_partitions),
      retries(state.retries) {
  *metadata.mutable_space() = state.name_space.SaveStateWithoutPartitions();
  for (const auto& [id, intent] : state.intents.intents()) *metadata.add_intents() = intent;
  for (const auto& [number, record] : state.transactions) *metadata.add_transactions() = record;
  for (const auto& [end_time_us, fence] : state.fences.fences()) *metadata.add_fences() = fence;
  metadata.set_max_known_shard(state.max_known_shard);
  metadata.set_last_intent_id(state.last_intent_id);
  metadata.set_last_transaction_number(state.last_transaction_number);
  if (state.WasRecovered()) *metadata.mutable_recovery() = state.recovery;
  *metadata.mutable_counters() = state.counters;
  *metadata.mutable_command_steps() = state.command_steps;
  *metadata.mutable_quota_changes() = state.quota_changes;
  metadata.set_is_boundary_merging_enabled(state.is_boundary_merging_enabled);
  if (!state.changes.is_initial()) *metadata.mutable_change_feed() = state.changes.SaveState();
  state.CopyFeatureVersionTo(metadata);
}

MessageWithPartitions ShardImage::EncodeMetadata() const {
  return {metadata.SerializeAsString(), pb::ShardMetadata::kSpaceFieldNumber, partitions};
}

uint64_t ShardImage::GetMemoryBytes() const {
  return GetRootBytes() + partitions.GetMemoryBytes() + metadata.SpaceUsedLong();
}

}  // namespace ridgeway
