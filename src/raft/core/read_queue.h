#pragma once

#include <deque>
#include <optional>

#include "raft/core/replica_state.h"
#include "raft/core/retry_timer.h"
#include "raft/state_machine.h"

namespace ridgeway::raft {

// The local reads of a replica, from their ticket to their confirmation or failure. All reads that
// arrive between two requests to the leader share one ticket. Reads survive a change of leader: the
// request is repeated to the new one.
class ReadQueue {
 public:
  explicit ReadQueue(ReplicaState& state);

  // Distinguishes this object's tickets from those of earlier boots and replicas.
  uint64_t GetNonce() const { return nonce_; }

  ReadTicket RequestRead() { return issued_ticket_ = requested_ticket_ + 1; }

  struct Request {
    ReadTicket ticket = 0;
    bool is_retry = false;
    bool is_leader_unresponsive = false;  // Or unknown.
  };

  // Returns what to request now, if anything.
  std::optional<Request> TakeRequest();

  TimePoint GetDeadline() const { return retry_timer_.GetDeadline(); }

  Duration GetRoundTrip() const { return retry_timer_.GetRoundTrip(); }

  // Every ticket up to `ticket` may be served once `read_index` is applied.
  void HandleReadIndex(ReadTicket ticket, LogIndex read_index);

  // Each returns the newest ticket with that outcome since the last call, if any.
  std::optional<ReadTicket> TakeConfirmed();
  std::optional<ReadTicket> TakeFailed(bool can_serve_reads);

 private:
  struct IndexedRead {
    ReadTicket ticket = 0;
    LogIndex read_index = 0;
  };

  ReplicaState& state_;
  const uint64_t nonce_;
  RetryTimer retry_timer_;
  uint64_t request_term_ = 0;
  NodeId request_leader_ = kNoNode;
  bool is_leader_unresponsive_ = false;  // From a retry until the next reply.

  // Each is the newest ticket that has reached the stage.
  ReadTicket issued_ticket_ = 0;
  ReadTicket requested_ticket_ = 0;
  ReadTicket indexed_ticket_ = 0;
  ReadTicket finished_ticket_ = 0;

  std::deque<IndexedRead> unapplied_reads_;
  ReadTicket expiring_ticket_ = 0;
  TimePoint expiry_time_;
};

}  // namespace ridgeway::raft
