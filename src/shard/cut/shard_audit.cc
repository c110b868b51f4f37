#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <memory>

#include "base/check.h"
#include "base/path.h"
#include "namespace/effects.h"
#include "namespace/quota.h"
#include "namespace/subtree_reader.h"
#include "shard/cut/audit.h"

namespace ridgeway {
namespace {

constexpr int kMaxProblemCount = 20;
constexpr size_t kSliceDirectoryCount = 256;

uint64_t ExtendDigest(uint64_t digest, std::string_view bytes) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), digest);
}

// Returns the children keys that several directories have. Each pass over `tree` covers a range of
// keys, so that their list takes at most 2% of the tree's memory.
absl::flat_hash_set<DirectoryKey> FindSharedDirectoryKeys(const EntryTree& tree) {
  const size_t max_key_count =
      std::max<uint64_t>(tree.GetMemoryBytes() / 50, 256 << 10) / sizeof(DirectoryKey);
  absl::flat_hash_set<DirectoryKey> shared_keys;
  std::vector<DirectoryKey> keys;
  keys.reserve(max_key_count);
  const auto sort_keys = [&] {
    std::ranges::sort(keys);
    for (size_t index = 1; index < keys.size(); ++index) {
      if (keys[index] == keys[index - 1]) shared_keys.insert(keys[index]);
    }
  };
  for (DirectoryKey first_key = 0;; keys.clear()) {
    DirectoryKey last_key = UINT64_MAX;
    tree.ScanAll([&](const EntryKey&, const StoredEntry& entry) {
      const DirectoryKey key = entry.children_key;
      if (entry.attributes.is_directory() && first_key <= key && key <= last_key)
        keys.push_back(key);
      if (keys.size() == max_key_count) {
        sort_keys();
        keys.resize(max_key_count / 2);
        last_key = keys.back();
      }
      return true;
    });
    sort_keys();
    if (last_key == UINT64_MAX) return shared_keys;
    first_key = last_key + 1;
  }
}

class ShardAuditor {
 public:
  ShardAuditor(const ShardImage& image, pb::ShardAudit& audit) : image_(image), audit_(audit) {}

  void AuditPartition(size_t index) {
    const Partition partition =
        Partition::FromProto(image_.partitions.GetPartitionWithoutBoundaries(index));
    // The digests of the relative paths, with the directory ids.
    absl::flat_hash_set<std::pair<uint64_t, EntryId>> boundaries;
    image_.partitions.VisitBoundaries(index, [&](const pb::Boundary& boundary) {
      boundaries.emplace(ExtendDigest(0, boundary.relative_path()), boundary.directory_id());
    });
    size_t delegated_count = 0;
    path_.clear();
    usage_ = {};
    ScanChildren(partition, {partition.directory_key, partition.range});
    while (!pending_.empty()) {
      const Subdirectory directory = std::move(pending_.back());
      pending_.pop_back();
      if (directory.remaining_range) {
        path_.resize(directory.parent_path_bytes);
        ScanChildren(partition, {directory.children_key, *directory.remaining_range},
                     directory.name);
        continue;
      }
      SetPath(directory.parent_path_bytes, directory.name);
      if (shared_keys_.contains(directory.children_key) &&
          !directory_keys_.insert(directory.children_key).second) {
        Report(partition, path_, "is reachable twice");
      } else if (!directory.delegated) {
        ScanChildren(partition, {directory.children_key});
      } else if (boundaries.contains({ExtendDigest(0, path_), directory.id})) {
        ++delegated_count;
      } else {
        Report(partition, path_, "is delegated but has no boundary record");
      }
    }
    if (delegated_count != boundaries.size()) {
      Report(partition, "", "has a boundary record without a delegated entry");
    }
    if (partition.quota && partition.quota->is_exact() &&
        Usage::FromProto(partition.quota->usage()) != usage_) {
      Report(partition, "", "has a quota usage that differs from its entries");
    }
  }

  void CountUnreachable(const pb::GarbageRange& root) {
    SubtreeReader reader(image_.tree,
                         {root.directory_key(), {root.first_hash(), root.last_hash()}});
    while (!reader.done() && unreachable_count_ <= image_.tree.entry_count()) {
      reader.Read([&](const EntryKey&, const StoredEntry&) {
        return ++unreachable_count_ % kSliceDirectoryCount != 0;
      });
    }
  }

  void CheckEntryCount() {
    const pb::NamespaceState& space = image_.metadata.space();
    unreachable_count_ += space.garbage_queue().header().record_count() +
                          space.candidate_queue().header().record_count();
    const uint64_t reachable_count = audit_.entry_count() + audit_.trash_entry_count();
    if (reachable_count + unreachable_count_ == image_.tree.entry_count()) return;
    audit_.add_problems(
        fmt::format("shard {} stores {} entries, but {} are reachable and {} are staged or garbage",
                    image_.shard, image_.tree.entry_count(), reachable_count, unreachable_count_));
  }

 private:
  // Holds no path: a million siblings with paths of 4 KiB would take 4 GB.
  struct Subdirectory {
    size_t parent_path_bytes = 0;
    std::string name;
    EntryId id = 0;
    DirectoryKey children_key = 0;
    bool delegated = false;
    // If set, this is no subdirectory, but the children of `children_key` that follow `name`.
    std::optional<HashRange> remaining_range;
  };

  void SetPath(size_t parent_path_bytes, std::string_view name) {
    path_.resize(parent_path_bytes);
    path_.append(path_.empty() ? "" : "/").append(name);
  }

  // `children` are those of the directory `path_`. Scans one slice of those after `last_name`.
  void ScanChildren(const Partition& partition, const EntryRange& children,
                    std::string_view last_name = {}) {
    const size_t first_index = pending_.size();
    const auto visit = [&, path_bytes = path_.size()](const EntryKey& key,
                                                      const StoredEntry& entry) {
      if (IsTrashPath(partition.prefix)) {
        audit_.set_trash_entry_count(audit_.trash_entry_count() + 1);
      } else {
        audit_.set_entry_count(audit_.entry_count() + 1);
      }
      usage_ += Usage::FromEntry(entry.attributes);
      if (key.hash != HashName(image_.hash_seed, key.name)) {
        SetPath(path_bytes, key.name);
        Report(partition, path_, "is stored under the wrong hash");
      } else if (entry.attributes.is_directory()) {
        pending_.push_back({path_bytes, std::string(key.name), entry.attributes.id,
                            entry.children_key, entry.delegated});
      }
      if (pending_.size() < first_index + kSliceDirectoryCount) return true;
      pending_.insert(pending_.begin() + static_cast<ptrdiff_t>(first_index),
                      {.parent_path_bytes = path_bytes,
                       .name = std::string(key.name),
                       .children_key = key.directory,
                       .remaining_range = HashRange{key.hash, children.range.last}});
      return false;
    };
    image_.tree.Scan({children.directory, children.range.first, last_name}, children.range.last,
                     visit);
  }

  void Report(const Partition& partition, std::string_view path, std::string_view problem) {
    if (audit_.problems_size() >= kMaxProblemCount) return;
    audit_.add_problems(fmt::format("shard {}: {} {}", image_.shard,
                                    QuoteText(JoinPath(partition.prefix, path)), problem));
  }

  const ShardImage& image_;
  pb::ShardAudit& audit_;
  std::string path_;  // Relative to the partition. The walk is depth-first.
  Usage usage_;       // Of the partition.
  std::vector<Subdirectory> pending_;
  const absl::flat_hash_set<DirectoryKey> shared_keys_ = FindSharedDirectoryKeys(image_.tree);
  absl::flat_hash_set<DirectoryKey> directory_keys_;  // The visited ones among `shared_keys_`.
  uint64_t unreachable_count_ = 0;
};

void AddUndecidedDirectories(const pb::Intent& intent, pb::ShardAudit& audit) {
  if (intent.subtree().action() == pb::SubtreeIntent::PIN) return;
  for (const std::string* path : {&intent.source().path(), &intent.destination().path(),
                                  &intent.subtree().prefix(), &intent.subtree().new_prefix()}) {
    if (!path->empty()) audit.add_undecided_directories(std::string(GetParentPath(*path)));
  }
  if (intent.staged().has_prepared()) {
    audit.add_undecided_directories(intent.staged().prepared().route().prefix());
  }
}

}  // namespace

uint64_t ComputeMetadataDigest(const ShardImage& image) {
  constexpr size_t kRangeBytes = 128 << 10;
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> hasher(XXH3_createState(),
                                                                        XXH3_freeState);
  XXH3_64bits_reset(hasher.get());
  const MessageWithPartitions metadata = image.EncodeMetadata();
  std::string bytes;
  for (uint64_t offset = 0; offset < metadata.GetSizeBytes(); offset += kRangeBytes) {
    metadata.AppendRange(offset, kRangeBytes, bytes);
    XXH3_64bits_update(hasher.get(), bytes.data(), bytes.size());
    bytes.clear();
  }
  uint64_t digest = XXH3_64bits_digest(hasher.get());
  for (RetryTableWriter writer(image.retries);
       writer.AppendBlock(/*target_bytes=*/1 << 20, bytes);) {
    digest = ExtendDigest(digest, bytes);
    bytes.clear();
  }
  return digest;
}

uint64_t ComputeDigest(const ShardImage& image) {
  uint64_t digest = image.metadata_digest ? *image.metadata_digest : ComputeMetadataDigest(image);
  std::string bytes;
  image.tree.ScanAll([&](const EntryKey& key, const StoredEntry& entry) {
    AppendPutEffect(key, entry, bytes);
    digest = ExtendDigest(digest, bytes);
    bytes.clear();
    return true;
  });
  return digest;
}

pb::ShardAudit AuditShard(const ShardImage& image, bool lists_partitions) {
  const pb::NamespaceState& name_space = image.metadata.space();
  pb::ShardAudit audit;
  audit.set_shard(image.shard);
  audit.set_digest(ComputeDigest(image));
  if (lists_partitions) {
    std::string encoded;
    image.partitions.AppendEncoded(0, image.partitions.encoded_bytes(), encoded);
    RIDGEWAY_CHECK(audit.mutable_space()->ParseFromString(encoded));
  }
  *audit.mutable_space()->mutable_forwardings() = name_space.forwardings();

  ShardAuditor auditor(image, audit);
  for (size_t index = 0; index < image.partitions.partition_count(); ++index) {
    auditor.AuditPartition(index);
  }
  for (const pb::GarbageRange& root : name_space.removed_garbage()) auditor.CountUnreachable(root);
  for (const pb::GarbageRange& root : name_space.migrated_garbage()) auditor.CountUnreachable(root);
  for (const pb::GarbageRange& root : name_space.released_garbage()) auditor.CountUnreachable(root);
  for (const pb::Intent& intent : image.metadata.intents()) {
    *audit.add_intents() = intent.transaction();
    AddUndecidedDirectories(intent, audit);
    const pb::ImportIntent& staged = GetStaging(intent);
    if (staged.chunk_count() > 0) auditor.CountUnreachable(staged.root());
  }
  for (const pb::Transaction& record : image.metadata.transactions()) {
    *audit.add_transactions() = record.id();
  }
  auditor.CheckEntryCount();
  return audit;
}

}  // namespace ridgeway
