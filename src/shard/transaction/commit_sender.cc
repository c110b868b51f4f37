#include "shard/transaction/commit_sender.h"

namespace ridgeway {
namespace {

// Outlasts a commit on a slow disk. GroupCaller repeats a lost request much earlier.
constexpr Duration kResolveTimeout = 10s;
constexpr Duration kMaxQueueTime = 1ms;

// Bounds the time in which a participant applies one entry.
constexpr int kMaxBatchSize = 64;

}  // namespace

void CommitSender::Add(const pb::Transaction& record) {
  bool is_full = false;
  for (const pb::Participant& participant : record.participants()) {
    pb::ResolveBatch& batch =
        *queued_[participant.shard()].mutable_command()->mutable_resolve_batch();
    pb::Resolve& resolve = *batch.add_resolves();
    *resolve.mutable_transaction() = record.id();
    *resolve.mutable_committed_intent_ids() = participant.intent_ids();
    is_full |= batch.resolves_size() == kMaxBatchSize;
  }
  if (is_full) return Flush();
  if (!timer_.IsRunning()) timer_.Start(kMaxQueueTime, [this] { Flush(); });
}

void CommitSender::FlushShard(ShardId shard) {
  if (const auto queued = queued_.extract(shard)) Send(shard, std::move(queued.mapped()));
}

void CommitSender::Flush() {
  timer_.Cancel();
  for (auto& [shard, request] : std::exchange(queued_, {})) Send(shard, std::move(request));
}

void CommitSender::Send(ShardId shard, pb::ShardRequest request) {
  auto owned_request = std::make_unique<pb::ShardRequest>(std::move(request));
  const pb::ShardRequest& sent_request = *owned_request;
  caller_.Call(
      shard, sent_request, kResolveTimeout,
      [this, shard, request = std::move(owned_request)](const pb::ShardReply& reply) {
        if (reply.outcome() != pb::ShardReply::OK) return Send(shard, std::move(*request));
        for (const pb::Resolve& resolve : request->command().resolve_batch().resolves()) {
          on_resolved_(resolve.transaction().number());
        }
      },
      PeerPriority::kDatagram);
}

}  // namespace ridgeway
