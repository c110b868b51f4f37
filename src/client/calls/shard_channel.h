#pragma once

#include <array>
#include <boost/container/small_vector.hpp>

#include "base/prefetch.h"
#include "client/calls/call.h"
#include "client/flow/bulk_rate_meter.h"
#include "client/flow/congestion_window.h"
#include "client/flow/leader_failure_detector.h"
#include "client/flow/leader_search.h"
#include "client/routing/replica_set.h"
#include "protocol/required_entry.h"

namespace ridgeway {

// The calls of one request class that wait to be sent to one shard, and what they wait for.
struct alignas(kCacheLineBytes) SendQueue {
  // The least window fills a datagram. Also, one write that waits for a lock must not block others.
  static constexpr uint16_t kMinWindowSize = 128;

  SendQueue(uint16_t initial_window_size, uint16_t max_window_size)
      : window(std::min(kMinWindowSize, max_window_size), initial_window_size, max_window_size),
        overdue_window(0, 0, max_window_size) {}

  bool IsEmpty() const { return unsent_calls.empty() && !HasRetries(); }
  bool HasRetries() const {
    return !retries.empty() || !overdue_calls.empty() || !dependent_calls.empty();
  }
  Call& GetNextRetry() {
    if (!retries.empty()) return retries.front();
    return overdue_calls.empty() ? dependent_calls.front() : overdue_calls.front();
  }
  // Requires !IsEmpty(). Without first attempts, it returns the next retry.
  Call& GetNewestCall() { return unsent_calls.empty() ? GetNextRetry() : unsent_calls.back(); }
  bool IsOverloaded(TimePoint now) const { return now < send_interval_expiry; }

  CongestionWindow& GetWindow(const Call::Binding& binding) {
    return binding.is_overdue ? overdue_window : window;
  }

  CongestionWindow window;
  CallQueue unsent_calls;
  CallQueue retries;          // Those that need no token of the retry budget come first.
  CallQueue overdue_calls;    // They follow those, and need `overdue_window` or tokens.
  CallQueue dependent_calls;  // Overdue calls that wait for another shard. They go last.
  TimePoint sent_at;
  TimePoint send_interval_expiry;
  Duration send_interval{};  // Reply::send_interval_us, with jitter.
  bool is_flush_pending = false;

  // Only a queue that cannot send all its calls uses these.
  TimePoint flush_at = TimePoint::max();  // Of the earliest timer.
  bool has_forced_retry = false;          // The next frame of retries needs no tokens.
  bool is_backlog_held = false;           // Overdue calls only share the frames of new ones.
  CongestionWindow overdue_window;
  TimePoint next_dependent_probe_at;
  Call::ListHook blocked_hook;
  Call::ListHook token_wait_hook;

  BulkRateMeter bulk_rate;
};

// The writes to one shard that share a ClientId. The shard retains all their results from the
// oldest write in doubt on, and refuses new writes when those fill a quota.
struct WriteSession {
  uint64_t next_sequence = 1;
  uint64_t last_cross_shard_sequence = 0;  // Of the last rename into another shard.
  uint32_t dependency = 0;  // Of its writes, unless it is the first session. See GetDependency.
  uint32_t retained_result_bytes = 0;  // An estimate of what the shard's retry table keeps.
  bool has_waiting_writes = false;     // Some write may have Binding::waits_for_space.
  CallList<&Call::sequence_hook> writes_in_doubt;  // By sequence.
};

// All that a client keeps for one shard.
struct ShardChannel {
  explicit ShardChannel(ShardId shard) : shard(shard), sessions(1) {}

  SendQueue& GetQueue(RequestClass request_class) {
    return queues[static_cast<size_t>(request_class)];
  }

  WriteSession& GetSession(const Call& write) { return sessions[write.progress.session_index]; }

  bool ForwardsWrites(TimePoint now) const {
    return leader_failure_detector.NeedsForwarding(replicas.GetLeader(), now);
  }

  // Starts to load the members that a call of `request_class` uses.
  void PrefetchClassState(RequestClass request_class) {
    PrefetchBytes(this, reinterpret_cast<char*>(&queues) - reinterpret_cast<char*>(this));
    SendQueue& queue = GetQueue(request_class);
    PrefetchBytes(&queue,
                  reinterpret_cast<char*>(&queue.flush_at) - reinterpret_cast<char*>(&queue));
  }

  const ShardId shard;
  bool is_out_of_space = false;  // A create sends kCheckSpace first.
  RequiredEntry required_entry;
  ReplicaSet replicas;
  LeaderFailureDetector leader_failure_detector;
  LeaderSearch leader_search;
  boost::container::small_vector<WriteSession, 1> sessions;
  // By RequestClass. A page is up to 64 KiB, so its window is small.
  std::array<SendQueue, kRequestClassCount> queues{SendQueue(256, 4096), SendQueue(256, 4096),
                                                   SendQueue(8, 8)};
};

inline bool IsCrossShardRename(const Call& write) {
  return write.request.operation == Operation::kRename &&
         write.progress.destination_shard != write.binding.channel->shard;
}

}  // namespace ridgeway
