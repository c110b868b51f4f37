#include "raft/snapshot/snapshot_sender.h"

#include "base/coverage.h"
#include "base/errors.h"

namespace ridgeway::raft {
namespace {

// The receiver may wait this many election timeouts for its disk before the transfer fails.
constexpr int kMaxAttemptCount = 40;

}  // namespace

SnapshotSender::SnapshotSender(EventLoop& loop, const SharedLog& log, const Options& options,
                               const SnapshotHeader& header, std::unique_ptr<SnapshotSource> source,
                               SendFunction send, Callback done)
    : loop_(loop),
      log_(log),
      options_(options),
      index_(header.position.index),
      nonce_(loop.GenerateRandom()),
      stream_(std::make_shared<Stream>(Stream{std::move(source), EncodeSnapshotHeader(header)})),
      send_(std::move(send)),
      done_(std::move(done)),
      steps_(loop, BackgroundExecutor::kRecovery) {
  SendNextBlock();
}

// A reply also acknowledges all earlier blocks.
void SnapshotSender::HandleReply(const Message& reply) {
  if (reply.nonce != nonce_ || reply.sequence < first_sequence_ ||
      reply.sequence - first_sequence_ >= window_.size()) {
    return;
  }
  if (reply.HasFlag(kRejected)) return Finish(0);
  unused_buffer_ = std::move(window_.front());
  for (; first_sequence_ <= reply.sequence; ++first_sequence_) window_.pop_front();
  if (has_sent_last_block_ && window_.empty()) return Finish(index_);
  is_retransmitting_ &= !window_.empty();
  if (is_retransmitting_) SendBlock(0);
  ScheduleRetransmission(1);
  ReadNextBlock();
}

// The follower rejects a block that overtakes the header, so the header is acknowledged first.
void SnapshotSender::ReadNextBlock() {
  if (is_preparing_block_ || is_retransmitting_ || has_sent_last_block_ || first_sequence_ == 0 ||
      window_.size() == kMaxInflightSnapshotBlocks) {
    return;
  }
  is_preparing_block_ = true;
  steps_.Run(
      [stream = stream_]() -> Result<bool> {
        RIDGEWAY_ASSIGN_OR_RETURN(has_block, stream->source->ReadBlock(stream->block));
        stream->is_at_end = !has_block;
        if (stream->is_at_end) stream->block.clear();
        return false;
      },
      [this](const Status& status) {
        if (!status.ok()) return Finish(0);
        pacing_timer_.Start(std::max(next_block_time_ - loop_.Now(), Duration::zero()),
                            [this] { SendNextBlock(); });
      });
}

// The delay for bulk I/O also limits the share of two loaded event loops that encryption takes.
void SnapshotSender::SendNextBlock() {
  const Duration rate_delay =
      Duration(1s) * stream_->block.size() / options_.snapshot_bytes_per_second;
  next_block_time_ = loop_.Now() + std::max(rate_delay, log_.GetBulkIoDelay());
  is_preparing_block_ = false;
  has_sent_last_block_ = stream_->is_at_end;
  window_.push_back(std::exchange(stream_->block, std::exchange(unused_buffer_, {})));
  SendBlock(window_.size() - 1);
  if (window_.size() == 1) ScheduleRetransmission(1);
  ReadNextBlock();
}

void SnapshotSender::SendBlock(size_t window_index) {
  const bool is_last = has_sent_last_block_ && window_index + 1 == window_.size();
  send_({.type = MessageType::kSnapshotBlock,
         .flags = GetFlagIf(is_last, kLastBlock),
         .sequence = first_sequence_ + window_index,
         .nonce = nonce_,
         .payload = window_[window_index]});
}

void SnapshotSender::ScheduleRetransmission(int attempt_count) {
  if (window_.empty()) return retransmission_timer_.Cancel();
  retransmission_timer_.Start(options_.election_timeout, [this, attempt_count] {
    if (attempt_count == kMaxAttemptCount) {
      RIDGEWAY_COVER("raft.snapshot_transfer_timed_out");
      return Finish(0);
    }
    is_retransmitting_ = true;
    SendBlock(0);
    ScheduleRetransmission(attempt_count + 1);
  });
}

void SnapshotSender::Finish(LogIndex index) {
  Callback done = std::move(done_);
  done(index);
}

}  // namespace ridgeway::raft
