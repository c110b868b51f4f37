#pragma once

#include <spdlog/spdlog.h>

#include "mount/fuse/caller_state.h"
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
  Spawn(std::move(operation), [&context, done = std::move(done)](const T& result) {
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
    result.ok() ? (void)reply(request, *result) : ReplyWithStatus(request, result.status());
  });
}

// Answers a request with EINTR once its caller has a fatal signal. As on a local file system, other
// signals interrupt nothing. The kernel reports only the first signal, so the check is repeated.
class SignalWatch {
 public:
  explicit SignalWatch(fuse_req_t request) : request_(request), timer_(GetContext(request).loop) {
    const auto on_interrupt = [](fuse_req_t, void* watch) {
      static_cast<SignalWatch*>(watch)->StartTimer();
    };
    fuse_req_interrupt_func(request, on_interrupt, this);
  }

  bool has_replied() const { return has_replied_; }

 private:
  static constexpr Duration kCheckInterval = 100ms;

  void StartTimer() {
    timer_.Start(kCheckInterval, [this] {
      has_replied_ = HasFatalSignal(GetThread(request_));
      has_replied_ ? (void)fuse_reply_err(request_, EINTR) : StartTimer();
    });
  }

  fuse_req_t request_;
  Timer timer_;
  bool has_replied_ = false;
};

// As RunAndReply, for an operation on the node `id` whose effects `undo` can take back. If the
// caller is killed, the operation goes on without it. `reply` returns false if the kernel did not
// take the value.
template <typename T, typename Reply, typename Undo>
Detached RunKillably(fuse_req_t request, NodeId id, Async<Result<T>> operation, Reply reply,
                     Undo undo) {
  RequestContext& context = GetContext(request);
  ++context.pending_count;
  context.file_system.AddReference(id);
  const SignalWatch watch(request);
  const Result<T> result = co_await operation;
  if (result.ok()) {
    if (watch.has_replied() || !reply(request, *result)) undo(context, *result);
  } else if (!watch.has_replied()) {
    ReplyWithStatus(request, result.status());
  }
  context.file_system.Forget(id, 1);
  --context.pending_count;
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
