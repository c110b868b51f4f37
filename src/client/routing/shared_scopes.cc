#include "client/routing/shared_scopes.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/coding.h"
#include "routing/packed_routes.h"

namespace ridgeway {
namespace {

// Release 0.2.0, which decodes no hints, uses other names.
constexpr std::string_view kIndexName = "scopes-v6";
constexpr size_t kSlotCount = 64;

struct ScopeId {
  PrefixHash prefix_hash = 0;
  HashRange range;

  bool operator==(const ScopeId&) const = default;
};

// A ring of slots. After concurrent stores, a slot may hold another scope than the index says.
struct ScopeIndex {
  uint64_t hash_seed = 0;
  uint64_t added_count = 0;
  std::array<ScopeId, kSlotCount> slots{};
};

ScopeId GetScopeId(const pb::RouteScope& scope) {
  return {scope.prefix_hash(), {scope.first_hash(), scope.last_hash()}};
}

bool CoversPath(const ScopeId& scope, uint64_t hash_seed, const PathPrefixes& prefixes) {
  return std::ranges::any_of(prefixes, [&](const PathPrefix& prefix) {
    return prefix.hash == scope.prefix_hash &&
           scope.range.Contains(prefix.HashNextName(hash_seed, scope.range.first));
  });
}

std::string GetSlotName(size_t slot) { return fmt::format("scope-v6-{}", slot); }

// Returns an empty string unless there is a recent record.
std::string LoadRecentValue(HostCache& cache, std::string_view name) {
  std::optional<HostCache::Record> record = cache.Load(name);
  return record && record->age < kMaxSharedScopeAge ? std::move(record->value) : std::string();
}

ScopeIndex LoadIndex(HostCache& cache) {
  return ByteReader(LoadRecentValue(cache, kIndexName)).ReadFixed<ScopeIndex>();
}

size_t GetUsedSlotCount(const ScopeIndex& index) { return std::min(index.added_count, kSlotCount); }

}  // namespace

std::optional<pb::RouteUpdate> LoadSharedScope(HostCache& cache, std::string_view directory) {
  const ScopeIndex index = LoadIndex(cache);
  const PathPrefixes prefixes = SplitPrefixes(directory);
  for (size_t slot = GetUsedSlotCount(index); slot-- > 0;) {
    if (!CoversPath(index.slots[slot], index.hash_seed, prefixes)) continue;
    pb::RouteUpdate update;
    if (update.ParseFromString(LoadRecentValue(cache, GetSlotName(slot))) && update.has_scope() &&
        CoversPath(GetScopeId(update.scope()), update.hash_seed(), prefixes)) {
      // The hash of the name is unknown here.
      if (update.scope().is_range_limited() && update.scope().prefix_hash() == prefixes.back().hash)
        continue;
      return update;
    }
  }
  return std::nullopt;
}

void StoreSharedScope(const pb::RouteUpdate& update, HostCache& cache) {
  if (update.scope().omits_descendants()) return;
  ScopeIndex index = LoadIndex(cache);
  if (index.hash_seed != update.hash_seed()) index = {.hash_seed = update.hash_seed()};
  const ScopeId id = GetScopeId(update.scope());
  size_t slot = std::ranges::find(index.slots, id) - index.slots.begin();
  if (slot >= GetUsedSlotCount(index)) slot = index.added_count++ % kSlotCount;
  index.slots[slot] = id;
  std::string encoded_index;
  AppendFixed(index, encoded_index);
  cache.Store(kIndexName, encoded_index);
  cache.Store(GetSlotName(slot), update.SerializeAsString());
}

void DiscardSharedScopes(HostCache& cache) { cache.Store(kIndexName, {}); }

}  // namespace ridgeway
