#pragma once

#include "shard/coordination/shard_caller.h"
#include "shard/step_pacer.h"

namespace ridgeway {

// What applying a chunk of entries costs each destination replica. Senders pass it to a StepPacer.
inline constexpr Duration kChunkApplyTime = 200us;

// Delivers chunks, in order, to an intent that stages entries on another shard.
class ChunkSender {
 public:
  // Gets an OK status after each acknowledgement. After an error, no chunk is sent again.
  using ProgressCallback = absl::AnyInvocable<void(const Status&)>;

  // Fails if `destination` acknowledges no chunk within `progress_timeout`.
  ChunkSender(const ShardContext& context, ShardId destination, uint64_t intent_id,
              Duration progress_timeout, ProgressCallback on_progress);

  uint64_t GetUnacknowledgedCount() const { return sent_count_ - acknowledged_count_; }
  bool IsWindowFull() const { return GetUnacknowledgedCount() >= window_size_; }

  // Lets the stream take as much of the destination's log as batches of writes may.
  void EnlargeWindow() { window_size_ = kMaxWindowSize; }

  // Returns true if the unacknowledged chunks and `queued_count` more take less than `duration`, at
  // the mean rate so far.
  bool CanDeliverWithin(uint64_t queued_count, Duration duration) const {
    return (loop_.Now() - started_at_) * (GetUnacknowledgedCount() + queued_count) <
           duration * acknowledged_count_;
  }

  // How long the last acknowledged chunk took, or Duration::max() before the first.
  Duration latency() const { return latency_; }

  bool has_timed_out() const { return has_timed_out_; }

  void Send(pb::ImportChunk chunk);

 private:
  static constexpr uint64_t kInitialWindowSize = 8;
  static constexpr uint64_t kMaxWindowSize = 64;

  void CallDestination(std::unique_ptr<pb::ShardRequest> request);
  void OnReply(std::unique_ptr<pb::ShardRequest> request, const pb::ShardReply& reply);
  void StartProgressTimer();
  void Fail(const Status& error);

  EventLoop& loop_;
  ShardCaller caller_;
  const ShardId destination_;
  const uint64_t intent_id_;
  const Duration progress_timeout_;
  ProgressCallback on_progress_;
  uint64_t window_size_ = kInitialWindowSize;
  uint64_t sent_count_ = 0;
  uint64_t acknowledged_count_ = 0;
  bool has_failed_ = false;
  bool has_timed_out_ = false;
  Duration latency_ = Duration::max();
  const TimePoint started_at_ = loop_.Now();
  TimePoint progress_time_ = loop_.Now();
  Timer progress_timer_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
