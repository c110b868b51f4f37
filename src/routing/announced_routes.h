#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "protocol/frame.h"
#include "routing/fragment_list.h"
#include "runtime/principal.h"

namespace ridgeway {

// A route of the feed with this directory id is no route. It says that its shard is splitting the
// directory, so a write to the directory that is sent there now would only wait for a redirect.
// Its version is RouteAnnouncement.client_hold_ms.
inline constexpr EntryId kWriteHoldId = 0;

// The routes that shards have announced to this node, until its cluster map has them too. They have
// no position in the route feed, so every reply repeats them.
class AnnouncedRoutes {
 public:
  bool empty() const { return directories_.empty(); }

  // Adds to what the same shard has announced for the directory. All of that lasts until `expiry`.
  void Add(const pb::RouteAnnouncement& announcement, TimePoint expiry);

  // Removes what `route`, which the map has, makes redundant or obsolete.
  void RemoveSuperseded(const CompactRoute& route);

  // Returns the earliest remaining expiry.
  std::optional<TimePoint> RemoveExpired(TimePoint now);

  // Replaces `route`, which the map has for `key`, if an announced one is deeper or newer.
  void ImproveRoute(uint64_t hash_seed, const RouteKey& key, std::optional<pb::Route>& route) const;

  // Appends the packed routes that `principal` may read, while `output` stays within `max_bytes`.
  // Directories take turns if not all of them fit.
  void AppendRoutes(const Principal& principal, size_t max_bytes, std::string& output) const;

 private:
  struct Directory {
    std::string path;
    PrefixHash prefix_hash = 0;
    ShardId source = 0;
    uint32_t client_hold_ms = 0;
    FragmentList fragments;
    TimePoint expiry;
  };

  void RemoveEmptyDirectories();

  std::vector<Directory> directories_;
  mutable size_t next_index_ = 0;
};

}  // namespace ridgeway
