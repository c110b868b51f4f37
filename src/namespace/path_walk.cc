// The members of Namespace that resolve paths.

#include <boost/container/static_vector.hpp>

#include "base/path.h"
#include "namespace/namespace.h"

namespace ridgeway {
namespace {

template <typename Element>
using Batch = boost::container::static_vector<Element, EntryTree::kMaxBatchSize>;

Resolution StartResolution(Partition& start) {
  return {Resolution::Kind::kFound, ErrorCode::kOk, &start, start.directory_id,
          start.directory_key};
}

void EnterDirectory(const DirectoryCache::Directory& directory, Resolution& resolution) {
  resolution.directory_id = directory.id;
  resolution.directory_key = directory.children_key;
}

// Continues `resolution` with `component`, a name inside `path` that was searched in the tree.
// Returns false if the walk ends there.
bool EnterComponent(const EntryStore& store, std::string_view path, const EntryLookup& component,
                    Resolution& resolution) {
  if (const auto directory = store.CacheDirectory(component)) {
    EnterDirectory(*directory, resolution);
  } else if (component.exists && component.entry.delegated) {
    // The start has the longest local prefix, so the delegated fragment is on another shard.
    resolution = {.partition = resolution.partition,
                  .boundary_path = {path.begin(), component.key.name.end()}};
  } else {
    resolution = {Resolution::Kind::kFailed,
                  component.exists ? ErrorCode::kNotDirectory : ErrorCode::kNotFound,
                  resolution.partition};
  }
  return resolution.found();
}

// Walks several paths in rounds of one component each. The key of a slot is the component that it
// has reached, so it is the entry's own key once no other follows.
class BatchWalk {
 public:
  BatchWalk(const EntryStore& store, uint64_t hash_seed) : store_(store), hash_seed_(hash_seed) {}

  void Add(EntrySlot& slot, Partition& start) {
    slot.parent = StartResolution(start);
    if (Advance(slot, GetRelativePath(slot.path, start.prefix))) pending_.push_back(&slot);
  }

  void Run() {
    while (!pending_.empty()) {
      while (!pending_.empty()) AdvanceThroughCache();
      AdvanceThroughTree();
    }
  }

 private:
  // Moves to the first component of `remainder`. Returns true unless it is the last.
  bool Advance(EntrySlot& slot, std::string_view remainder) const {
    const std::string_view name = GetFirstComponent(remainder);
    slot.key = {slot.parent.directory_key, HashName(hash_seed_, name), name};
    if (name.size() == remainder.size()) return false;
    store_.directory_cache().Prefetch(slot.key);
    return true;
  }

  bool Advance(EntrySlot& slot) const {
    return Advance(slot, {slot.key.name.end() + 1, slot.path.end()});
  }

  void AdvanceThroughCache() {
    size_t remaining_count = 0;
    for (EntrySlot* slot : pending_) {
      if (const auto* directory = store_.directory_cache().Find(slot->key)) {
        EnterDirectory(*directory, slot->parent);
        if (Advance(*slot)) pending_[remaining_count++] = slot;
      } else {
        uncached_.push_back(slot);
      }
    }
    pending_.resize(remaining_count);
  }

  void AdvanceThroughTree() {
    if (uncached_.empty()) return;
    store_.tree().FindMany({uncached_.data(), uncached_.size()});
    for (EntryLookup* component : uncached_) {
      auto& slot = static_cast<EntrySlot&>(*component);
      if (EnterComponent(store_, slot.path, slot, slot.parent) && Advance(slot)) {
        pending_.push_back(&slot);
      }
    }
    uncached_.clear();
  }

  const EntryStore& store_;
  const uint64_t hash_seed_;
  Batch<EntrySlot*> pending_;
  Batch<EntryLookup*> uncached_;
};

}  // namespace

Resolution Namespace::Resolve(const RouteKey& key) const {
  Partition* start = partitions_.FindByKey(key);
  if (start == nullptr) return {};
  Resolution resolution = StartResolution(*start);
  EntryLookup component;
  for (std::string_view rest = GetRelativePath(key.directory, start->prefix); !rest.empty();) {
    const std::string_view name = GetFirstComponent(rest);
    component.key = {resolution.directory_key, HashName(hash_seed_, name), name};
    if (const auto* directory = store_.directory_cache().Find(component.key)) {
      EnterDirectory(*directory, resolution);
    } else {
      component.exists = tree().Find(component.key, component.entry);
      if (!EnterComponent(store_, key.directory, component, resolution)) break;
    }
    rest.remove_prefix(std::min(rest.size(), name.size() + 1));
  }
  return resolution;
}

void Namespace::ResolveParent(std::string_view path, EntrySlot& slot) const {
  const RouteKey key = GetEntryRouteKey(hash_seed_, path);
  slot.path = path;
  slot.parent = Resolve(key);
  slot.key = {slot.parent.directory_key, key.hash, GetBaseName(path)};
}

void Namespace::ResolveParents(std::span<EntrySlot* const> slots) const {
  BatchWalk walk(store_, hash_seed_);
  for (EntrySlot* slot : slots) walk.Add(*slot, *slot->parent.partition);
  walk.Run();
}

}  // namespace ridgeway
