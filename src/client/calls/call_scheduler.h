#pragma once

#include <array>
#include <string>
#include <vector>

#include "client/calls/call.h"
#include "client/calls/call_timer.h"

namespace ridgeway {

class FrameSender;

// Allocates the calls of all clients of one loop, wakes them, and routes and sends them at the end
// of the iteration. It holds no protocol state.
//
// A client that sends a few requests a second finds none of its own memory in the CPU's caches.
// The scheduler's memory stays there, and it overlaps the cache misses of different calls. See
// journal/design/client-cache-misses.md.
class CallScheduler {
 public:
  explicit CallScheduler(EventLoop& loop);

  EventLoop& loop() { return loop_; }
  CallPool& pool() { return pool_; }
  CallTimer& timer() { return timer_; }

  // For encoding frames. Empty between uses.
  std::string& frame_buffer() { return frame_buffer_; }
  std::string& prefixed_frame_buffer() { return prefixed_frame_buffer_; }

  // Returns the list for the calls that `owner` has in flight to `node`. It has other calls too.
  CallQueue& GetInFlightCalls(const Dispatcher& owner, const Address& node);

  // Chooses the route of `call` by the end of this iteration, and passes it to its owner.
  void AddStartedCall(Call& call);

  // Calls FrameSender::FlushQueue later in this iteration, after the started calls are queued.
  void RequestFlush(FrameSender& sender, ShardChannel& channel, RequestClass request_class);
  void CancelFlushes(const FrameSender& sender);

 private:
  struct PendingFlush {
    FrameSender* sender;
    ShardChannel* channel;
    RequestClass request_class;
  };

  void SendCalls();
  void RouteStartedCalls();

  EventLoop& loop_;
  CallPool pool_;
  CallTimer timer_;
  std::string frame_buffer_;
  std::string prefixed_frame_buffer_;
  CallQueue started_calls_;
  size_t started_call_count_ = 0;
  std::vector<RouteSearch> searches_;  // Only keeps its capacity between uses.
  std::vector<PendingFlush> pending_flushes_;
  std::array<CallQueue, 64> in_flight_calls_;
  DeferredTask send_task_{loop_, [this] { SendCalls(); }};
};

}  // namespace ridgeway
