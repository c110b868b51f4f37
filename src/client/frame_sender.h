#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <string>
#include <utility>

#include "client/call_timer.h"
#include "client/cluster_clock.h"
#include "client/shard_channel.h"
#include "runtime/client_transport.h"

namespace ridgeway {

// Sends queued calls at the end of the loop iteration, as far as each shard's window and retry
// budget allow, so that calls to one shard share frames.
class FrameSender {
 public:
  FrameSender(EventLoop& loop, ClientTransport& transport, CallTimer& timer,
              const ClusterClock& clock, Duration call_timeout, ClientStatistics& statistics);

  // Queues a call that is bound to a channel, and wakes it if it waits for long.
  void EnqueueCall(Call& call);

  // Queues a few calls of the lane's backlog, to share the frame of a new call.
  void EnqueueBacklog(ShardChannel::LaneState& lane);

  // Call this when the window of a lane may have grown.
  void RequestFlush(ShardChannel& channel, Lane lane);

  // Lets the shard free its results if they are many and no write is left that would do so. `path`
  // is that of any earlier write. Requires that no write is in doubt.
  void ReleaseResultsIfIdle(ShardChannel& channel, std::string_view path);

  void AddRoundTrip(const Call& call, Duration round_trip);

  // While paused, calls stay in their queues.
  void Pause() { is_paused_ = true; }
  void Resume();

 private:
  struct Frame {
    Address node;
    ClientTransport::Delivery delivery{};
  };

  void Flush();
  void FlushLane(ShardChannel& channel, Lane lane);
  bool AcquireSendSlot(ShardChannel& channel, Lane lane);
  Call* DequeueCall(ShardChannel& channel, ShardChannel::LaneState& lane);
  void AppendAttempt(Call& call, const Frame& frame, TimePoint now);
  void BindWrite(Call& call, TimePoint now);
  void AssignSequence(Call& call, TimePoint now);
  void SendFrame(ShardId shard, const Frame& frame, size_t byte_count);
  const RoundTripEstimator& GetInitialEstimator(Lane lane) const;
  Duration GetAttemptTimeout(const Call& call, ClientTransport::Delivery delivery,
                             TimePoint now) const;

  EventLoop& loop_;
  ClientTransport& transport_;
  CallTimer& timer_;
  const ClusterClock& clock_;
  const Duration call_timeout_;
  ClientStatistics& statistics_;
  const ClientId client_id_;
  uint64_t last_serial_;
  bool is_paused_ = false;
  TimePoint recovery_end_;
  std::string buffer_;
  absl::InlinedVector<std::pair<ShardChannel*, Lane>, 2> pending_lanes_;
  absl::InlinedVector<Call*, 2> new_calls_;  // Queued since the last flush.
  // Over all shards, for a shard that has no sample of its own yet.
  std::array<RoundTripEstimator, kLaneCount> initial_round_trips_;
  // Lets a deferred flush outlive the sender, and fits a Task without an allocation.
  std::shared_ptr<FrameSender*> self_ = std::make_shared<FrameSender*>(this);
};

}  // namespace ridgeway
