#pragma once

#include "node/cluster_map/map_copy.h"
#include "protocol/control.pb.h"

// The control requests that a node answers from its own copy of the map. See control.proto.
namespace ridgeway {

Result<pb::ControlReply> AnswerRouteQuery(const MapCopy& copy, const Principal& principal,
                                          const pb::RouteQuery& query);

Result<pb::ControlReply> LocatePath(const MapCopy& copy, const Principal& principal,
                                    const pb::LocateRequest& request);

pb::ControlReply ListRoutes(const MapCopy& copy, const pb::ListRoutesRequest& request);

// Copies the route table, one page in each task of the loop.
class RouteCollector {
 public:
  using Callback = absl::AnyInvocable<void(std::vector<pb::Route>)>;

  RouteCollector(EventLoop& loop, const MapCopy& copy) : loop_(loop), copy_(copy) {}

  // Appends those after `last_route` to `routes`, whose prefixes had `prefix_bytes`. After the
  // first 256 KiB, each prefix is the result of ShortenPath. Omits the routes beyond `max_bytes`.
  void Collect(uint64_t max_bytes, Callback done, std::vector<pb::Route> routes = {},
               const pb::Route& last_route = {}, size_t prefix_bytes = 0);

 private:
  EventLoop& loop_;
  const MapCopy& copy_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
