#include "raft/snapshot/snapshot_sender.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "base/errors.h"

namespace ridgeway::raft {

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
      send_job_(loop.GetScheduler(), WorkClass::kBackground, header.group,
                [this] {
                  SendNextBlock();
                  return false;
                }),
      steps_(loop, BackgroundExecutor::kRecovery) {
  memory_timer_.Start(options_.tick_interval, [this] { CheckMemoryLimit(); });
  SendNextBlock();
}

void SnapshotSender::HandleReply(const Message& reply) {
  const uint64_t end_sequence = first_sequence_ + window_.size();
  if (reply.nonce != nonce_ || reply.sequence >= end_sequence) return;
  if (reply.sequence >= first_sequence_) {
    if (reply.HasFlag(kRejected)) return Finish(0);
    AcknowledgeBlocks(reply.sequence);
    if (has_sent_last_block_ && window_.empty()) return Finish(index_);
    receiver_interval_ =
        std::min<uint64_t>(reply.position.index, kMaxSnapshotBlockInterval / 1us) * 1us;
  }
  ResendLostBlocks(reply.commit_index, reply.index);
  ReadNextBlock();
}

void SnapshotSender::AcknowledgeBlocks(uint64_t last_sequence) {
  const Block& last_block = window_[last_sequence - first_sequence_];
  window_limit_.Adjust(loop_.Now() - last_block.send_time, last_block.bytes.size());
  unused_buffer_ = std::move(window_.front().bytes);
  for (; first_sequence_ <= last_sequence; ++first_sequence_) window_.pop_front();
  ScheduleProbe(1);
}

// The receiver drops the blocks that follow a gap.
void SnapshotSender::ResendLostBlocks(uint64_t first_missing_sequence, uint64_t probe_number) {
  if (first_missing_sequence < first_sequence_) return;
  size_t window_index = first_missing_sequence - first_sequence_;
  if (window_index >= window_.size() || window_[window_index].probe_count >= probe_number) return;
  RIDGEWAY_COVER("raft.snapshot_block_resent");
  for (; window_index < window_.size(); ++window_index) SendBlock(window_index);
}

// The follower rejects a block that overtakes the header, so the header is acknowledged first.
void SnapshotSender::ReadNextBlock() {
  if (is_preparing_block_ || has_sent_last_block_ || first_sequence_ == 0 ||
      window_.size() >= window_limit_.GetSize()) {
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
                            [this] { send_job_.Wake(); });
      });
}

void SnapshotSender::SendNextBlock() {
  const Duration rate_delay =
      Duration(1s) * stream_->block.size() / options_.snapshot_bytes_per_second;
  const Duration interval = pacer_.AddBlock(
      loop_.Now(), std::max(receiver_interval_, GetSnapshotBlockInterval(loop_, log_)));
  next_block_time_ = loop_.Now() + std::max(rate_delay, interval);
  is_preparing_block_ = false;
  has_sent_last_block_ = stream_->is_at_end;
  if (has_sent_last_block_) {
    memory_timer_.Cancel();
    stream_->source.reset();
  }
  window_.push_back({std::exchange(stream_->block, std::exchange(unused_buffer_, {}))});
  SendBlock(window_.size() - 1);
  if (window_.size() == 1) ScheduleProbe(1);
  ReadNextBlock();
}

void SnapshotSender::SendBlock(size_t window_index) {
  const bool is_last = has_sent_last_block_ && window_index + 1 == window_.size();
  Block& block = window_[window_index];
  block.send_time = loop_.Now();
  block.probe_count = probe_count_;
  send_({.type = MessageType::kSnapshotBlock,
         .flags = GetFlagIf(is_last, kLastBlock),
         .sequence = first_sequence_ + window_index,
         .nonce = nonce_,
         .payload = block.bytes});
}

void SnapshotSender::ScheduleProbe(int timeout_count) {
  if (window_.empty()) return probe_timer_.Cancel();
  probe_timer_.Start(options_.election_timeout, [this, timeout_count] {
    if (timeout_count == kSnapshotProgressTimeoutCount) {
      RIDGEWAY_COVER("raft.snapshot_transfer_timed_out");
      return Finish(0);
    }
    ScheduleProbe(timeout_count + 1);
    if (first_sequence_ == 0) return SendBlock(0);  // The header is as small as a probe.
    send_({.type = MessageType::kSnapshotBlock,
           .flags = kReplyRequested,
           .index = ++probe_count_,
           .sequence = first_sequence_,
           .nonce = nonce_});
  });
}

void SnapshotSender::CheckMemoryLimit() {
  if (!stream_->source->ExceedsMemoryLimit()) {
    return memory_timer_.Start(options_.tick_interval, [this] { CheckMemoryLimit(); });
  }
  RIDGEWAY_COVER("raft.transfer_pins_exceed_memory");
  spdlog::warn("event=snapshot_transfer_aborted index={} reason=[the node is short of memory]",
               index_);
  has_exceeded_memory_limit_ = true;
  Finish(0);
}

void SnapshotSender::Finish(LogIndex index) {
  Callback done = std::move(done_);
  done(index);
}

}  // namespace ridgeway::raft
