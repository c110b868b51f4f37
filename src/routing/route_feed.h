#pragma once

#include <cstdint>
#include <deque>
#include <string>

#include "routing/announced_routes.h"
#include "routing/packed_routes.h"
#include "runtime/principal.h"

namespace ridgeway {

// A route of the feed with this directory id says that its shard no longer has the fragment under
// that prefix. The partition is gone, or its new owner has not reported it yet.
inline constexpr EntryId kWithdrawnRouteId = UINT64_MAX;

// The latest changes of a node's route table, which ride on ordinary replies. Without them, each
// client would pay a redirect for each moved partition, at the shard that shed it for being too
// busy. Every node numbers the changes alike, so a client's position is valid on all of them, and
// no node keeps state for a client. See journal/design/client-routing.md.
class RouteFeed {
 public:
  // Keeps a reply with changes within one datagram.
  static constexpr size_t kMaxRoutesPerReply = 24;
  static constexpr size_t kMaxRouteCount = 512;

  // Starts the changes of a version of the cluster map. Versions increase.
  void StartVersion(uint64_t map_version);

  // Records a route that the current version adds. It replaces an earlier change of that fragment.
  void AddRoute(const pb::Route& route);

  // Records a route that the current version removes. A later route of that fragment with the same
  // prefix replaces this change.
  void WithdrawRoute(const pb::Route& route);

  // The position of a client that has every change. Never 0.
  uint64_t GetEndPosition() const { return next_position_; }

  // True if there is a change at or after `position`. A position of 0 asks for none.
  bool HasChanges(uint64_t position) const {
    return position != 0 && (HasNumberedChanges(position) || !announced_routes_.empty());
  }

  // Appends, as packed routes, the oldest changes from `position` on that `principal` may read.
  // Returns the position after them. Changes that the feed has dropped are skipped.
  uint64_t AppendChanges(uint64_t position, const Principal& principal, std::string& output) const;

  // They count as changes at every position.
  AnnouncedRoutes& announced_routes() { return announced_routes_; }
  const AnnouncedRoutes& announced_routes() const { return announced_routes_; }

 private:
  struct Change {
    uint64_t position = 0;
    std::string prefix;
    PrefixHash prefix_hash = 0;
    CompactRoute route;
    bool is_withdrawn = false;
  };

  void AppendChange(Change change);

  bool HasNumberedChanges(uint64_t position) const {
    return !changes_.empty() && position <= changes_.back().position;
  }

  AnnouncedRoutes announced_routes_;
  std::deque<Change> changes_;  // By position.
  uint64_t next_position_ = 1;
  uint64_t version_end_position_ = 1;
};

}  // namespace ridgeway
