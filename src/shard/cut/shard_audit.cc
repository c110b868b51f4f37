#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>
#include <xxhash.h>

#include "base/path.h"
#include "namespace/effects.h"
#include "namespace/subtree_reader.h"
#include "shard/cut/audit.h"

namespace ridgeway {
namespace {

constexpr int kMaxProblemCount = 20;

uint64_t ExtendDigest(uint64_t digest, std::string_view bytes) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), digest);
}

uint64_t ComputeDigest(const ShardImage& image) {
  uint64_t digest = ExtendDigest(0, image.metadata.SerializeAsString());
  std::string bytes;
  for (size_t index = 0; index < RetryTable::kBucketCount; ++index) {
    image.retries.AppendBucket(index, bytes);
    digest = ExtendDigest(digest, bytes);
    bytes.clear();
  }
  image.tree.ScanAll([&](const EntryKey& key, const StoredEntry& entry) {
    AppendPutEffect(key, entry, bytes);
    digest = ExtendDigest(digest, bytes);
    bytes.clear();
    return true;
  });
  return digest;
}

class ShardAuditor {
 public:
  ShardAuditor(const ShardImage& image, pb::ShardAudit& audit) : image_(image), audit_(audit) {}

  void AuditPartition(const Partition& partition) {
    size_t delegated_count = 0;
    std::vector<std::pair<std::string, EntryRange>> stack = {
        {"", {partition.directory_key, partition.range}}};
    while (!stack.empty()) {
      const std::string directory = std::move(stack.back().first);
      const EntryRange entries = stack.back().second;
      stack.pop_back();
      const auto visit = [&](const EntryKey& key, const StoredEntry& entry) {
        audit_.set_entry_count(audit_.entry_count() + 1);
        const bool has_right_hash = key.hash == HashName(image_.hash_seed, key.name);
        if (has_right_hash && !entry.attributes.is_directory()) return true;
        std::string path = fmt::format("{}{}{}", directory, directory.empty() ? "" : "/", key.name);
        const auto boundary = partition.boundaries.find(path);
        if (!has_right_hash) {
          Report(partition, path, "is stored under the wrong hash");
        } else if (!directory_keys_.insert(entry.children_key).second) {
          Report(partition, path, "is reachable twice");
        } else if (!entry.delegated) {
          stack.emplace_back(std::move(path), EntryRange{entry.children_key});
        } else if (boundary != partition.boundaries.end() &&
                   boundary->second.directory_id == entry.attributes.id) {
          ++delegated_count;
        } else {
          Report(partition, path, "is delegated but has no boundary record");
        }
        return true;
      };
      image_.tree.Scan({entries.directory, entries.range.first}, entries.range.last, visit);
    }
    if (delegated_count != partition.boundaries.size()) {
      Report(partition, "", "has a boundary record without a delegated entry");
    }
  }

  void CountUnreachable(const pb::GarbageRange& root) {
    SubtreeReader(image_.tree, {root.directory_key(), {root.first_hash(), root.last_hash()}})
        .Read([&](const EntryKey&, const StoredEntry&) {
          return ++unreachable_count_ <= image_.tree.entry_count();
        });
  }

  void CheckEntryCount() {
    if (audit_.entry_count() + unreachable_count_ == image_.tree.entry_count()) return;
    audit_.add_problems(fmt::format(
        "shard {} stores {} entries, but {} are reachable and {} are staged or garbage",
        image_.shard, image_.tree.entry_count(), audit_.entry_count(), unreachable_count_));
  }

 private:
  void Report(const Partition& partition, std::string_view path, std::string_view problem) {
    if (audit_.problems_size() >= kMaxProblemCount) return;
    audit_.add_problems(fmt::format("shard {}: {} {}", image_.shard,
                                    QuoteText(JoinPath(partition.prefix, path)), problem));
  }

  const ShardImage& image_;
  pb::ShardAudit& audit_;
  absl::flat_hash_set<DirectoryKey> directory_keys_;
  uint64_t unreachable_count_ = 0;
};

}  // namespace

pb::ShardAudit AuditShard(const ShardImage& image) {
  const pb::NamespaceState& space = image.metadata.space();
  pb::ShardAudit audit;
  audit.set_shard(image.shard);
  audit.set_digest(ComputeDigest(image));
  *audit.mutable_space()->mutable_partitions() = space.partitions();
  *audit.mutable_space()->mutable_forwardings() = space.forwardings();

  ShardAuditor auditor(image, audit);
  for (const pb::Partition& partition : space.partitions()) {
    auditor.AuditPartition(Partition::FromProto(partition));
  }
  for (const pb::GarbageRange& root : space.removed_garbage()) auditor.CountUnreachable(root);
  for (const pb::GarbageRange& root : space.migrated_garbage()) auditor.CountUnreachable(root);
  for (const pb::Intent& intent : image.metadata.intents()) {
    *audit.add_intents() = intent.transaction();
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
