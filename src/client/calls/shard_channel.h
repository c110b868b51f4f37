#pragma once

#include <array>

#include "base/prefetch.h"
#include "client/calls/call.h"
#include "client/flow/flow_control.h"
#include "client/routing/replica_set.h"

namespace ridgeway {

// All that a client keeps for one shard. Channels share no queue or limit.
struct ShardChannel {
  struct alignas(kCacheLineBytes) RequestClassState {
    bool HasQueuedCalls() const { return !queue.empty() || !retry_queue.empty(); }

    CongestionWindow window;
    RoundTripEstimator round_trip;
    TimePoint round_trip_expiry = TimePoint::min();
    Pacer pacer;
    bool has_pacing_timer = false;
    bool is_flush_pending = false;
    CallQueue retry_queue;  // Each call in it needs a token of the retry budget.
    CallQueue queue;
    CallQueue backlog;  // From an outage, oldest first. They share the frames of new calls.
  };

  explicit ShardChannel(ShardId shard) : shard(shard) {}

  RequestClassState& GetClassState(RequestClass request_class) {
    return class_states[static_cast<size_t>(request_class)];
  }

  // Starts to load the members that a call of `request class` uses.
  void PrefetchClassState(RequestClass request_class) {
    PrefetchBytes(this, reinterpret_cast<char*>(&class_states) - reinterpret_cast<char*>(this));
    PrefetchBytes(&GetClassState(request_class), sizeof(RequestClassState));
  }

  const ShardId shard;
  uint32_t retained_result_bytes = 0;  // An estimate of what the shard's retry table keeps.
  ReplicaSet replicas;
  RetryBudget retry_budget;
  TimeoutBackoff timeout_backoff;
  uint64_t next_sequence = 1;
  bool is_out_of_space = false;     // A create sends kCheckSpace first.
  bool has_waiting_writes = false;  // Some write may have Binding::waits_for_space.
  // In the order of Lane. A page is up to 64 KiB, so its window is small.
  std::array<RequestClassState, kRequestClassCount> class_states{
      RequestClassState{{256, 4096}}, RequestClassState{{256, 4096}}, RequestClassState{{8, 8}}};
  CallList<&Call::sequence_hook> writes_in_doubt;  // By sequence.
};

}  // namespace ridgeway
