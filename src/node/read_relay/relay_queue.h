#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <memory>
#include <optional>

#include "base/ring_queue.h"
#include "node/cluster_map/map_copy.h"
#include "node/read_relay/hot_read_metrics.h"
#include "node/read_relay/messages.h"
#include "node/read_relay/read_batch.h"
#include "node/rpc/peer_messenger.h"
#include "shard/serving/admission.h"
#include "shard/serving/reply_sender.h"

namespace ridgeway {

// A relay sends a batch four times in the time that one takes. A read then waits for an eighth of
// that time on average, and batches grow when the owner falls behind.
inline Duration GetBatchInterval(Duration batch_latency) {
  return std::clamp<Duration>(batch_latency / 4, 400us, 25ms);
}

// Relays the lookups, or the scans, of one shard. A request never joins a batch that was sent, so
// the replica confirms each read after its client issued it. A lost batch is not sent again: its
// clients retry.
class RelayQueue {
 public:
  // What the queues of a node share.
  struct Context {
    EventLoop& loop;
    PeerMessenger& messenger;
    const MapCopy& cluster;
    ReplySender& replies;
    const Admission& admission;
    HotReadMetrics& metrics;
    uint64_t hash_seed = 0;
    size_t max_bytes_per_queue = 0;
    size_t queued_bytes = 0;
  };

  RelayQueue(Context& context, ShardId shard, BatchKind kind);

  bool IsFull() const;

  // Requires !IsFull(). `request` is a read that the client may make.
  void AddRequest(const ClientOrigin& origin, Request& request);

  void HandleReply(NodeId replica, uint64_t batch_id, std::string_view frame);

  // How long replies have been waiting for a slice.
  Duration GetBacklogDelay(TimePoint now) const {
    return reply_frames_.empty() ? 0ns : now - reply_frames_[0].arrival;
  }

  // Drops the batches that have timed out. Returns false if the queue is no longer in use.
  bool Sweep();

 private:
  struct Batch {
    ReadBatch reads;
    TimePoint sent_at;
    size_t unanswered_count = 0;
  };
  using BatchMap = absl::btree_map<uint64_t, std::unique_ptr<Batch>>;

  struct ReplyFrame {
    NodeId replica = kNoNode;
    uint64_t batch_id = 0;
    TimePoint arrival;
    std::string bytes;
  };

  struct Replica {
    NodeId node = kNoNode;
    size_t unanswered_batch_count = 0;  // Sent since its last answer.
  };

  void ChangeQueuedBytes(ptrdiff_t change);
  bool JoinBatchInFlight(const ClientOrigin& origin, Request& request);
  void OpenBatch();
  void SendBatch();
  NodeId ChooseReplica();
  void ReleaseBatch(BatchMap::iterator batch);

  bool RunSlice();
  bool AnswerWaiters(const ReplyFrame& frame, Batch& batch);
  void DecodeReplies(const ReplyFrame& frame, const Batch& batch);
  void AnswerWaiter(const ReadBatch& batch, const ReadBatch::Waiter& waiter, Reply reply);
  std::string RebuildRedirect(std::string_view routes, std::string_view encoded_request,
                              const Principal& principal) const;

  Context& context_;
  const ShardId shard_;
  const BatchKind kind_;
  size_t queued_bytes_ = 0;

  std::unique_ptr<Batch> open_batch_;
  BatchMap sent_batches_;
  std::vector<std::unique_ptr<Batch>> spare_batches_;
  uint64_t next_batch_id_;  // Starts at random, so that no reply to an earlier queue matches.
  bool is_batch_due_ = false;
  TimePoint last_sent_at_;
  std::optional<TimePoint> unanswered_since_;
  Duration batch_latency_{};  // A moving average.

  std::vector<Replica> replicas_;
  uint64_t map_version_ = 0;  // Of `replicas_`.

  RingQueue<ReplyFrame> reply_frames_;
  // The replies of the first frame by request index, and the progress through their waiters.
  std::string decoded_frame_;
  std::vector<std::optional<Reply>> decoded_replies_;
  size_t next_waiter_index_ = 0;

  Timer batch_timer_;
  Job job_;
};

}  // namespace ridgeway
