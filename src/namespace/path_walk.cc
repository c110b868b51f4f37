// The members of Namespace that resolve paths.

#include <boost/container/static_vector.hpp>

#include "base/path.h"
#include "namespace/namespace.h"

namespace ridgeway {
namespace {

template <typename Element>
using Batch = boost::container::static_vector<Element, EntryTree::kMaxBatchSize>;

// The walk from the prefix of a partition to one directory. It pauses at each cache miss, so that
// the misses of several walks overlap.
class Walk {
 public:
  // The result is `slot.parent`. `slot.key` and `slot.entry` hold the current component.
  Walk(const Namespace& name_space, Partition& start, std::string_view directory, EntrySlot& slot)
      : name_space_(name_space),
        slot_(slot),
        directory_(directory),
        remainder_(GetRelativePath(directory, start.prefix)) {
    slot.parent = {Resolution::Kind::kFound, ErrorCode::kOk, &start, start.directory_id,
                   start.directory_key};
    ParseComponents();
  }

  EntrySlot& slot() const { return slot_; }

  bool Matches(const Partition& start, std::string_view directory) const {
    return slot_.parent.partition == &start && directory_ == directory;
  }

  void PrefetchPrimaryBuckets() const {
    for (size_t index = 0; index < component_count_; ++index) {
      GetCache().PrefetchPrimary(components_[index].hash);
    }
  }

  // Enters the components that are in their primary buckets. Returns false if the walk has ended.
  bool AdvanceThroughPrimaryBuckets() {
    while (!remainder_.empty()) {
      if (component_index_ == component_count_) {
        ParseComponents();
        PrefetchPrimaryBuckets();
      }
      const auto [hash, size] = components_[component_index_++];
      slot_.key = {slot_.parent.directory_key, hash, {remainder_.data(), size}};
      RemoveComponent(size, remainder_);
      if (!EnterDirectory(GetCache().FindPrimary(slot_.key))) {
        GetCache().PrefetchSecondary(slot_.key);
        return true;
      }
    }
    return false;
  }

  // Each of the next two returns true if it has entered the current component.
  bool EnterFromSecondaryBucket() { return EnterDirectory(GetCache().FindSecondary(slot_.key)); }

  // Requires that the slot was searched in the tree. If the result is false, the walk has ended.
  bool EnterFromTree() {
    if (const auto directory = name_space_.store().CacheDirectory(slot_)) {
      return EnterDirectory(&*directory);
    }
    Resolution& resolution = slot_.parent;
    if (slot_.is_delegated()) {
      // The start has the longest local prefix, so the delegated fragment is on another shard.
      resolution = {.partition = resolution.partition,
                    .boundary_path = {directory_.begin(), slot_.key.name.end()}};
    } else {
      resolution = {Resolution::Kind::kFailed,
                    slot_.exists ? ErrorCode::kNotDirectory : ErrorCode::kNotFound,
                    resolution.partition};
    }
    return false;
  }

 private:
  static constexpr size_t kMaxParsedCount = 12;

  struct Component {
    NameHash hash;
    uint32_t size;
  };

  static void RemoveComponent(size_t size, std::string_view& relative_path) {
    relative_path.remove_prefix(std::min(size + 1, relative_path.size()));
  }

  const DirectoryCache& GetCache() const { return name_space_.store().directory_cache(); }

  // Hashes the next components of `remainder_`.
  void ParseComponents() {
    size_t count = 0;
    for (std::string_view rest = remainder_; !rest.empty() && count < kMaxParsedCount; ++count) {
      const std::string_view name = GetFirstComponent(rest);
      const NameHash hash = HashName(name_space_.hash_seed(), name);
      components_[count] = {hash, static_cast<uint32_t>(name.size())};
      RemoveComponent(name.size(), rest);
    }
    component_index_ = 0;
    component_count_ = count;
  }

  bool EnterDirectory(const DirectoryCache::Directory* directory) {
    if (directory == nullptr) return false;
    slot_.parent.directory_id = directory->id;
    slot_.parent.directory_key = directory->children_key;
    return true;
  }

  const Namespace& name_space_;
  EntrySlot& slot_;
  const std::string_view directory_;
  std::string_view remainder_;  // The components after the current one.
  size_t component_index_;
  size_t component_count_;
  std::array<Component, kMaxParsedCount> components_;
};

// Advances `walks` until each has ended or needs the tree, and keeps the latter.
void AdvanceThroughCache(Batch<Walk*>& walks) {
  Batch<Walk*> uncached;
  while (!walks.empty()) {
    Batch<Walk*> paused;
    for (Walk* walk : walks) {
      if (walk->AdvanceThroughPrimaryBuckets()) paused.push_back(walk);
    }
    walks.clear();
    for (Walk* walk : paused) (walk->EnterFromSecondaryBucket() ? walks : uncached).push_back(walk);
  }
  walks = uncached;
}

// Advances `walks` by one component, and removes those that fail.
void AdvanceThroughTree(const EntryTree& tree, Batch<Walk*>& walks) {
  Batch<EntryLookup*> components;
  for (const Walk* walk : walks) components.push_back(&walk->slot());
  tree.FindMany({components.data(), components.size()});
  size_t remaining_count = 0;
  for (Walk* walk : walks) {
    if (walk->EnterFromTree()) walks[remaining_count++] = walk;
  }
  walks.resize(remaining_count);
}

void RunWalks(const EntryTree& tree, std::span<Walk> walks) {
  Batch<Walk*> pending;
  for (Walk& walk : walks) {
    walk.PrefetchPrimaryBuckets();
    pending.push_back(&walk);
  }
  for (AdvanceThroughCache(pending); !pending.empty(); AdvanceThroughCache(pending)) {
    AdvanceThroughTree(tree, pending);
  }
}

}  // namespace

Resolution Namespace::Resolve(const RouteKey& key) const {
  Partition* start = partitions_.FindByKey(key);
  if (start == nullptr) return {};
  EntrySlot slot;
  Walk walk(*this, *start, key.directory, slot);
  RunWalks(tree(), {&walk, 1});
  return slot.parent;
}

void Namespace::ResolveParent(std::string_view path, EntrySlot& slot) const {
  const RouteKey key = GetEntryRouteKey(hash_seed_, path);
  slot.path = path;
  slot.parent = Resolve(key);
  slot.key = {slot.parent.directory_key, key.hash, GetBaseName(path)};
}

// A run of slots with one parent, as a bulk call sends them, needs one walk.
void Namespace::ResolveParents(std::span<EntrySlot* const> slots) const {
  Batch<Walk> walks;
  Batch<std::pair<const Walk*, EntryKey>> results;
  for (EntrySlot* slot : slots) {
    const std::string_view directory = GetParentPath(slot->path);
    if (walks.empty() || !walks.back().Matches(*slot->parent.partition, directory)) {
      walks.emplace_back(*this, *slot->parent.partition, directory, *slot);
    }
    const std::string_view name = GetRelativePath(slot->path, directory);
    results.emplace_back(&walks.back(), EntryKey{0, HashName(hash_seed_, name), name});
  }
  RunWalks(tree(), {walks.data(), walks.size()});
  for (size_t index = 0; index < slots.size(); ++index) {
    const auto& [walk, key] = results[index];
    EntrySlot& slot = *slots[index];
    slot.parent = walk->slot().parent;
    slot.parent.boundary_path = {slot.path.data(), slot.parent.boundary_path.size()};
    slot.key = {slot.parent.directory_key, key.hash, key.name};
  }
}

}  // namespace ridgeway
