#pragma once

#include <deque>

#include "runtime/client_port.h"
#include "shard/shard_context.h"

namespace ridgeway {

// Reports a new leader to the clients whose writes this replica has recently redirected. By the end
// of an election, their own attempts are about 100 ms apart.
class LeaderNotifier {
 public:
  // Repeats the kNotLeader reply to a request.
  using SendFunction = absl::AnyInvocable<void(const ClientOrigin&, const Request&)>;

  LeaderNotifier(const ShardContext& context, SendFunction send)
      : context_(context), send_(std::move(send)), timer_(context.loop) {}

  // Required for only one write of a frame.
  void RecordRedirect(const ClientOrigin& origin, const Request& request);

 private:
  struct Redirect {
    ClientOrigin origin;
    uint64_t request_id = 0;
    uint64_t feed_position = 0;
    TimePoint expiry_time;
  };

  // kNoNode while this replica is elected, but takes no writes yet.
  NodeId GetServingLeader() const;
  void PollLeader();

  const ShardContext& context_;
  SendFunction send_;
  std::deque<Redirect> redirects_;
  NodeId last_leader_ = kNoNode;  // Valid while there are redirects.
  Timer timer_;
};

}  // namespace ridgeway
