#include "shard/state/snapshot.h"

#include <fmt/format.h>

#include "base/name_hash.h"
#include "namespace/garbage_queue.h"
#include "shard/cut/audit.h"
#include "shard/state/shard_image.h"

namespace ridgeway {
namespace {

// The first byte of a block. A new encoding takes a new value. The kMetadata blocks come first, and
// their concatenation is one pb::ShardMetadata. Above feature version 5, a kFeatureVersion block
// precedes them. It makes an earlier release refuse the snapshot, where it would ignore new fields
// of the metadata.
enum class BlockKind : uint8_t {
  kMetadata = 1,
  kRetryRecords = 2,
  kEntries = 3,
  kFeatureVersion = 4
};

constexpr size_t kBlockBytes = 128 << 10;

class ShardSnapshotSource final : public raft::SnapshotSource {
 public:
  ShardSnapshotSource(const ShardState& state, const uint64_t* max_pinned_bytes)
      : image_(state),
        live_tree_(state.name_space.tree()),
        max_pinned_bytes_(max_pinned_bytes),
        retry_writer_(image_.retries),
        tree_writer_(image_.tree) {
    *handover_metadata_.mutable_handovers() = state.handovers.SaveRecords();
    if (state.feature_version < kQuotaDirectoryFeatureVersion) return;
    state.garbage_attribution.SaveBlocks(handover_metadata_);
    for (std::string& path : state.name_space.quota_directories().ListPaths()) {
      handover_metadata_.add_quota_directories(std::move(path));
    }
  }

  bool ExceedsMemoryLimit() const override {
    return max_pinned_bytes_ != nullptr && live_tree_.GetPinnedBytes() > *max_pinned_bytes_;
  }

  bool ApproachesMemoryLimit() const override {
    return max_pinned_bytes_ != nullptr && live_tree_.GetPinnedBytes() > *max_pinned_bytes_ / 2;
  }

  // The blocks depend on the layout of the pages, which differs between replicas.
  uint64_t ComputeDigest() override { return ridgeway::ComputeDigest(image_); }

  Result<bool> ReadBlock(std::string& block) override {
    block.clear();
    if (std::exchange(is_first_block_, false) && image_.metadata.feature_version() != 0) {
      AppendFixed(BlockKind::kFeatureVersion, block);
      AppendVarint(image_.metadata.feature_version(), block);
      return true;
    }
    if (metadata_offset_ == 0) {
      encoded_metadata_ = MessageWithPartitions(
          image_.metadata.SerializeAsString() + handover_metadata_.SerializeAsString(),
          pb::ShardMetadata::kSpaceFieldNumber, image_.partitions);
    }
    if (metadata_offset_ == 0 && (encoded_metadata_.GetSizeBytes() > INT32_MAX ||
                                  image_.metadata.ByteSizeLong() > INT32_MAX)) {
      return Status(
          ErrorCode::kNoSpace,
          fmt::format("the partitions and transactions of shard {} exceed the limit of 2 GiB",
                      image_.shard));
    }
    if (metadata_offset_ < encoded_metadata_.GetSizeBytes()) {
      AppendFixed(BlockKind::kMetadata, block);
      encoded_metadata_.AppendRange(metadata_offset_, kBlockBytes, block);
      metadata_offset_ += kBlockBytes;
      return true;
    }
    AppendFixed(BlockKind::kRetryRecords, block);
    if (retry_writer_.AppendBlock(kBlockBytes, block)) return true;
    block.clear();
    AppendFixed(BlockKind::kEntries, block);
    return tree_writer_.AppendBlock(kBlockBytes, block);
  }

 private:
  const ShardImage image_;
  pb::ShardMetadata handover_metadata_;  // The parser merges it with that of `image_`.
  const EntryTree& live_tree_;
  const uint64_t* const max_pinned_bytes_;
  RetryTableWriter retry_writer_;
  EntryTreeWriter tree_writer_;
  MessageWithPartitions encoded_metadata_;
  size_t metadata_offset_ = 0;
  bool is_first_block_ = true;
};

// Each cluster draws its own `hash_seed`, so the keys identify the cluster of a snapshot in every
// format. Tests several entries, so that one damaged key does not decide.
bool HasKeysOfOtherCluster(const EntryTree& tree, uint64_t hash_seed) {
  constexpr int kSampleCount = 16;
  int mismatch_count = 0;
  bool has_match = false;
  // Each scan ends at a record of the garbage queue, and the next one skips that directory key.
  for (std::optional<DirectoryKey> next = 0; next;) {
    const EntryKey first{*std::exchange(next, std::nullopt)};
    const auto test_entry = [&](const EntryKey& key, const StoredEntry&) {
      if (GarbageQueue::IsRecordKey(key)) {
        next = key.directory + 1;
        return false;
      }
      has_match = key.hash == HashName(hash_seed, key.name);
      return !has_match && ++mismatch_count < kSampleCount;
    };
    tree.ScanAll(test_entry, first);
  }
  return !has_match && mismatch_count > 0;
}

class ShardSnapshotLoader final : public raft::SnapshotLoader {
 public:
  ShardSnapshotLoader(ShardState& state, std::function<void()> on_installed)
      : state_(state), shard_(state.shard()), on_installed_(std::move(on_installed)) {}

  Status AddBlock(std::string_view block) override {
    ByteReader reader(block);
    const auto kind = reader.ReadFixed<BlockKind>();
    if (kind > BlockKind::kFeatureVersion) {
      return Status(ErrorCode::kVersionMismatch,
                    fmt::format("the snapshot of shard {} has block kind {} of a later release",
                                shard_, static_cast<int>(kind)));
    }
    switch (kind) {
      case BlockKind::kFeatureVersion:
        if (const uint64_t version = reader.ReadVarint(); version > kFeatureVersion) {
          return Status(
              ErrorCode::kVersionMismatch,
              fmt::format("the snapshot of shard {} has feature version {} of a later release",
                          shard_, version));
        }
        if (reader.ok()) return {};
        break;
      case BlockKind::kMetadata:
        encoded_metadata_.append(reader.remaining());
        return {};
      case BlockKind::kRetryRecords:
        if (!encoded_metadata_.empty() &&
            !metadata_.ParseFromString(std::exchange(encoded_metadata_, {}))) {
          break;
        }
        if (retries_.LoadBlock(reader.remaining())) return {};
        break;
      case BlockKind::kEntries:
        return tree_loader_.AddBlock(reader.remaining());
    }
    return Status(ErrorCode::kCorruption, "a block of the shard snapshot is malformed");
  }

  Status Install() override {
    if (!metadata_.has_space()) {
      return Status(ErrorCode::kCorruption, "the shard snapshot has no metadata block");
    }
    const EntryTree tree = tree_loader_.Finish();
    if (HasKeysOfOtherCluster(tree, state_.name_space.hash_seed())) {
      return Status(ErrorCode::kCorruption, "the shard snapshot has the keys of another cluster");
    }
    ReplaceState(metadata_, tree, std::move(retries_));
    return {};
  }

  // Unlike the initial state of the first shard, this one owns no partition. So a read that was
  // confirmed earlier and is still queued gets a redirect, and never not_found.
  void DropLiveState() override {
    dropped_heap_ = state_.name_space.tree().WatchHeap();
    ReplaceState({}, {}, {});
  }

  bool IsFreeingState() const override { return !dropped_heap_.expired(); }

 private:
  void ReplaceState(const pb::ShardMetadata& metadata, const EntryTree& tree, RetryTable retries) {
    state_.name_space =
        Namespace(state_.shard(), state_.name_space.hash_seed(), metadata.space(), tree);
    if (!metadata.has_space()) state_.name_space.ExtractPartition(state_.name_space.GetTrashRoot());
    state_.retries = std::move(retries);
    state_.intents = IntentTable();
    for (const pb::Intent& intent : metadata.intents()) state_.intents.Add(intent);
    state_.handovers.RestoreRecords(metadata.handovers());
    state_.garbage_attribution.RestoreBlocks(metadata);
    for (const std::string& path : metadata.quota_directories()) {
      state_.name_space.quota_directories().RecordQuota(path, path);
    }
    state_.transactions.clear();
    for (const pb::Transaction& record : metadata.transactions()) {
      state_.transactions[record.id().number()] = record;
    }
    state_.fences = FenceTable();
    for (const pb::Fence& fence : metadata.fences()) state_.fences.Add(fence);
    state_.max_known_shard = metadata.max_known_shard();
    state_.last_intent_id = metadata.last_intent_id();
    state_.last_transaction_number = metadata.last_transaction_number();
    state_.recovery = metadata.recovery();
    state_.changes.RestoreState(metadata.change_feed());
    state_.counters = metadata.counters();
    state_.command_steps = metadata.command_steps();
    state_.quota_changes = metadata.quota_changes();
    state_.is_boundary_merging_enabled = metadata.is_boundary_merging_enabled();
    state_.feature_version = std::max<uint32_t>(metadata.feature_version(), kOldestFeatureVersion);
    // The metadata omits the initial state of the feed.
    if (state_.feature_version >= kFeedHistoryFeatureVersion) state_.changes.StartHistory();
    if (state_.feature_version >= kRecordsByWidthFeatureVersion) {
      state_.name_space.store().EnableRecordsByWidth();
    }
    on_installed_();
  }

  ShardState& state_;
  const ShardId shard_;  // AddBlock runs on another thread, so it must not read `state_`.
  std::function<void()> on_installed_;
  std::string encoded_metadata_;  // Parsed at the first block of the retry table.
  pb::ShardMetadata metadata_;
  RetryTable retries_;
  EntryTreeLoader tree_loader_;
  std::weak_ptr<const void> dropped_heap_;
};

}  // namespace

std::unique_ptr<raft::SnapshotSource> PinShardSnapshot(const ShardState& state,
                                                       const uint64_t* max_pinned_bytes) {
  return std::make_unique<ShardSnapshotSource>(state, max_pinned_bytes);
}

std::unique_ptr<raft::SnapshotLoader> CreateShardLoader(ShardState& state,
                                                        std::function<void()> on_installed) {
  return std::make_unique<ShardSnapshotLoader>(state, std::move(on_installed));
}

}  // namespace ridgeway
