#include "shard/trash/trash_index.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <memory>

#include "namespace/subtree_reader.h"
#include "namespace/trash.h"

namespace ridgeway {
namespace {

// A page stores neighboring entries as differences, so an entry has no size of its own. These fit
// the measured sizes of pages with random object ids (journal/design/trash.md).
constexpr uint64_t kEntryBytes = 12;
constexpr uint64_t kDirectoryBytes = 40;
constexpr uint64_t kNameCompressionRatio = 2;
constexpr uint64_t kLocationBytes = 10;
constexpr uint64_t kPartitionBytes = 512;
// The directory /../trash-SHARD/NUMBER, and the tree's records in the index.
constexpr TrashUsage kItemUsage = {.entry_count = 1, .memory_bytes = 128};
// A garbage queue that has not shrunk for this long has no running collector.
constexpr Duration kCollectorTimeout = 3s;

TrashUsage MeasureEntries(const EntryTree& tree, const EntryRange& entries) {
  TrashUsage usage;
  SubtreeReader(tree, entries).ReadAll([&](const EntryKey& key, const StoredEntry& entry) {
    ++usage.entry_count;
    const uint64_t location_bytes = kLocationBytes * entry.attributes.locations.size();
    usage.location_bytes += location_bytes;
    usage.memory_bytes += (entry.attributes.is_directory() ? kDirectoryBytes : kEntryBytes) +
                          key.name.size() / kNameCompressionRatio + location_bytes +
                          entry.attributes.attribute_block.size();
  });
  return usage;
}

// Adds to `ids` the trees that count for a quota which `quotas` no longer has.
void AddTreesOfFormerQuotas(const TrashContents& contents, const QuotaDirectories& quotas,
                            std::set<TrashId>& ids) {
  if (contents.owners().empty() || contents.owners().rbegin()->first.quota == 0) return;
  absl::flat_hash_set<QuotaKey> keys = {0};
  for (const std::string& path : quotas.ListPaths())
    keys.insert(QuotaDirectories::ComputeKey(path));
  for (const auto& [owner, trees] : contents.owners()) {
    if (!keys.contains(owner.quota)) ids.insert(trees.ids.begin(), trees.ids.end());
  }
}

}  // namespace

uint64_t EstimateRemovalBytes(std::string_view path) {
  const uint64_t directory_count = std::ranges::count(path, '/') + 1;
  return kItemUsage.memory_bytes + directory_count * kDirectoryBytes + path.size();
}

uint64_t TrashIndex::GetDrainingBytes(PurgeHorizon horizon) const {
  const bool is_drained = is_queue_draining_ || horizon == PurgeHorizon::kAfterCollection;
  return is_drained ? queued_location_count_ * kLocationBytes : 0;
}

bool TrashIndex::HasLongGarbageDelay() const {
  const GarbageQueue& queue = name_space_.store().garbage_queue();
  return queue.is_enabled() &&
         std::chrono::seconds(queue.header().settings().delay_s()) > kMaxPromptDelay;
}

bool TrashIndex::KeepsLocations(PurgeHorizon horizon) const {
  return name_space_.store().garbage_queue().is_enabled() && !is_queue_draining_ &&
         horizon == PurgeHorizon::kPrompt;
}

void TrashIndex::ObserveGarbageQueue() {
  const GarbageQueue& queue = name_space_.store().garbage_queue();
  const uint64_t location_count = queue.header().location_count();
  const std::chrono::seconds delay(queue.header().settings().delay_s());
  if (location_count == 0 || location_count < queued_location_count_) {
    collector_deadline_ = loop_.Now() + delay + kCollectorTimeout;
  }
  queued_location_count_ = location_count;
  is_queue_draining_ =
      delay <= kMaxPromptDelay && !queue.is_suspended() && loop_.Now() < collector_deadline_;
}

struct TrashIndex::Measurement {
  // Runs on a background thread.
  void Run(const EntryTree& tree) {
    for (const auto& [id, owner, entries] : partitions) {
      contents.AddPart(id, owner, {.memory_bytes = kPartitionBytes});
      contents.AddPart(id, owner, MeasureEntries(tree, entries));
    }
    if (is_rebuild) {
      const std::string root_path = FormatTrashRootPath(shard);
      return tree.Scan(
          {GetTrashRootId(shard)}, kMaxNameHash, [&](const EntryKey& key, const StoredEntry& item) {
            MeasureItem(tree, ParseTrashPath(JoinPath(root_path, key.name)).value().id, item);
            return true;
          });
    }
    for (StoredEntry item; const TrashId id : changed_ids) {
      if (FindTrashItem(tree, hash_seed, id, item)) MeasureItem(tree, id, item);
    }
  }

  void MeasureItem(const EntryTree& tree, TrashId id, const StoredEntry& item) {
    const TrashOwner owner = FindTrashOwner(quotas, FindTrashedTreePath(tree, id, item));
    contents.AddPart(id, owner, kItemUsage);
    contents.AddPart(id, owner, MeasureEntries(tree, {item.children_key}));
  }

  ShardId shard = 0;
  uint64_t hash_seed = 0;
  bool is_rebuild = false;
  std::set<TrashId> changed_ids;
  QuotaDirectories quotas;
  std::vector<std::tuple<TrashId, TrashOwner, EntryRange>> partitions;
  TrashContents contents;
};

void TrashIndex::Refresh() {
  ObserveGarbageQueue();
  if (is_measuring_) return;
  std::set<TrashId> changed_ids = name_space_.TakeTrashChanges();
  AddTreesOfFormerQuotas(contents_, name_space_.quota_directories(), changed_ids);
  const bool is_rebuild = std::exchange(needs_rebuild_, false);
  if (changed_ids.empty() && !is_rebuild) return;
  if (!name_space_.HasTrash()) {
    contents_ = {};
    return;
  }

  const auto measurement = std::make_shared<Measurement>(
      Measurement{name_space_.shard(), name_space_.hash_seed(), is_rebuild, std::move(changed_ids),
                  name_space_.quota_directories()});
  for (const Partition* partition : name_space_.partitions().FindBelow(kTrashPath)) {
    const TrashId id = ParseTrashPath(partition->prefix).value().id;
    if (id.number == 0 || (!is_rebuild && !measurement->changed_ids.contains(id))) continue;
    measurement->partitions.emplace_back(id, FindTrashOwner(measurement->quotas, partition->prefix),
                                         EntryRange{partition->directory_key, partition->range});
  }
  is_measuring_ = true;
  loop_.RunInBackground(
      BackgroundExecutor::kScan,
      [measurement, tree = name_space_.tree()] { measurement->Run(tree); },
      guard_.Wrap([this, measurement] { ApplyMeasurement(*measurement); }));
}

void TrashIndex::ApplyMeasurement(Measurement& measurement) {
  is_measuring_ = false;
  if (measurement.is_rebuild) return std::swap(contents_, measurement.contents);
  for (const TrashId id : measurement.changed_ids) contents_.RemoveTree(id);
  for (const auto& [id, tree] : measurement.contents.trees()) {
    contents_.AddPart(id, tree.owner, tree.usage);
  }
}

}  // namespace ridgeway
