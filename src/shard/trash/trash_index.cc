#include "shard/trash/trash_index.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>

#include "namespace/subtree_reader.h"
#include "namespace/trash.h"

namespace ridgeway {
namespace {

// A page stores neighboring entries as differences, so an entry has no size of its own. These fit
// the measured sizes of pages with random object ids (journal/trash.md).
constexpr uint64_t kEntryBytes = 12;
constexpr uint64_t kDirectoryBytes = 40;
constexpr uint64_t kNameCompressionRatio = 2;
constexpr uint64_t kLocationBytes = 10;
constexpr uint64_t kPartitionBytes = 512;
// The directory /../trash-SHARD/NUMBER, and the tree's records in the index.
constexpr TrashUsage kItemUsage = {.entry_count = 1, .memory_bytes = 128};
// A garbage queue that has not shrunk for this long has no running collector.
constexpr Duration kCollectorTimeout = 3s;

// Returns `part` with `entries` added.
TrashTreePart MeasureEntries(const EntryTree& tree, const EntryRange& entries, TrashTreePart part) {
  TrashUsage& usage = part.usage;
  SubtreeReader(tree, entries).ReadAll([&](const EntryKey& key, const StoredEntry& entry) {
    ++usage.entry_count;
    const uint64_t location_bytes = kLocationBytes * entry.attributes.locations.size();
    usage.location_bytes += location_bytes;
    usage.memory_bytes += (entry.attributes.is_directory() ? kDirectoryBytes : kEntryBytes) +
                          key.name.size() / kNameCompressionRatio + location_bytes;
    if (entry.attributes.is_directory()) {
      part.creation_time_ns = std::min(part.creation_time_ns, entry.attributes.mtime_ns);
    }
  });
  return part;
}

NameHash HashCredential(uint64_t hash_seed, std::string_view trash_path) {
  // The slash keeps HashName from ignoring a suffix such as ".tmp".
  return HashName(
      hash_seed,
      fmt::format("{}/", ParseTrashPath(trash_path).value_or(TrashPath()).escaped_credential));
}

}  // namespace

TrashUsage& TrashUsage::operator+=(const TrashUsage& other) {
  entry_count += other.entry_count;
  memory_bytes += other.memory_bytes;
  location_bytes += other.location_bytes;
  return *this;
}

TrashUsage& TrashUsage::operator-=(const TrashUsage& other) {
  entry_count -= other.entry_count;
  memory_bytes -= other.memory_bytes;
  location_bytes -= other.location_bytes;
  return *this;
}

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

uint64_t TrashIndex::GetFreedBytes(const TrashUsage& usage, PurgeHorizon horizon) const {
  const bool keeps_locations = name_space_.store().garbage_queue().is_enabled() &&
                               !is_queue_draining_ && horizon == PurgeHorizon::kPrompt;
  return usage.memory_bytes - (keeps_locations ? usage.location_bytes : 0);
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
    for (const auto& [id, entries, part] : partitions) {
      contents.AddPart(id, MeasureEntries(tree, entries, part));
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
    TrashTreePart part{.usage = kItemUsage};
    tree.Scan({item.children_key}, kMaxNameHash, [&](const EntryKey& key, const StoredEntry&) {
      part.credential_hash = HashCredential(hash_seed, JoinPath(FormatTrashItemPath(id), key.name));
      return false;
    });
    contents.AddPart(id, MeasureEntries(tree, {item.children_key}, part));
  }

  ShardId shard = 0;
  uint64_t hash_seed = 0;
  bool is_rebuild = false;
  std::set<TrashId> changed_ids;
  std::vector<std::tuple<TrashId, EntryRange, TrashTreePart>> partitions;
  Contents contents;
};

void TrashIndex::Contents::AddPart(TrashId id, const TrashTreePart& part) {
  TrashTreePart& sum = trees.insert({id, {.credential_hash = part.credential_hash}}).first->second;
  sum.creation_time_ns = std::min(sum.creation_time_ns, part.creation_time_ns);
  CredentialTrash& credential = credentials[sum.credential_hash];
  credential.ids.insert(id);
  for (TrashUsage* usage : {&sum.usage, &credential.usage, &total}) *usage += part.usage;
}

void TrashIndex::Contents::RemoveTree(TrashId id) {
  const auto node = trees.extract(id);
  if (node.empty()) return;
  const TrashTreePart& part = node.mapped();
  total -= part.usage;
  CredentialTrash& credential = credentials.at(part.credential_hash);
  credential.usage -= part.usage;
  credential.ids.erase(id);
  if (credential.ids.empty()) credentials.erase(part.credential_hash);
}

void TrashIndex::Refresh() {
  ObserveGarbageQueue();
  if (is_measuring_) return;
  std::set<TrashId> changed_ids = name_space_.TakeTrashChanges();
  const bool is_rebuild = std::exchange(needs_rebuild_, false);
  if (changed_ids.empty() && !is_rebuild) return;
  if (!name_space_.HasTrash()) {
    contents_ = {};
    return;
  }

  const auto measurement = std::make_shared<Measurement>(Measurement{
      name_space_.shard(), name_space_.hash_seed(), is_rebuild, std::move(changed_ids)});
  for (const Partition* partition : name_space_.partitions().FindBelow(kTrashPath)) {
    const TrashId id = ParseTrashPath(partition->prefix).value().id;
    if (id.number == 0 || (!is_rebuild && !measurement->changed_ids.contains(id))) continue;
    measurement->partitions.push_back(
        {id,
         {partition->directory_key, partition->range},
         {.usage = {.memory_bytes = kPartitionBytes},
          .creation_time_ns = partition->mtime_ns,
          .credential_hash = HashCredential(name_space_.hash_seed(), partition->prefix)}});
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
  for (const auto& [id, part] : measurement.contents.trees) contents_.AddPart(id, part);
}

}  // namespace ridgeway
