#pragma once

#include <string>
#include <string_view>

#include "protocol/cluster_map.pb.h"
#include "runtime/client_port.h"

namespace ridgeway {

// Answers each request of `frame` that depends on a directory in `settings.disputes()` with an
// error, and returns the frame of the other requests. See controller/ownership_auditor.h.
std::string RefuseDisputedRequests(const pb::ClusterSettings& settings, ClientPort& port,
                                   const ClientOrigin& origin, std::string_view frame);

}  // namespace ridgeway
