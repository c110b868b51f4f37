#include "transfer/export_mtime.h"

#include "base/errors.h"
#include "base/name_hash.h"

namespace ridgeway {

Result<ExportClock> FetchExportClock(Session& session) {
  pb::ControlRequest request;
  request.mutable_route_query()->set_omit_scope(true);
  RIDGEWAY_ASSIGN_OR_RETURN(reply, session.SendRequest(request));
  const int64_t time_us = reply.routes().issue_time_us();
  ExportClock clock;
  if (time_us != 0) clock.issue_time_ns = time_us * 1000;
  // Each cluster has a random seed, which a restore does not copy. Its id needs a costlier request.
  clock.remainder_ns = HashName(reply.routes().hash_seed(), "export") % ExportClock::kModulusNs | 1;
  return clock;
}

}  // namespace ridgeway
