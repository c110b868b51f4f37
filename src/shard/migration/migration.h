#pragma once

#include <deque>
#include <optional>
#include <string>

#include "namespace/subtree_reader.h"
#include "shard/coordination/chunk_sender.h"
#include "shard/coordination/command_runner.h"
#include "shard/coordination/preparation.h"
#include "shard/migration/boundary_queue.h"
#include "shard/migration/write_throttle.h"
#include "shard/serving/write_service.h"

namespace ridgeway {

// The source's side of one migration attempt, as the first phase of a transaction:
//  1. The destination opens an import.
//  2. A log entry proves that the source still owns the partition, and pins the tree. So a deposed
//     leader, or an attempt that was delayed, never streams entries that the destination owns.
//  3. The pinned entries stream to the destination, then the boundaries, then the effects of later
//     writes. Those are throttled if they outrun the stream.
//  4. A hold bars mutations. Once the partition's intents have drained, the boundaries that
//     have changed follow, and the last chunk prepares the partition.
// A migration that begins with its hold is inline: once the intents have drained, one call carries
// the whole partition and prepares it.
class Migration final : public Preparation {
 public:
  // Covers the drain of the partition's transactions and one commit on the destination, also when
  // the source is overloaded, which is when it has to shed the partition. See
  // journal/design/scaling.md. Only a hold whose steps are too slow for it, and still make
  // progress, lasts longer.
  static constexpr Duration kMaxHoldTime = 250ms;

  Migration(const ShardContext& context, const pb::Transaction& record, CommandRunner& commands,
            WriteService& writes, DecideCallback decide);
  ~Migration() override { writes_.ThrottleExport(id_.number(), /*is_throttled=*/false); }

  // The buffer for the effects of the write that is being applied, or null before step 2.
  std::string* GetEffectBuffer(bool may_start_chunk);

  // Takes the next steps. Must be called between log entries, so that no chunk splits a rename.
  void Advance();

  // When the hold was applied, if it was.
  std::optional<TimePoint> held_at() const { return held_at_; }

 private:
  pb::ShardRequest MakeImportRequest(const Partition& partition) const;
  bool AcceptImportReply(const pb::ShardReply& reply);
  void OnImportOpened(const pb::ShardReply& reply);
  void StartCopy();
  void QueueFullEffectChunk();
  void StreamChunks();
  bool HasFullChunks() const;
  bool IsReadyForHold() const;
  void RequestHold(const Partition& partition);
  void StartHoldTimer();
  void ThrottleWrites(uint64_t memory_limit_bytes);
  pb::Partition RecordHandover(const Partition& partition);
  void SendInline(const Partition& partition);
  void SendLastChunk(const Partition& partition);
  void OnChunkProgress(const Status& status);
  void Fail(ErrorCode code, std::string_view cause);

  CommandRunner& commands_;
  WriteService& writes_;
  const ShardId destination_;
  const Duration progress_timeout_;
  TimePoint step_start_time_;
  Duration open_latency_{};                   // Of step 1.
  std::optional<Duration> intent_wait_time_;  // For the intents that preceded the hold.
  bool is_inline_ = false;
  std::unique_ptr<ChunkSender> sender_;  // Set after step 1.
  std::optional<SubtreeReader> reader_;
  Usage copied_usage_;  // Without the effects.
  std::string effects_;
  std::deque<std::string> effect_chunks_;
  uint64_t queued_effect_bytes_ = 0;  // In `effect_chunks_`.
  WriteThrottle throttle_;
  BoundaryQueue boundaries_;
  bool are_boundaries_final_ = false;
  uint64_t last_awaited_intent_id_ = 0;
  bool is_hold_requested_ = false;
  std::optional<TimePoint> held_at_;
  std::optional<pb::Decide> handover_;  // Set once the whole partition is sent.
  StepPacer pacer_;
  Timer hold_timer_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
