#pragma once

#include <deque>

#include "base/time.h"
#include "raft/core/entry_log.h"

namespace ridgeway::raft {

// The appends that a follower has not acknowledged.
class Inflights {
 public:
  size_t GetBytes() const { return total_bytes_; }

  void Add(LogIndex last_index, size_t size_bytes) {
    appends_.push_back({last_index, size_bytes});
    total_bytes_ += size_bytes;
  }

  void FreeUpTo(LogIndex index) {
    for (; !appends_.empty() && appends_.front().last_index <= index; appends_.pop_front()) {
      total_bytes_ -= appends_.front().size_bytes;
    }
  }

 private:
  struct Append {
    LogIndex last_index = 0;
    size_t size_bytes = 0;
  };

  std::deque<Append> appends_;
  size_t total_bytes_ = 0;
};

// What a leader knows about one follower or learner.
struct Progress {
  // Updates the replication state from a kAppendReply of the current term.
  void HandleReply(const Message& reply, const EntryLog& log);

  // Stops sending entries until the follower accepts `next_index` - 1.
  void StartProbing();

  bool HasFlag(MessageFlag flag) const { return (reply_flags & flag) != 0; }

  // True if the follower replies, needs no snapshot, and counts toward a quorum up to `index`.
  bool HasCaughtUpTo(LogIndex index) const {
    return is_active && !HasFlag(kRecovering) && !HasFlag(kNeedsSnapshot) && quorum_index >= index;
  }

  NodeId node = kNoNode;
  LogIndex next_index = 0;
  LogIndex resend_index = 0;  // Entries up to here may have been lost, and avoid datagrams.
  LogIndex match_index = 0;   // Durable on the follower.
  Inflights inflights;
  bool is_probing = false;
  bool is_reply_needed = true;  // The next flush sends an append with kReplyRequested.

  // From the replies that were sent outside recovery. Only these count toward a quorum.
  LogIndex quorum_index = 0;
  uint64_t read_round = 0;
  TimePoint quorum_time;

  uint16_t reply_flags = 0;
  bool is_active = false;  // Has replied within the election timeout.
  TimePoint reply_time;
  uint64_t boot_nonce = 0;  // Of its last message of any type, which arrived at `message_time`.
  TimePoint message_time;
  bool is_muted = false;       // It gets no append. See Leader::DetectPossibleRollback.
  bool is_read_target = true;  // See ReadTargetSelector.

  bool is_loading_entries = false;
  bool has_unreadable_entries = false;
  bool is_receiving_snapshot = false;
  TimePoint next_snapshot_time;

 private:
  void HandleRejection(const Message& reply, const EntryLog& log);
};

}  // namespace ridgeway::raft
