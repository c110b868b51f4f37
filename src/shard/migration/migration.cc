#include "shard/migration/migration.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "base/coverage.h"
#include "namespace/quota.h"
#include "shard/migration/inline_entries.h"
#include "shard/recovery/suspension.h"
#include "shard/state/quota_ceiling.h"

namespace ridgeway {
namespace {

constexpr size_t kChunkEntryCount = 256;
constexpr size_t kChunkBytes = 16 << 10;
// Between these sizes, queued effects may take as much memory as they leave free.
constexpr uint64_t kMinEffectLimitBytes = 1 << 20;
constexpr uint64_t kMaxEffectLimitBytes = 64 << 20;
constexpr Duration kMinProgressTimeout = 1s;
// By then a busy client has learnt the new route from the route feed.
constexpr Duration kFenceDuration = 2s;
// A step of the hold may take this many times its measured latency.
constexpr int kStepTimeoutFactor = 3;

// Such a latency counts only after a second sample, since one may include a pause or a failover.
bool ExtendsHold(Duration latency) {
  return kStepTimeoutFactor * latency > Migration::kMaxHoldTime;
}

}  // namespace

Migration::Migration(const ShardContext& context, const pb::Transaction& record,
                     CommandRunner& commands, WriteService& writes, DecideCallback decide)
    : Preparation(context, record.id(), std::move(decide)),
      commands_(commands),
      writes_(writes),
      destination_(record.migration().shard()),
      progress_timeout_(std::max({kMinProgressTimeout, writes.participants().GetStepTimeout(),
                                  4 * commands.commit_latency()})),
      step_start_time_(context.loop.Now()),
      pacer_(context.loop, context.state.shard(), kChunkApplyTime),
      hold_timer_(context.loop) {
  const Partition& partition = *context.state.FindExportedPartition(id_.number());
  GetIntentIds(destination_);
  if (partition.outgoing.held) {
    is_inline_ = true;
    StartHoldTimer();
    return;
  }
  // On the connection of the chunks, so that no TLS handshake falls into the write hold.
  caller_.Call(
      destination_, MakeImportRequest(partition), progress_timeout_,
      [this](const pb::ShardReply& reply) { OnImportOpened(reply); }, PeerPriority::kBulk);
}

pb::ShardRequest Migration::MakeImportRequest(const Partition& partition) const {
  pb::ShardRequest request = MakePrepareRequest();
  request.set_entry_bytes(context_.estimate_partition_bytes(partition));
  pb::ImportIntent& staged = *request.mutable_command()->mutable_prepare()->mutable_staged();
  staged.set_merges_into_parent(partition.created_by_rename);
  staged.set_change_feed_epoch(context_.state.changes.epoch());
  const GarbageQueue& queue = context_.state.name_space.store().garbage_queue();
  for (const std::string& reason : queue.header().suspensions()) {
    if (reason == kRecoverySuspension) staged.set_has_recovery_suspension(true);
    if (IsSuspensionInherited(reason) && queue.is_enabled() &&
        context_.state.feature_version >= kInheritedSuspensionsFeatureVersion) {
      staged.add_inherited_suspensions(reason);
    }
  }
  pb::GarbageRange& root = *staged.mutable_root();
  root.set_directory_key(partition.directory_key);
  root.set_first_hash(partition.range.first);
  root.set_last_hash(partition.range.last);
  return request;
}

bool Migration::AcceptImportReply(const pb::ShardReply& reply) {
  if (reply.outcome() != pb::ShardReply::OK) {
    const bool is_final = reply.outcome() == pb::ShardReply::FAILED;
    Fail(is_final ? static_cast<ErrorCode>(reply.error()) : ErrorCode::kUnavailable,
         reply.message());
    return false;
  }
  GetIntentIds(destination_).push_back(reply.id());
  return true;
}

void Migration::OnImportOpened(const pb::ShardReply& reply) {
  if (reply.timed_out()) writes_.participants().RecordTimeout(destination_);
  if (!AcceptImportReply(reply)) return;
  open_latency_ = context_.loop.Now() - step_start_time_;
  sender_ = std::make_unique<ChunkSender>(context_, destination_, reply.id(), progress_timeout_,
                                          std::bind_front(&Migration::OnChunkProgress, this));
  pb::ShardCommand command;
  command.set_start_copy(id_.number());
  commands_.Run(command, guard_.Wrap([this](const pb::ShardReply&) { StartCopy(); }));
}

void Migration::StartCopy() {
  if (const Partition* partition = context_.state.FindExportedPartition(id_.number())) {
    reader_.emplace(context_.state.name_space.tree(),
                    EntryRange{partition->directory_key, partition->range});
    boundaries_.PushChanges(partition->boundaries);
  }
  Advance();
}

std::string* Migration::GetEffectBuffer(bool may_start_chunk) {
  if (may_start_chunk) QueueFullEffectChunk();
  return reader_ ? &effects_ : nullptr;
}

void Migration::QueueFullEffectChunk() {
  if (effects_.size() < kChunkBytes) return;
  queued_effect_bytes_ += effects_.size();
  effect_chunks_.push_back(effects_);  // A copy has no spare capacity.
  effects_.clear();
}

void Migration::Advance() {
  if (is_decided()) return;
  const Partition* partition = context_.state.FindExportedPartition(id_.number());
  if (partition == nullptr) {
    RIDGEWAY_COVER("shard.export_cancelled");
    return Fail(ErrorCode::kUnavailable, "a directory operation changed the partition");
  }
  if (handover_) return;
  if (is_inline_ && !context_.state.HasIntentOn(*partition)) return SendInline(*partition);
  if (!reader_) return;
  QueueFullEffectChunk();
  const uint64_t memory_limit_bytes = std::clamp(context_.node.memory_budget.rename_bytes,
                                                 kMinEffectLimitBytes, kMaxEffectLimitBytes);
  if (queued_effect_bytes_ > memory_limit_bytes) {
    RIDGEWAY_COVER("migration.effects_exceed_memory");
    return Fail(ErrorCode::kUnavailable, "writes arrive faster than the destination applies them");
  }
  if (!reader_->done() &&
      context_.state.name_space.tree().GetPinnedBytes() > context_.node.max_pinned_bytes) {
    RIDGEWAY_COVER("migration.pins_exceed_memory");
    return Fail(ErrorCode::kUnavailable, "the source is short of memory for the copy");
  }
  const bool is_drained = held_at_ && !context_.state.HasIntentOn(*partition);
  if (is_drained && !std::exchange(are_boundaries_final_, true)) {
    boundaries_.PushChanges(partition->boundaries);
    StartHoldTimer();
  }
  StreamChunks();
  if (!is_hold_requested_ && IsReadyForHold()) RequestHold(*partition);
  if (is_drained && !HasFullChunks()) SendLastChunk(*partition);
  ThrottleWrites(memory_limit_bytes);
}

void Migration::ThrottleWrites(uint64_t memory_limit_bytes) {
  uint64_t backlog_bytes = queued_effect_bytes_;
  if (reader_->done()) {
    backlog_bytes += sender_->GetUnacknowledgedCount() * kChunkBytes;
    throttle_.FinishCopy(backlog_bytes);
  }
  // A backlog of one chunk permits the hold.
  const uint64_t max_bytes =
      std::max<uint64_t>(throttle_.GetMaxBacklogBytes(memory_limit_bytes), kChunkBytes);
  if (backlog_bytes > max_bytes) sender_->EnlargeWindow();
  writes_.ThrottleExport(id_.number(), !is_hold_requested_ && backlog_bytes > max_bytes);
}

// Under steady writes the stream never drains, so it suffices that the rest fits well into the
// hold.
bool Migration::IsReadyForHold() const {
  if (!reader_->done() || boundaries_.size_bytes() >= kChunkBytes) return false;
  if (ExtendsHold(open_latency_) && sender_->latency() == Duration::max() &&
      sender_->GetUnacknowledgedCount() > 0) {
    return false;
  }
  return (effect_chunks_.empty() && sender_->GetUnacknowledgedCount() <= 1) ||
         sender_->CanDeliverWithin(effect_chunks_.size(), kMaxHoldTime / 5);
}

// Effects and boundaries that do not fill a chunk wait for the last chunk.
bool Migration::HasFullChunks() const {
  return !reader_->done() || boundaries_.size_bytes() >= kChunkBytes || !effect_chunks_.empty();
}

void Migration::StreamChunks() {
  while (HasFullChunks() && !sender_->IsWindowFull()) {
    pb::ImportChunk chunk;
    if (!reader_->done()) {
      if (pacer_.IsRunning()) return;
      // Effects show that the partition gets many writes, whose load the migration is to move.
      pacer_.Start(effect_chunks_.empty() ? StepPacer::Priority::kBackground
                                          : StepPacer::Priority::kForeground,
                   [this] { Advance(); });
      EntryBatchBuilder batch;
      size_t entry_count = 0;
      reader_->Read([&](const EntryKey& key, const StoredEntry& entry) {
        batch.Add(key, entry);
        copied_usage_ += Usage::FromEntry(entry.attributes);
        return ++entry_count < kChunkEntryCount && batch.GetSizeBytes() < kChunkBytes;
      });
      chunk.set_entries(batch.Finish());
    } else if (boundaries_.size_bytes() >= kChunkBytes) {
      RIDGEWAY_COVER("migration.boundary_chunk");
      *chunk.mutable_boundary_changes() = boundaries_.PopChanges(kChunkBytes);
    } else {
      queued_effect_bytes_ -= effect_chunks_.front().size();
      chunk.set_effects(std::move(effect_chunks_.front()));
      effect_chunks_.pop_front();
    }
    throttle_.RecordSentBytes(chunk.ByteSizeLong());
    sender_->Send(std::move(chunk));
  }
}

// The hold waits for all intents, so it starts only after the present ones have proved to end.
void Migration::RequestHold(const Partition& partition) {
  if (!hold_timer_.IsRunning()) {
    step_start_time_ = context_.loop.Now();
    last_awaited_intent_id_ = context_.state.last_intent_id;
    hold_timer_.Start(progress_timeout_, [this] {
      Fail(ErrorCode::kUnavailable, "a transaction on the partition did not end");
    });
  }
  if (context_.state.HasIntentOn(partition, last_awaited_intent_id_)) return;
  hold_timer_.Cancel();
  const Duration wait_time = context_.loop.Now() - step_start_time_;
  const bool needs_second_sample = !intent_wait_time_ && ExtendsHold(wait_time);
  intent_wait_time_ = std::min(wait_time, intent_wait_time_.value_or(wait_time));
  if (needs_second_sample) return RequestHold(partition);
  is_hold_requested_ = true;
  pb::ShardCommand command;
  command.set_hold_export(id_.number());
  commands_.Run(command, guard_.Wrap([this](const pb::ShardReply&) {
    StartHoldTimer();
    Advance();
  }));
}

// Runs again after each step of the hold.
void Migration::StartHoldTimer() {
  const TimePoint now = context_.loop.Now();
  if (!held_at_) held_at_ = now;
  Duration latency = sender_ ? std::min(open_latency_, sender_->latency()) : 0ns;
  if (!are_boundaries_final_) latency = std::max(latency, intent_wait_time_.value_or(0ns));
  hold_timer_.Start(std::max(*held_at_ + kMaxHoldTime - now, kStepTimeoutFactor * latency), [this] {
    RIDGEWAY_COVER("shard.hold_timed_out");
    const Partition* partition = context_.state.FindExportedPartition(id_.number());
    const bool has_intent = partition != nullptr && context_.state.HasIntentOn(*partition);
    Fail(ErrorCode::kUnavailable,
         fmt::format("{} during the write hold; the source's last commit took {} ms",
                     has_intent ? "a transaction on the partition did not end"
                                : "the destination did not prepare",
                     commands_.commit_latency() / 1ms));
  });
}

// Returns the partition as the destination must prepare it.
pb::Partition Migration::RecordHandover(const Partition& partition) {
  handover_.emplace();
  handover_->set_partition_version(partition.version);
  // Few clients know the route of a boundary that a rename made, and the fence table is limited.
  if (!partition.created_by_rename) {
    // In whole seconds, so that the fences of one split become one.
    const std::chrono::microseconds end_time(
        context_.node.time.GetIssueTimeUs(context_.loop.Now() + kFenceDuration));
    handover_->set_fence_end_time_us(std::chrono::ceil<std::chrono::seconds>(end_time) / 1us);
  }
  handover_->set_effect_count(partition.outgoing.effect_count);
  pb::Partition prepared = partition.ToProtoWithoutBoundaries(destination_);
  if (partition.quota && !partition.quota->is_exact()) {
    if (is_inline_) {
      copied_usage_ =
          CountUsage(context_.state.name_space.tree(), {partition.directory_key, partition.range})
              .value_or(Usage());
    }
    copied_usage_.CopyTo(*handover_->mutable_counted_usage());
    copied_usage_.CopyTo(*prepared.mutable_counted_usage());
  }
  *handover_->mutable_exported_restrictions() = ExportCeilings(context_.state, partition, prepared);
  return prepared;
}

void Migration::SendInline(const Partition& partition) {
  const Namespace& name_space = context_.state.name_space;
  std::optional<std::string> entries = EncodeInlineEntries(
      name_space.tree(), {partition.directory_key, partition.range}, kMaxInlineBytes);
  if (!entries) return Fail(ErrorCode::kUnavailable, "the partition is too large for one message");
  pb::ShardRequest request = MakeImportRequest(partition);
  pb::ImportIntent& staged = *request.mutable_command()->mutable_prepare()->mutable_staged();
  staged.set_inline_entries(*std::move(entries));
  *staged.mutable_boundary_changes() = DiffBoundaries({}, partition.boundaries);
  *staged.mutable_prepared() = RecordHandover(partition);
  staged.set_version_clock(name_space.version_clock());
  staged.set_id_base(name_space.id_base());
  *staged.mutable_garbage_settings() = name_space.store().garbage_queue().header().settings();
  caller_.Call(destination_, request, kMaxHoldTime, [this](const pb::ShardReply& reply) {
    if (AcceptImportReply(reply)) Commit(*handover_);
  });
}

void Migration::SendLastChunk(const Partition& partition) {
  pb::ImportChunk chunk;
  chunk.set_effects(std::move(effects_));
  *chunk.mutable_boundary_changes() = boundaries_.PopChanges(kChunkBytes);
  *chunk.mutable_prepare() = RecordHandover(partition);
  chunk.set_version_clock(context_.state.name_space.version_clock());
  chunk.set_id_base(context_.state.name_space.id_base());
  *chunk.mutable_garbage_settings() =
      context_.state.name_space.store().garbage_queue().header().settings();
  sender_->Send(std::move(chunk));
}

void Migration::OnChunkProgress(const Status& status) {
  if (sender_->has_timed_out()) writes_.participants().RecordTimeout(destination_);
  if (!status.ok()) return Fail(status.code(), status.message());
  if (handover_ && sender_->GetUnacknowledgedCount() == 0) return Commit(*handover_);
  if (held_at_) StartHoldTimer();
  Advance();
}

void Migration::Fail(ErrorCode code, std::string_view cause) {
  reader_.reset();  // The application of the decision may wait for its pinned pages.
  pb::Decide decide;
  if (held_at_) decide.set_write_pause_us((context_.loop.Now() - *held_at_) / 1us);
  Abort(std::move(decide), Status(code, fmt::format("the migration to shard {} was aborted: {}",
                                                    destination_, cause)));
}

}  // namespace ridgeway
