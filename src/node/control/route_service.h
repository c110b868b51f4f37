#pragma once

#include "node/cluster_map/map_copy.h"
#include "protocol/control.pb.h"

// The control requests that a node answers from its own copy of the map. See control.proto.
namespace ridgeway {

Result<pb::ControlReply> AnswerRouteQuery(const MapCopy& copy, const Principal& principal,
                                          const pb::RouteQuery& query);

Result<pb::ControlReply> LocatePath(const MapCopy& copy, const Principal& principal,
                                    const pb::LocateRequest& request);

pb::ControlReply ListRoutes(const MapCopy& copy);

}  // namespace ridgeway
