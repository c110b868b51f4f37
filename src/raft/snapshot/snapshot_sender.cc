#include "raft/snapshot/snapshot_sender.h"

#include "base/coverage.h"
#include "base/errors.h"

namespace ridgeway::raft {
namespace {

// The receiver may wait this many election timeouts for its disk before the transfer fails.
constexpr int kMaxAttemptCount = 40;

}  // namespace

SnapshotSender::SnapshotSender(EventLoop& loop, const Options& options,
                               const SnapshotHeader& header, std::unique_ptr<SnapshotSource> source,
                               SendFunction send, Callback done)
    : loop_(loop),
      options_(options),
      index_(header.position.index),
      nonce_(loop.DrawRandom()),
      stream_(std::make_shared<Stream>(Stream{std::move(source), EncodeSnapshotHeader(header)})),
      send_(std::move(send)),
      done_(std::move(done)),
      timer_(loop),
      steps_(loop, BackgroundLane::kRecovery) {
  SendBlock(0);
}

void SnapshotSender::HandleReply(const Message& reply) {
  if (!is_awaiting_reply_ || reply.nonce != nonce_ || reply.sequence != sequence_) return;
  is_awaiting_reply_ = false;
  timer_.Cancel();
  if (reply.HasFlag(kRejected)) return Finish(0);
  if (stream_->is_at_end) return Finish(index_);
  ReadNextBlock();
}

void SnapshotSender::ReadNextBlock() {
  ++sequence_;
  steps_.Run(
      [stream = stream_]() -> Result<bool> {
        RIDGEWAY_ASSIGN_OR_RETURN(has_block, stream->source->ReadBlock(stream->block));
        stream->is_at_end = !has_block;
        if (stream->is_at_end) stream->block.clear();
        return false;
      },
      [this](const Status& status) {
        if (!status.ok()) return Finish(0);
        timer_.Start(std::max(next_block_time_ - loop_.Now(), Duration::zero()),
                     [this] { SendBlock(0); });
      });
}

void SnapshotSender::SendBlock(int attempt_count) {
  if (attempt_count == kMaxAttemptCount) {
    RIDGEWAY_COVER("raft.snapshot_transfer_timed_out");
    return Finish(0);
  }
  is_awaiting_reply_ = true;
  next_block_time_ =
      loop_.Now() + Duration(1s) * stream_->block.size() / options_.snapshot_bytes_per_second;
  send_({.type = MessageType::kSnapshotBlock,
         .flags = GetFlagIf(stream_->is_at_end, kLastBlock),
         .sequence = sequence_,
         .nonce = nonce_,
         .payload = stream_->block});
  timer_.Start(options_.election_timeout, [this, attempt_count] { SendBlock(attempt_count + 1); });
}

void SnapshotSender::Finish(LogIndex index) {
  Callback done = std::move(done_);
  done(index);
}

}  // namespace ridgeway::raft
