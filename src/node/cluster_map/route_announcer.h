#pragma once

#include "node/cluster_map/map_copy.h"
#include "node/rpc/peer_messenger.h"

namespace ridgeway {

// Passes the routes of a hot directory's split down the relay tree, from the shard that splits it.
// That takes one round trip; a report, the controller's commit and the map delta take about five.
// A lost announcement only leaves the routes to that path.
class RouteAnnouncer {
 public:
  RouteAnnouncer(EventLoop& loop, PeerMessenger& messenger, MapCopy& copy)
      : loop_(loop), messenger_(messenger), copy_(copy), expiry_timer_(loop) {}

  // For an announcement of a local replica.
  void Publish(pb::RouteAnnouncement announcement);

  void HandleAnnouncement(pb::RouteAnnouncement announcement);

 private:
  void SendToChildren(NodeId parent, const pb::RouteAnnouncement& announcement);
  void RemoveExpired();

  EventLoop& loop_;
  PeerMessenger& messenger_;
  MapCopy& copy_;
  Timer expiry_timer_;
};

}  // namespace ridgeway
