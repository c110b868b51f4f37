#include "shard/coordination/chunk_sender.h"

namespace ridgeway {
namespace {

constexpr Duration kResendDelay = 2ms;
constexpr Duration kMemoryResendDelay = 50ms;
constexpr Duration kMaxMemoryWaitTime = 10s;

}  // namespace

ChunkSender::ChunkSender(const ShardContext& context, ShardId destination, uint64_t intent_id,
                         Duration progress_timeout, ProgressCallback on_progress)
    : loop_(context.loop),
      caller_(context),
      destination_(destination),
      intent_id_(intent_id),
      progress_timeout_(progress_timeout),
      on_progress_(std::move(on_progress)),
      progress_timer_(context.loop) {}

void ChunkSender::Send(pb::ImportChunk chunk) {
  chunk.set_intent_id(intent_id_);
  chunk.set_sequence(sent_count_++);
  auto request = std::make_unique<pb::ShardRequest>();
  *request->mutable_command()->mutable_import_chunk() = std::move(chunk);
  if (!progress_timer_.IsRunning()) StartProgressTimer();
  CallDestination(std::move(request));
}

void ChunkSender::CallDestination(std::unique_ptr<pb::ShardRequest> request) {
  if (has_failed_) return;
  const pb::ShardRequest& sent_request = *request;
  auto on_reply = [this, request = std::move(request),
                   send_time = loop_.Now()](const pb::ShardReply& reply) mutable {
    if (reply.outcome() == pb::ShardReply::OK) latency_ = loop_.Now() - send_time;
    OnReply(std::move(request), reply);
  };
  caller_.Call(destination_, sent_request, progress_timeout_, std::move(on_reply),
               PeerPriority::kBulk);
}

void ChunkSender::OnReply(std::unique_ptr<pb::ShardRequest> request, const pb::ShardReply& reply) {
  // The destination applies chunks in order, so an acknowledgement covers the earlier ones.
  const uint64_t sequence = request->command().import_chunk().sequence();
  if (has_failed_ || sequence < acknowledged_count_) return;
  if (reply.outcome() == pb::ShardReply::FAILED) {
    return Fail(Status(static_cast<ErrorCode>(reply.error()), reply.message()));
  }
  if (reply.outcome() != pb::ShardReply::OK) {
    if (reply.awaits_memory() && loop_.Now() < progress_time_ + kMaxMemoryWaitTime) {
      StartProgressTimer();
    }
    const Duration delay = reply.awaits_memory() ? kMemoryResendDelay : kResendDelay;
    loop_.StartTimer(delay, guard_.Wrap([this, request = std::move(request)]() mutable {
      CallDestination(std::move(request));
    }));
    return;
  }
  acknowledged_count_ = sequence + 1;
  progress_time_ = loop_.Now();
  GetUnacknowledgedCount() == 0 ? progress_timer_.Cancel() : StartProgressTimer();
  on_progress_(Status());
}

void ChunkSender::StartProgressTimer() {
  progress_timer_.Start(progress_timeout_, [this] {
    has_timed_out_ = true;
    Fail(Status(ErrorCode::kUnavailable, "the destination stopped accepting entries"));
  });
}

void ChunkSender::Fail(const Status& error) {
  if (!std::exchange(has_failed_, true)) on_progress_(error);
}

}  // namespace ridgeway
