#include "namespace/entry_store.h"

#include "base/check.h"
#include "base/coverage.h"
#include "base/injected_bug.h"

namespace ridgeway {
namespace {

using GarbageList = google::protobuf::RepeatedPtrField<pb::GarbageRange>;

std::vector<GarbageRange> DecodeGarbage(const GarbageList& messages) {
  std::vector<GarbageRange> garbage;
  for (const pb::GarbageRange& message : messages) {
    garbage.push_back({{message.directory_key(), {message.first_hash(), message.last_hash()}}});
  }
  return garbage;
}

void EncodeGarbage(const std::vector<GarbageRange>& garbage, GarbageList& messages) {
  for (const EntryRange& entries : garbage) {
    pb::GarbageRange& message = *messages.Add();
    message.set_directory_key(entries.directory);
    message.set_first_hash(entries.range.first);
    message.set_last_hash(entries.range.last);
  }
}

}  // namespace

EntryStore::EntryStore(const EntryTree& tree, const pb::NamespaceState& state)
    : tree_(tree),
      removed_garbage_(DecodeGarbage(state.removed_garbage())),
      migrated_garbage_(DecodeGarbage(state.migrated_garbage())),
      released_garbage_(DecodeGarbage(state.released_garbage())),
      garbage_queue_(state.garbage_queue()) {}

std::optional<DirectoryCache::Directory> EntryStore::CacheDirectory(
    const EntryLookup& lookup) const {
  const auto& [key, exists, entry] = lookup;
  if (!exists || !entry.attributes.is_directory() || entry.delegated) return std::nullopt;
  const DirectoryCache::Directory directory{entry.attributes.id, entry.children_key};
  directory_cache_.Insert(key, directory, tree_.entry_count());
  return directory;
}

bool EntryStore::IsEmpty(const EntryRange& entries) const {
  bool empty = true;
  tree_.Scan({entries.directory, entries.range.first}, entries.range.last,
             [&](const EntryKey&, const StoredEntry&) { return empty = false; });
  return empty;
}

void EntryStore::Put(const EntryKey& key, const StoredEntry& entry) {
  // A file never replaces a directory without an Erase in between.
  if (entry.attributes.is_directory()) directory_cache_.Invalidate(key);
  tree_.Put(key, entry);
}

void EntryStore::PutBatch(std::string_view batch) {
  RIDGEWAY_CHECK(
      tree_
          .PutBatch(batch, [this](const EntryKey& key,
                                  const StoredEntry&) { directory_cache_.Invalidate(key); })
          .ok());
}

void EntryStore::Erase(const EntryKey& key) {
  const std::optional<EntryType> type = tree_.Erase(key);
  RIDGEWAY_CHECK(type.has_value());
  if (type == EntryType::kDirectory) directory_cache_.Invalidate(key);
}

void EntryStore::AddGarbage(GarbageKind kind, const EntryRange& entries, EntryId owner) {
  if (IsEmpty(entries)) return;
  if (kind == GarbageKind::kReleased) return released_garbage_.push_back({entries, owner});
  (kind == GarbageKind::kMigrated ? migrated_garbage_ : removed_garbage_).push_back({entries});
}

void EntryStore::ReleaseLocations(std::span<const Location> old_locations,
                                  std::span<const Location> new_locations) {
  if (garbage_queue_.is_enabled()) QueueLocations(old_locations, new_locations);
}

void EntryStore::QueueLocations(std::span<const Location> old_locations,
                                std::span<const Location> new_locations) {
  if (new_locations.empty() || IsBugInjected("garbage_includes_kept_locations")) {
    return garbage_queue_.Push(old_locations, tree_);
  }
  garbage_queue_.Push(SubtractLocations(old_locations, new_locations), tree_);
}

size_t EntryStore::ReleaseChildren(const EntryRange& entries, size_t max_cost, size_t& cost) {
  RIDGEWAY_COVER("garbage.tree_released");
  std::vector<Location> released;
  size_t child_count = 0;
  tree_.Scan({entries.directory, entries.range.first}, entries.range.last,
             [&](const EntryKey&, const StoredEntry& entry) {
               const std::vector<Location>& locations = entry.attributes.locations;
               released.insert(released.end(), locations.begin(), locations.end());
               cost += locations.size();
               return cost + ++child_count < max_cost;
             });
  garbage_queue_.Push(released, tree_);
  return child_count;
}

void EntryStore::Reclaim(size_t max_entry_count,
                         absl::FunctionRef<void(EntryId, uint64_t)> on_queued) {
  std::vector<GarbageRange>& stack = HasMigratedGarbage()   ? migrated_garbage_
                                     : HasReleasedGarbage() ? released_garbage_
                                                            : removed_garbage_;
  constexpr size_t kDirectoryCost = 8;  // In entries: the descent to a directory's first page.
  size_t cost = 0;
  for (; cost < max_entry_count && !stack.empty(); cost += kDirectoryCost) {
    const size_t index = stack.size() - 1;
    const GarbageRange entries = stack[index];
    const uint64_t first_sequence = garbage_queue_.header().next_sequence();
    const size_t max_count = &stack == &released_garbage_
                                 ? ReleaseChildren(entries, max_entry_count, cost)
                                 : max_entry_count - cost;
    if (entries.owner != 0) on_queued(entries.owner, first_sequence);
    const auto [erased_count, is_finished] =
        tree_.EraseRange(entries.directory, entries.range, max_count,
                         [&](const EntryKey& key, const StoredEntry& entry) {
                           if (entry.delegated) return;
                           directory_cache_.Invalidate(key);
                           stack.push_back({{entry.children_key}, entries.owner});
                         });
    cost += erased_count;
    if (is_finished) stack.erase(stack.begin() + static_cast<ptrdiff_t>(index));
  }
}

bool EntryStore::CancelMigratedGarbage(const EntryRange& entries) {
  return std::erase_if(migrated_garbage_, [&](const EntryRange& scheduled) {
           return scheduled.directory == entries.directory && scheduled.range == entries.range;
         }) > 0;
}

void EntryStore::KeepLocationsOfReleasedGarbage() {
  for (const EntryRange& entries : released_garbage_) removed_garbage_.push_back({entries});
  released_garbage_.clear();
}

void EntryStore::SaveGarbage(pb::NamespaceState& state) const {
  EncodeGarbage(removed_garbage_, *state.mutable_removed_garbage());
  EncodeGarbage(migrated_garbage_, *state.mutable_migrated_garbage());
  EncodeGarbage(released_garbage_, *state.mutable_released_garbage());
  *state.mutable_garbage_queue() = garbage_queue_.SaveState();
}

}  // namespace ridgeway
