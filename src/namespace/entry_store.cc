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

std::vector<Location> SelectCandidates(const CandidateQueue& candidates, const EntryTree& tree,
                                       uint64_t first, uint64_t end,
                                       absl::FunctionRef<bool(uint64_t)> is_selected) {
  std::vector<Location> selected;
  candidates.Scan(first, end, tree, [&](uint64_t sequence, std::span<const Location> locations) {
    for (const Location& location : locations) {
      if (is_selected(sequence++)) selected.push_back(location);
    }
    return true;
  });
  return selected;
}

}  // namespace

EntryStore::EntryStore(const EntryTree& tree, const pb::NamespaceState& state)
    : tree_(tree),
      removed_garbage_(DecodeGarbage(state.removed_garbage())),
      migrated_garbage_(DecodeGarbage(state.migrated_garbage())),
      released_garbage_(DecodeGarbage(state.released_garbage())),
      garbage_queue_(state.garbage_queue()),
      candidate_queue_(state.candidate_queue()) {}

std::optional<DirectoryCache::Directory> EntryStore::CacheDirectory(
    const EntryLookup& lookup) const {
  const StoredEntry& entry = lookup.entry;
  if (!lookup.exists || !entry.attributes.is_directory() || entry.delegated) return std::nullopt;
  const DirectoryCache::Directory directory{entry.attributes.id, entry.children_key};
  directory_cache_.Insert(lookup.key, directory, tree_.entry_count());
  return directory;
}

bool EntryStore::IsEmpty(const EntryRange& entries) const {
  bool empty = true;
  tree_.Scan({entries.directory, entries.range.first}, entries.range.last,
             [&](const EntryKey&, const StoredEntry&) { return empty = false; });
  return empty;
}

void EntryStore::Put(const EntryKey& key, const StoredEntry& entry, EntryPosition* position) {
  // A file never replaces a directory without an Erase in between.
  if (entry.attributes.is_directory()) directory_cache_.Invalidate(key);
  tree_.Put(key, entry, position);
}

void EntryStore::PutBatch(std::string_view batch) {
  RIDGEWAY_CHECK(
      tree_
          .PutBatch(batch, [this](const EntryKey& key,
                                  const StoredEntry&) { directory_cache_.Invalidate(key); })
          .ok());
}

void EntryStore::Erase(const EntryKey& key, EntryPosition* position) {
  const std::optional<EntryType> type = tree_.Erase(key, position);
  RIDGEWAY_CHECK(type.has_value());
  if (type == EntryType::kDirectory) directory_cache_.Invalidate(key);
}

void EntryStore::AddGarbage(GarbageKind kind, const EntryRange& entries, ReleaseOwner owner) {
  if (IsEmpty(entries)) return;
  if (kind == GarbageKind::kReleased) return released_garbage_.push_back({entries, owner});
  (kind == GarbageKind::kMigrated ? migrated_garbage_ : removed_garbage_).push_back({entries});
}

void EntryStore::ReleaseLocations(const Entry& file, std::span<const Location> kept) {
  if (garbage_queue_.is_enabled()) QueueLocations(file, kept);
}

void EntryStore::QueueLocations(const Entry& file, std::span<const Location> kept) {
  const auto push_locations = [&](std::span<const Location> locations) {
    file.is_shared() ? candidate_queue_.Push(locations, tree_)
                     : garbage_queue_.Push(locations, tree_);
  };
  if (kept.empty() || IsBugInjected("garbage_includes_kept_locations")) {
    return push_locations(file.locations);
  }
  push_locations(SubtractLocations(file.locations, kept));
}

size_t EntryStore::SweepCandidates(uint64_t first_sequence, uint64_t end_sequence,
                                   absl::FunctionRef<bool(uint64_t)> is_unreferenced) {
  const std::vector<Location> garbage =
      SelectCandidates(candidate_queue_, tree_, first_sequence, end_sequence, is_unreferenced);
  candidate_queue_.Remove(first_sequence, end_sequence, tree_);
  garbage_queue_.Push(garbage, tree_);
  return garbage.size();
}

size_t EntryStore::QueueCandidates(uint64_t first_sequence, uint64_t end_sequence,
                                   absl::FunctionRef<bool(uint64_t)> is_queued) {
  const std::vector<Location> garbage =
      SelectCandidates(candidate_queue_, tree_, first_sequence, end_sequence, is_queued);
  candidate_queue_.RemoveIf(first_sequence, end_sequence, is_queued, tree_);
  garbage_queue_.Push(garbage, tree_);
  return garbage.size();
}

size_t EntryStore::ReleaseChildren(const EntryRange& entries, size_t max_cost, size_t& cost) {
  RIDGEWAY_COVER("garbage.tree_released");
  std::vector<Location> released;
  std::vector<Location> candidates;
  size_t child_count = 0;
  tree_.Scan({entries.directory, entries.range.first}, entries.range.last,
             [&](const EntryKey&, const StoredEntry& entry) {
               const std::vector<Location>& locations = entry.attributes.locations;
               std::vector<Location>& target =
                   entry.attributes.is_shared() && !IsBugInjected("purge_frees_shared_locations")
                       ? candidates
                       : released;
               target.insert(target.end(), locations.begin(), locations.end());
               cost += locations.size();
               return cost + ++child_count < max_cost;
             });
  garbage_queue_.Push(released, tree_);
  candidate_queue_.Push(candidates, tree_);
  return child_count;
}

void EntryStore::Reclaim(size_t max_entry_count,
                         absl::FunctionRef<void(ReleaseOwner, uint64_t)> on_queued) {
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
    if (!entries.owner.empty()) on_queued(entries.owner, first_sequence);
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
  if (candidate_queue_.next_sequence() > 0) {
    *state.mutable_candidate_queue() = candidate_queue_.SaveState();
  }
}

}  // namespace ridgeway
