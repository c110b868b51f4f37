#include "shard/state/redirect.h"

#include "base/coverage.h"
#include "routing/packed_routes.h"

namespace ridgeway {
namespace {

// Above this limit a redirect names only the fragment that the request needs.
constexpr size_t kMaxPackedFragmentCount = 512;

struct NextHop {
  void AddRoute(const Fragment& fragment, RouteList& routes) const {
    pb::Route& route = *routes.Add();
    route.set_prefix(prefix.data(), prefix.size());
    route.set_directory_id(directory_id);
    SetFragment(fragment, route);
  }

  std::string_view prefix;  // Empty for a forwarding record.
  EntryId directory_id = 0;
  NameHash hash = 0;
  FragmentMap fragments;
};

NextHop FindNextHop(const Namespace& name_space, const RouteKey& key, const RouteHint& hint) {
  if (const auto found = name_space.forwardings().find(hint.directory_id);
      found != name_space.forwardings().end()) {
    if (found->second.Find(hint.hash) != nullptr) {
      RIDGEWAY_COVER("shard.forwarded");
      return {{}, hint.directory_id, hint.hash, found->second};
    }
  }
  const Resolution resolution = name_space.Resolve(key);
  if (const std::optional<TrashPath> trashed = ParseTrashPath(key.directory);
      trashed && resolution.partition == nullptr) {
    NextHop hop{trashed->root_path, GetTrashRootId(trashed->id.shard)};
    hop.fragments.Assign({{}, trashed->id.shard, kTrashRootVersion});
    return hop;
  }
  if (resolution.owned() || resolution.partition == nullptr) return {};
  const std::string_view prefix = resolution.boundary_path;
  const Boundary& boundary = resolution.partition->GetBoundary(prefix);
  NextHop hop{prefix, boundary.directory_id, GetFragmentHash(name_space.hash_seed(), key, prefix),
              boundary.hints};
  // The hints are updated in the background, and until then lead back to this shard.
  if (const auto found = name_space.forwardings().find(boundary.directory_id);
      found != name_space.forwardings().end()) {
    for (const Fragment& fragment : found->second.fragments()) hop.fragments.Assign(fragment);
  }
  return hop;
}

}  // namespace

void AddRedirectRoutes(const Namespace& name_space, const RouteKey& key, const RouteHint& hint,
                       RouteList& routes) {
  const NextHop hop = FindNextHop(name_space, key, hint);
  const std::span<const Fragment> fragments = hop.fragments.fragments();
  const bool all_fit = CanListAllFragments(fragments.size(), hop.prefix.size());
  for (const Fragment& fragment : fragments) {
    if (all_fit || fragment.range.Contains(hop.hash)) hop.AddRoute(fragment, routes);
  }
}

void AddPackedRedirect(const Namespace& name_space, const RouteKey& key, const RouteHint& hint,
                       pb::RouteUpdate& update) {
  const NextHop hop = FindNextHop(name_space, key, hint);
  const std::span<const Fragment> fragments = hop.fragments.fragments();
  if (const Fragment* owner = hop.fragments.Find(hop.hash))
    hop.AddRoute(*owner, *update.mutable_shard_routes());
  if (fragments.empty()) {
    // A fence refuses a write even if its partition has come back.
    const Resolution resolution = name_space.Resolve(key);
    if (resolution.owned())
      *update.add_shard_routes() = resolution.partition->GetRoute(name_space.shard());
  }
  if (fragments.size() < 2 || fragments.size() > kMaxPackedFragmentCount) return;
  std::vector<CompactRoute> routes;
  routes.reserve(fragments.size());
  for (const Fragment& fragment : fragments) {
    routes.push_back({hop.directory_id, fragment.version, fragment.range, fragment.shard});
  }
  AppendPackedRoutes(HashPrefix(hop.prefix), routes, *update.mutable_packed_fragments());
}

}  // namespace ridgeway
