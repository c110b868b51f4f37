#pragma once

#include <spdlog/spdlog.h>

#include "mount/fuse/operations.h"

// What the handlers of all FUSE requests share.
namespace ridgeway::mount {

inline RequestContext& GetContext(fuse_req_t request) {
  return *static_cast<RequestContext*>(fuse_req_userdata(request));
}

inline FileSystem& GetFileSystem(fuse_req_t request) { return GetContext(request).file_system; }

inline ThreadId GetThread(fuse_req_t request) { return fuse_req_ctx(request)->pid; }

inline void ReplyWithStatus(fuse_req_t request, const Status& status) {
  const int error_number = ToErrorNumber(status);
  if ((error_number == EIO || error_number == ETIMEDOUT) && !status.message().empty()) {
    spdlog::warn("{}", status.ToString());
  }
  fuse_reply_err(request, error_number);
}

template <typename T, typename Callback>
void Run(RequestContext& context, Async<T> operation, Callback done) {
  ++context.pending_count;
  Spawn(std::move(operation), [&context, done](const T& result) {
    done(result);
    --context.pending_count;
  });
}

inline void RunAndReply(fuse_req_t request, Async<Status> operation) {
  Run(GetContext(request), std::move(operation),
      [request](const Status& status) { ReplyWithStatus(request, status); });
}

// Calls `reply` with the request and the value, unless the operation fails.
template <typename T, typename Reply>
void RunAndReply(fuse_req_t request, Async<Result<T>> operation, Reply reply) {
  Run(GetContext(request), std::move(operation), [request, reply](const Result<T>& result) {
    result.ok() ? reply(request, *result) : ReplyWithStatus(request, result.status());
  });
}

inline fuse_entry_param ToEntryParameters(const NodeInfo& info) {
  return {.ino = info.id,
          .attr = info.attributes,
          .attr_timeout = ToSeconds(info.attribute_ttl),
          .entry_timeout = ToSeconds(info.name_ttl)};
}

inline NewEntry DescribeNewEntry(fuse_req_t request, mode_t mode, const char* link_target = "") {
  const fuse_ctx& caller = *fuse_req_ctx(request);
  return {mode, {caller.uid, caller.gid}, link_target};
}

}  // namespace ridgeway::mount
