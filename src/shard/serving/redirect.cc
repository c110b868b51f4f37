#include "shard/serving/redirect.h"

#include "base/coverage.h"

namespace ridgeway {
namespace {

// Above this size a redirect names only the fragment that the request needs.
constexpr size_t kMaxRedirectBytes = 12 << 10;
constexpr size_t kRouteOverheadBytes = 40;

void AddRoute(std::string_view prefix, EntryId directory_id, const Fragment& fragment,
              RouteList& routes) {
  pb::Route& route = *routes.Add();
  route.set_prefix(std::string(prefix));
  route.set_directory_id(directory_id);
  SetFragment(fragment, route);
}

}  // namespace

void AddRedirectRoutes(const Namespace& space, const RouteKey& key, const RouteHint& hint,
                       RouteList& routes) {
  if (const auto found = space.forwardings().find(hint.directory_id);
      found != space.forwardings().end()) {
    if (const Fragment* fragment = found->second.Find(hint.hash)) {
      RIDGEWAY_COVER("shard.forwarded");
      return AddRoute({}, hint.directory_id, *fragment, routes);
    }
  }
  const Resolution resolution = space.Resolve(key);
  if (resolution.owned() || resolution.partition == nullptr) return;
  const std::string_view prefix = resolution.boundary_path;
  const Boundary& boundary = resolution.partition->GetBoundary(prefix);
  const std::vector<Fragment>& fragments = boundary.hints.fragments();
  const bool all_fit =
      fragments.size() * (prefix.size() + kRouteOverheadBytes) <= kMaxRedirectBytes;
  const NameHash hash = GetFragmentHash(space.hash_seed(), key, prefix);
  for (const Fragment& fragment : fragments) {
    if (all_fit || fragment.range.Contains(hash)) {
      AddRoute(prefix, boundary.directory_id, fragment, routes);
    }
  }
}

}  // namespace ridgeway
