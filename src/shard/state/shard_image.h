#pragma once

#include <optional>

#include "shard/state/partition_image.h"
#include "shard/state/shard_state.h"
#include "shard/state/tree_image.h"

namespace ridgeway {

// A copy of a shard's whole state, made in time that does not grow with its entries or its clients.
// It is made and destroyed on the event loop, and may be read on any one thread.
struct ShardImage : TreeImage {
  explicit ShardImage(const ShardState& state)
      : ShardImage(state, state.name_space.ListSavedPartitions()) {}
  ShardImage(const ShardImage&) = delete;
  ShardImage& operator=(const ShardImage&) = delete;

  // Returns the serialized pb::ShardMetadata with its partitions. It refers to this image.
  MessageWithPartitions EncodeMetadata() const;

  // Without the pages of `tree` and the buckets of `retries`, which it shares with the state.
  uint64_t GetMemoryBytes() const;

  PartitionImage partitions;
  pb::ShardMetadata metadata;  // Without the partitions.

  // Each bucket that a write changes is copied. So a lasting image replaces the table with the
  // result of ComputeMetadataDigest.
  RetryTable retries;
  std::optional<uint64_t> metadata_digest;

 private:
  ShardImage(const ShardState& state, const std::vector<const Partition*>& saved_partitions);
};

}  // namespace ridgeway
