#pragma once

#include <absl/functional/any_invocable.h>

#include <deque>
#include <memory>
#include <string>

#include "raft/core/message.h"
#include "raft/options.h"
#include "raft/snapshot/background_steps.h"
#include "raft/snapshot/snapshot_header.h"
#include "raft/state_machine.h"
#include "storage/shared_log.h"

namespace ridgeway::raft {

// Streams a pinned state to one follower, in paced blocks with a sliding window. It reads
// memory and no file, so it is as current as possible and independent of the leader's disk.
class SnapshotSender {
 public:
  using SendFunction = absl::AnyInvocable<void(Message)>;

  // Gets the index of the snapshot, or 0 after a failure. May destroy the sender.
  using Callback = absl::AnyInvocable<void(LogIndex)>;

  // Sends the header at once.
  SnapshotSender(EventLoop& loop, const SharedLog& log, const Options& options,
                 const SnapshotHeader& header, std::unique_ptr<SnapshotSource> source,
                 SendFunction send, Callback done);

  void HandleReply(const Message& reply);

 private:
  // Shared with the background thread.
  struct Stream {
    std::unique_ptr<SnapshotSource> source;
    std::string block;
    bool is_at_end = false;
  };

  void ReadNextBlock();
  void SendNextBlock();
  void SendBlock(size_t window_index);
  void ScheduleRetransmission(int attempt_count);
  void Finish(LogIndex index);

  EventLoop& loop_;
  const SharedLog& log_;
  const Options& options_;
  const LogIndex index_;
  const uint64_t nonce_;
  const std::shared_ptr<Stream> stream_;
  SendFunction send_;
  Callback done_;
  std::deque<std::string> window_;  // The unacknowledged blocks.
  uint64_t first_sequence_ = 0;     // Of the first block of `window_`.
  bool is_preparing_block_ = false;
  bool has_sent_last_block_ = false;
  bool is_retransmitting_ = false;  // From a timeout until `window_` is empty, one block at a time.
  std::string unused_buffer_;       // The capacity of the last acknowledged block.
  TimePoint next_block_time_;
  Timer pacing_timer_{loop_};
  Timer retransmission_timer_{loop_};
  BackgroundSteps steps_;
};

}  // namespace ridgeway::raft
