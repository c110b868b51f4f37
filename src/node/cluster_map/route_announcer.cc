#include "node/cluster_map/route_announcer.h"

#include <algorithm>

namespace ridgeway {
namespace {

// Ends a hold whose shard has failed. A working shard ends it earlier.
constexpr Duration kHoldLifetime = 250ms;
// Applies if the map does not get the routes, as while the controller is down.
constexpr Duration kRouteLifetime = 3s;
// Nodes with different versions of the map may form a cycle.
constexpr uint32_t kMaxHopCount = 4;

}  // namespace

void RouteAnnouncer::Publish(pb::RouteAnnouncement announcement) {
  announcement.set_origin_node(messenger_.local_node());
  SendToChildren(kNoNode, announcement);
  HandleAnnouncement(std::move(announcement));
}

void RouteAnnouncer::SendToChildren(NodeId parent, const pb::RouteAnnouncement& announcement) {
  std::vector<NodeId> children = copy_.relay_tree().GetChildren(parent);
  std::erase(children, announcement.origin_node());
  if (children.empty() || announcement.hop_count() >= kMaxHopCount) return;
  pb::NodeMessage message;
  *message.mutable_route_announcement() = announcement;
  message.mutable_route_announcement()->set_hop_count(announcement.hop_count() + 1);
  messenger_.BroadcastNodeMessage(children, message);
}

void RouteAnnouncer::HandleAnnouncement(pb::RouteAnnouncement announcement) {
  SendToChildren(messenger_.local_node(), announcement);
  const auto is_in_map = [&](const pb::Route& fragment) {
    const auto known = copy_.route_table().FindRoute({announcement.path(), fragment.first_hash()});
    return known && known->directory_id() == fragment.directory_id() &&
           known->version() >= fragment.version();
  };
  auto& fragments = *announcement.mutable_fragments();
  fragments.erase(std::remove_if(fragments.begin(), fragments.end(), is_in_map), fragments.end());
  copy_.announced_routes().Add(
      announcement,
      loop_.Now() + (announcement.client_hold_ms() > 0 ? kHoldLifetime : kRouteLifetime));
  RemoveExpired();
}

void RouteAnnouncer::RemoveExpired() {
  const TimePoint now = loop_.Now();
  if (const std::optional<TimePoint> expiry = copy_.announced_routes().RemoveExpired(now)) {
    expiry_timer_.Start(*expiry - now, [this] { RemoveExpired(); });
  }
}

}  // namespace ridgeway
