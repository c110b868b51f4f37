#include "routing/announced_routes.h"

#include <algorithm>

#include "base/path.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxDirectoryCount = 64;
constexpr size_t kMaxFragmentCount = 40;  // For each directory. They fit one reply.

}  // namespace

void AnnouncedRoutes::Add(const pb::RouteAnnouncement& announcement, TimePoint expiry) {
  if (!IsCanonicalPath(announcement.path())) return;
  auto directory = std::ranges::find_if(directories_, [&](const Directory& known) {
    return known.source == announcement.source() && known.path == announcement.path();
  });
  if (directory == directories_.end()) {
    if (directories_.size() == kMaxDirectoryCount) directories_.erase(directories_.begin());
    directory = directories_.insert(
        directories_.end(),
        {announcement.path(), HashPrefix(announcement.path()), announcement.source()});
  }
  directory->client_hold_ms = announcement.client_hold_ms();
  directory->expiry = expiry;
  for (const pb::Route& fragment : announcement.fragments()) {
    const CompactRoute route = ToCompactRoute(fragment);
    if (!IsValidRoute(route) || directory->fragments.items().size() >= kMaxFragmentCount) continue;
    directory->fragments.Insert(
        route, [&](const CompactRoute& known) { return known.version < route.version; });
  }
  RemoveEmptyDirectories();
}

void AnnouncedRoutes::RemoveSuperseded(const CompactRoute& route) {
  for (Directory& directory : directories_) {
    directory.fragments.Remove(route.range, [&](const CompactRoute& known) {
      return known.directory_id == route.directory_id && known.version <= route.version;
    });
  }
  RemoveEmptyDirectories();
}

void AnnouncedRoutes::RemoveEmptyDirectories() {
  std::erase_if(directories_, [](const Directory& directory) {
    return directory.client_hold_ms == 0 && directory.fragments.items().empty();
  });
}

std::optional<TimePoint> AnnouncedRoutes::RemoveExpired(TimePoint now) {
  std::erase_if(directories_,
                [now](const Directory& directory) { return directory.expiry <= now; });
  if (directories_.empty()) return std::nullopt;
  return std::ranges::min_element(directories_, {}, &Directory::expiry)->expiry;
}

void AnnouncedRoutes::ImproveRoute(uint64_t hash_seed, const RouteKey& key,
                                   std::optional<pb::Route>& route) const {
  for (const Directory& directory : directories_) {
    if (!HasPathPrefix(key.directory, directory.path)) continue;
    const CompactRoute* fragment =
        directory.fragments.Find(GetFragmentHash(hash_seed, key, directory.path));
    if (fragment == nullptr || (route && std::pair(route->prefix().size(), route->version()) >=
                                             std::pair(directory.path.size(), fragment->version))) {
      continue;
    }
    route = ToRoute(directory.path, *fragment);
  }
}

void AnnouncedRoutes::AppendRoutes(const Principal& principal, size_t max_bytes,
                                   std::string& output) const {
  const size_t first_index = next_index_++;
  for (size_t offset = 0; offset < directories_.size(); ++offset) {
    const Directory& directory = directories_[(first_index + offset) % directories_.size()];
    if (!principal.Permits(directory.path, Access::kRead)) continue;
    const size_t previous_bytes = output.size();
    if (directory.client_hold_ms > 0) {
      const CompactRoute hold{.directory_id = kWriteHoldId,
                              .version = directory.client_hold_ms,
                              .shard = directory.source};
      AppendPackedRoutes(directory.prefix_hash, {&hold, 1}, output);
    }
    if (!directory.fragments.items().empty()) {
      AppendPackedRoutes(directory.prefix_hash, directory.fragments.items(), output);
    }
    if (output.size() > max_bytes) return output.resize(previous_bytes);
  }
}

}  // namespace ridgeway
