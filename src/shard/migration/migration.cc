#include "shard/migration/migration.h"

#include <fmt/format.h>

#include "base/coverage.h"

namespace ridgeway {
namespace {

// Applying a chunk takes each destination replica about 200 us, which leaves more than half of its
// time to clients.
constexpr size_t kChunkEntryCount = 256;
constexpr size_t kChunkBytes = 16 << 10;
constexpr Duration kChunkInterval = 400us;
constexpr size_t kMaxUnacknowledgedCount = 8;
constexpr size_t kMaxEffectChunkCount = 4096;
constexpr Duration kResendDelay = 2ms;
constexpr Duration kProgressTimeout = 1s;
// Covers the drain of the partition's transactions and one commit on the destination, also when the
// source is overloaded, which is when it has to shed the partition. See journal/scaling.md.
constexpr Duration kMaxHoldTime = 250ms;
// By then a busy client has learnt the new route from the route feed.
constexpr Duration kFenceDuration = 2s;

}  // namespace

Migration::Migration(const ShardContext& context, const pb::Transaction& record,
                     CommandRunner& commands, DecideCallback decide)
    : Preparation(context, record.id(), std::move(decide)),
      commands_(commands),
      destination_(record.migration().shard()),
      pacing_timer_(context.loop),
      progress_timer_(context.loop),
      hold_timer_(context.loop) {
  const Partition& partition = *context.state.FindExportedPartition(id_.number());
  pb::ShardRequest request = MakePrepareRequest();
  pb::GarbageRange& root =
      *request.mutable_command()->mutable_prepare()->mutable_staged()->mutable_root();
  root.set_directory_key(partition.directory_key);
  root.set_first_hash(partition.range.first);
  root.set_last_hash(partition.range.last);
  GetIntentIds(destination_);
  caller_.Call(destination_, request, kProgressTimeout,
               [this](const pb::ShardReply& reply) { OnImportOpened(reply); });
}

void Migration::OnImportOpened(const pb::ShardReply& reply) {
  if (reply.outcome() != pb::ShardReply::OK) {
    const bool is_final = reply.outcome() == pb::ShardReply::FAILED;
    return Fail(is_final ? static_cast<ErrorCode>(reply.error()) : ErrorCode::kUnavailable,
                reply.message());
  }
  intent_id_ = reply.id();
  GetIntentIds(destination_).push_back(intent_id_);
  pb::ShardCommand command;
  command.set_start_copy(id_.number());
  commands_.Run(command, guard_.Wrap([this](const pb::ShardReply&) { StartCopy(); }));
}

void Migration::StartCopy() {
  if (const Partition* partition = context_.state.FindExportedPartition(id_.number())) {
    reader_.emplace(context_.state.space.tree(),
                    EntryRange{partition->directory_key, partition->range});
  }
  Advance();
}

void Migration::Advance() {
  if (is_decided()) return;
  const Partition* partition = context_.state.FindExportedPartition(id_.number());
  if (partition == nullptr) {
    RIDGEWAY_COVER("shard.export_cancelled");
    return Fail(ErrorCode::kUnavailable, "a directory operation changed the partition");
  }
  if (!reader_ || handover_) return;
  if (effects_.size() >= kChunkBytes) effect_chunks_.push_back(std::exchange(effects_, {}));
  if (effect_chunks_.size() > kMaxEffectChunkCount) {
    return Fail(ErrorCode::kUnavailable, "writes arrive faster than the destination applies them");
  }
  StreamChunks();
  if (!reader_->done() || !effect_chunks_.empty()) return;
  if (!is_hold_requested_ && unacknowledged_count_ <= 1) RequestHold();
  if (held_at_ && !context_.state.HasIntentOn(*partition)) SendLastChunk(*partition);
}

void Migration::StreamChunks() {
  while (reader_ && unacknowledged_count_ < kMaxUnacknowledgedCount) {
    pb::ImportChunk chunk;
    if (!reader_->done()) {
      if (pacing_timer_.IsRunning()) return;
      pacing_timer_.Start(kChunkInterval, [this] { Advance(); });
      EntryBatchBuilder batch;
      size_t entry_count = 0;
      reader_->Read([&](const EntryKey& key, const StoredEntry& entry) {
        batch.Add(key, entry);
        return ++entry_count < kChunkEntryCount && batch.GetSizeBytes() < kChunkBytes;
      });
      chunk.set_entries(batch.Finish());
    } else if (!effect_chunks_.empty()) {
      chunk.set_effects(std::move(effect_chunks_.front()));
      effect_chunks_.pop_front();
    } else {
      return;
    }
    SendChunk(std::move(chunk));
  }
}

void Migration::RequestHold() {
  is_hold_requested_ = true;
  pb::ShardCommand command;
  command.set_hold_export(id_.number());
  commands_.Run(command, guard_.Wrap([this](const pb::ShardReply&) {
    held_at_ = context_.loop.Now();
    hold_timer_.Start(kMaxHoldTime, [this] {
      RIDGEWAY_COVER("shard.hold_timed_out");
      Fail(ErrorCode::kUnavailable, "the destination did not prepare during the write hold");
    });
    Advance();
  }));
}

void Migration::SendLastChunk(const Partition& partition) {
  handover_.emplace();
  handover_->set_partition_version(partition.version);
  handover_->set_fence_end_time_us((Duration(context_.loop.GetWallTimeNs()) + kFenceDuration) /
                                   1us);
  handover_->set_effect_count(partition.outgoing.effect_count);
  pb::ImportChunk chunk;
  chunk.set_effects(std::move(effects_));
  *chunk.mutable_prepare() = partition.ToProto(destination_);
  chunk.set_version_clock(context_.state.space.version_clock());
  SendChunk(std::move(chunk));
}

void Migration::SendChunk(pb::ImportChunk chunk) {
  chunk.set_intent_id(intent_id_);
  chunk.set_sequence(chunk_count_++);
  ++unacknowledged_count_;
  pb::ShardRequest request;
  *request.mutable_command()->mutable_import_chunk() = std::move(chunk);
  CallWithChunk(std::move(request));
}

void Migration::CallWithChunk(pb::ShardRequest request) {
  if (is_decided()) return;
  if (!progress_timer_.IsRunning()) {
    progress_timer_.Start(kProgressTimeout, [this] {
      Fail(ErrorCode::kUnavailable, "the destination stopped accepting entries");
    });
  }
  auto owned = std::make_unique<pb::ShardRequest>(std::move(request));
  const pb::ShardRequest& sent = *owned;
  auto on_reply = [this, owned = std::move(owned)](const pb::ShardReply& reply) mutable {
    if (reply.outcome() == pb::ShardReply::FAILED) {
      return Fail(static_cast<ErrorCode>(reply.error()), reply.message());
    }
    if (reply.outcome() != pb::ShardReply::OK) {
      context_.loop.StartTimer(kResendDelay, guard_.Wrap([this, owned = std::move(owned)] {
        CallWithChunk(std::move(*owned));
      }));
      return;
    }
    --unacknowledged_count_;
    progress_timer_.Cancel();
    if (handover_ && owned->command().import_chunk().has_prepare()) return Commit(*handover_);
    Advance();
  };
  caller_.Call(destination_, sent, kProgressTimeout, std::move(on_reply), PeerLane::kBulk);
}

void Migration::Fail(ErrorCode code, std::string_view cause) {
  pb::Decide decide;
  if (held_at_) decide.set_write_pause_us((context_.loop.Now() - *held_at_) / 1us);
  Abort(std::move(decide), Status(code, fmt::format("the migration to shard {} was aborted: {}",
                                                    destination_, cause)));
}

}  // namespace ridgeway
