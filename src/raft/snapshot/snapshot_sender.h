#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <string>

#include "raft/core/message.h"
#include "raft/options.h"
#include "raft/snapshot/background_steps.h"
#include "raft/snapshot/snapshot_header.h"
#include "raft/state_machine.h"

namespace ridgeway::raft {

// Streams a pinned state to one follower, one paced and acknowledged block at a time. It reads
// memory and no file, so it is as current as possible and independent of the leader's disk.
class SnapshotSender {
 public:
  using SendFunction = absl::AnyInvocable<void(Message)>;

  // Gets the index of the snapshot, or 0 after a failure. May destroy the sender.
  using Callback = absl::AnyInvocable<void(LogIndex)>;

  // Sends the header at once.
  SnapshotSender(EventLoop& loop, const Options& options, const SnapshotHeader& header,
                 std::unique_ptr<SnapshotSource> source, SendFunction send, Callback done);

  void HandleReply(const Message& reply);

 private:
  // Shared with the background thread.
  struct Stream {
    std::unique_ptr<SnapshotSource> source;
    std::string block;
    bool is_at_end = false;
  };

  void ReadNextBlock();
  void SendBlock(int attempt_count);
  void Finish(LogIndex index);

  EventLoop& loop_;
  const Options& options_;
  const LogIndex index_;
  const uint64_t nonce_;
  const std::shared_ptr<Stream> stream_;
  SendFunction send_;
  Callback done_;
  uint64_t sequence_ = 0;
  bool is_awaiting_reply_ = false;
  TimePoint next_block_time_;
  Timer timer_;
  BackgroundSteps steps_;
};

}  // namespace ridgeway::raft
