#include "transfer/export_mtime.h"

#include "base/errors.h"

namespace ridgeway {

Result<std::optional<int64_t>> FetchIssueTimeNs(Session& session) {
  pb::ControlRequest request;
  request.mutable_route_query()->set_omit_scope(true);
  RIDGEWAY_ASSIGN_OR_RETURN(reply, session.SendRequest(request));
  const int64_t time_us = reply.routes().issue_time_us();
  return time_us == 0 ? std::optional<int64_t>() : time_us * 1000;
}

}  // namespace ridgeway
