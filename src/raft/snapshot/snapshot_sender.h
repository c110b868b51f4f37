#pragma once

#include <absl/functional/any_invocable.h>

#include <deque>
#include <memory>
#include <string>

#include "raft/core/message.h"
#include "raft/options.h"
#include "raft/snapshot/background_steps.h"
#include "raft/snapshot/block_interval.h"
#include "raft/snapshot/snapshot_header.h"
#include "raft/snapshot/transfer_window.h"
#include "raft/state_machine.h"
#include "storage/shared_log.h"

namespace ridgeway::raft {

// Streams a state to one follower, in paced blocks with a sliding window. It fails as soon as its
// source pins too much memory, because the writes of the group wait for that.
//
// The window shrinks while blocks queue on the way. A timeout sends only a probe, which follows the
// blocks on their connection, and a block is sent again only if a later probe has arrived without
// it.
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

  LogIndex GetIndex() const { return index_; }
  bool IsHeaderAcknowledged() const { return first_sequence_ > 0; }
  bool HasExceededMemoryLimit() const { return has_exceeded_memory_limit_; }

 private:
  // Shared with the background thread.
  struct Stream {
    std::unique_ptr<SnapshotSource> source;
    std::string block;
    bool is_at_end = false;
  };

  struct Block {
    std::string bytes;
    TimePoint send_time;
    uint64_t probe_count = 0;  // `probe_count_` at `send_time`.
  };

  void AcknowledgeBlocks(uint64_t last_sequence);
  void ResendLostBlocks(uint64_t first_missing_sequence, uint64_t probe_number);
  void ReadNextBlock();
  void SendNextBlock();
  void SendBlock(size_t window_index);
  void ScheduleProbe(int timeout_count);
  void CheckMemoryLimit();
  void Finish(LogIndex index);

  EventLoop& loop_;
  const SharedLog& log_;
  const Options& options_;
  const LogIndex index_;
  const uint64_t nonce_;
  const std::shared_ptr<Stream> stream_;
  SendFunction send_;
  Callback done_;
  std::deque<Block> window_;     // The unacknowledged blocks.
  uint64_t first_sequence_ = 0;  // Of the first block of `window_`.
  bool is_preparing_block_ = false;
  bool has_sent_last_block_ = false;
  bool has_exceeded_memory_limit_ = false;
  TransferWindow window_limit_;
  TransferPacer pacer_{loop_.Now()};
  Duration receiver_interval_{};  // The time between two blocks that the receiver asks for.
  uint64_t probe_count_ = 0;
  std::string unused_buffer_;  // The capacity of the last acknowledged block.
  TimePoint next_block_time_;
  Timer pacing_timer_{loop_};
  Timer probe_timer_{loop_};
  Timer memory_timer_{loop_};
  Job send_job_;
  BackgroundSteps steps_;
};

}  // namespace ridgeway::raft
