#pragma once

#include <array>
#include <string_view>

#include "client/calls/call_scheduler.h"
#include "client/calls/shard_channel.h"
#include "client/cluster_clock.h"
#include "runtime/client_transport.h"

namespace ridgeway {

// Sends queued calls at the end of the loop iteration, as far as each shard's window and retry
// budget allow, so that calls to one shard share frames.
class FrameSender {
 public:
  FrameSender(CallScheduler& scheduler, ClientTransport& transport, const ClusterClock& clock,
              Duration call_timeout, ClientStatistics& statistics);
  ~FrameSender() { scheduler_.CancelFlushes(*this); }

  // Queues a call that is bound to a channel, and wakes it if it waits for long.
  void EnqueueCall(Call& call);

  // Queues a few calls of the request class's backlog, to share the frame of a new call.
  void EnqueueBacklog(ShardChannel::RequestClassState& state);

  // Call this when the window of a request class may have grown.
  void RequestFlush(ShardChannel& channel, RequestClass request_class);

  // For the scheduler, after RequestFlush.
  void FlushClass(ShardChannel& channel, RequestClass request_class);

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

  bool AcquireSendSlot(ShardChannel& channel, RequestClass request_class);
  Call* DequeueCall(ShardChannel& channel, ShardChannel::RequestClassState& state);
  void AppendAttempt(Call& call, const Frame& frame, TimePoint now);
  void BindWrite(Call& call, TimePoint now);
  void AssignSequence(Call& call, TimePoint now);
  void SendFrame(ShardId shard, const Frame& frame, size_t byte_count);
  const RoundTripEstimator& GetInitialEstimator(RequestClass request_class) const;
  Duration GetAttemptTimeout(const Call& call, ClientTransport::Delivery delivery,
                             TimePoint now) const;

  EventLoop& loop_;
  ClientTransport& transport_;
  CallScheduler& scheduler_;
  const ClusterClock& clock_;
  const Duration call_timeout_;
  ClientStatistics& statistics_;
  const ClientId client_id_;
  uint64_t last_serial_;
  bool is_paused_ = false;
  TimePoint recovery_end_;
  // Over all shards, for a shard that has no sample of its own yet.
  std::array<RoundTripEstimator, kRequestClassCount> initial_round_trips_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
