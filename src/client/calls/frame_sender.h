#pragma once

#include <absl/functional/function_ref.h>

#include "client/calls/call_scheduler.h"
#include "client/calls/shard_channel.h"
#include "client/cluster_clock.h"
#include "client/flow/retry_policy.h"
#include "runtime/client_transport.h"

namespace ridgeway {

// Sends queued calls at the end of the loop iteration, so that calls to one shard share frames. A
// call waits for the shard's send interval, and a write for the end of a LeaderSearch. A first
// attempt also waits for the shard's window, and a retry for the retry budget.
//
// In a long overload the oldest call is always about to expire, and every later one would wait as
// long. So overdue calls follow all others, and have a window of their own. It is open only while
// the shard answers them, which it does with its spare capacity. The backlog of an outage drains
// in the same way.
class FrameSender {
 public:
  FrameSender(CallScheduler& scheduler, ClientTransport& transport, RetryPolicy& policy,
              const ClusterClock& clock, Duration call_timeout, ClientStatistics& statistics);
  ~FrameSender() { scheduler_.CancelFlushes(*this); }

  // Queues a call that is bound to a channel, and wakes it at its deadline.
  void EnqueueCall(Call& call);

  // Call this when a queue may be able to send more calls.
  void RequestFlush(ShardChannel& channel, RequestClass request_class);

  // For the scheduler, after RequestFlush.
  void FlushQueue(ShardChannel& channel, RequestClass request_class);

  // Lets the shard free its results if they are many and no write is left that would do so.
  // Requires that no write of the session of `ended_write` is in doubt.
  void ReleaseResultsIfIdle(ShardChannel& channel, const Call& ended_write);

  // Replaces the send interval of the call's queue with that of `reply`.
  void ApplySendInterval(const Call& call, const Address& node, const Reply& reply, TimePoint now);

  void ReleaseWindowSlot(Call& call);

  // Call this before `call` leaves its channel, and after it has left its queue.
  void DetachCall(Call& call);

  // For a shard that has a new leader. Ends its LeaderSearch, and opens the window of its backlog.
  void ResumeWrites(ShardChannel& channel);

  // Call this after replies, which earn tokens. The queues that wait for some take turns.
  void ResumeRetries(TimePoint now) {
    if (!token_waiters_.empty() && policy_.budget().HasTokens(now)) FlushNextTokenWaiter();
  }

  // Call this if the reply states no overload. One more backlog may then test its closed window
  // without tokens, so a client's backlogs open in turn for as long as the shards answer them.
  void OnOverdueCallAnswered();

  // Visits the queues that have been unable to send all their calls. `visit` may remove and queue
  // calls.
  void VisitBlockedQueues(absl::FunctionRef<void(SendQueue&)> visit);

  // While paused, calls stay in their queues.
  void Pause() { is_paused_ = true; }

  // `arrival_period` is the time from the start of the oldest call to that of the newest.
  void Resume(Duration arrival_period);

 private:
  template <Call::ListHook SendQueue::*kHook>
  using QueueList =
      boost::intrusive::list<SendQueue,
                             boost::intrusive::member_hook<SendQueue, Call::ListHook, kHook>,
                             boost::intrusive::constant_time_size<false>>;

  struct Frame {
    Address node;
    ClientTransport::Delivery delivery{};
  };

  // The state of one FlushQueue.
  struct Flush {
    // Returns true if `call` may share the frame of the first attempts without a token.
    bool IsFreeRetry(const Call& call) const;

    ShardChannel& channel;
    RequestClass request_class;
    SendQueue& queue;
    TimePoint now;
    Frame frame;  // Of the requests in the frame buffer.
    size_t call_count = 0;
  };

  // Ends SendQueue::is_backlog_held when the first overdue call has reached `max_age`.
  void ReleaseBacklogAtAge(SendQueue& queue, Duration max_age);

  void RequestFlush(SendQueue& queue);
  void SendCalls(ShardChannel& channel, RequestClass request_class);
  void ScheduleFlush(ShardChannel& channel, RequestClass request_class, TimePoint flush_at);
  void RemoveUnblockedQueues();
  void SendProbe(Flush& flush);
  void SendFirstAttempts(Flush& flush);
  void SendRetries(Flush& flush);
  bool TryUseBacklogCredit(const Flush& flush, const Address& node);
  void ScheduleForcedRetry(Duration failure_duration);

  // Returns the queue whose flush it has requested, or nullptr if no retry waits.
  SendQueue* FlushNextTokenWaiter();

  // Returns the cost of the attempt in tokens.
  float AddAttempt(Flush& flush, Call& call, const Frame& frame);
  void AppendAttempt(Call& call, const Frame& frame, TimePoint now);
  ClientId GetClientId(const Call& write) const {
    return {client_id_.high ^ write.progress.session_index, client_id_.low};
  }
  void BindWrite(Call& call, TimePoint now);
  void AssignSequence(Call& call, TimePoint now);
  // Sends the first `byte_count` bytes of the frame buffer.
  void SendFrame(const ShardChannel& channel, const Frame& frame, size_t byte_count);
  void SendRequests(const ShardChannel& channel, const Frame& frame, std::string_view requests);

  EventLoop& loop_;
  ClientTransport& transport_;
  CallScheduler& scheduler_;
  RetryPolicy& policy_;
  const ClusterClock& clock_;
  const Duration call_timeout_;
  ClientStatistics& statistics_;
  const ClientId client_id_;
  uint64_t last_serial_;
  TimePoint resumed_at_ = TimePoint::min();
  bool is_paused_ = false;
  bool is_forced_retry_scheduled_ = false;
  bool has_backlog_credit_ = false;  // See OnOverdueCallAnswered.
  QueueList<&SendQueue::blocked_hook> blocked_queues_;
  QueueList<&SendQueue::token_wait_hook> token_waiters_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
