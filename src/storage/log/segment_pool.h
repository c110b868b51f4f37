#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "storage/atomic_file_checker.h"
#include "storage/log/segment_packer.h"
#include "storage/shared_log.h"

namespace ridgeway::wal {

// `in_use` and `spares` are in the order of generations.
struct SegmentFiles {
  std::deque<Segment> obsolete;
  std::deque<Segment> in_use;  // Never empty. The last one is being written.
  std::deque<Segment> spares;  // Synced, and already named for their future generations.
};

// Decides where each batch goes. Prepares spare segments and packs full ones on
// BackgroundExecutor::kBulk. A commit never waits for that: without a spare, the current segment
// grows. A damaged segment ends early, and is removed once it is obsolete.
class SegmentPool {
 public:
  // Runs `request_rotation` when IsRotationUrgent may have become true because of damage.
  SegmentPool(EventLoop& loop, FileSystem& file_system, const SharedLogOptions& options,
              const Manifest& manifest, SegmentFiles files, Index& index, DamageRegistry& damage,
              Task request_rotation);

  // Starts the next segment if a batch of `batch_bytes` does not fit the current one and a spare is
  // ready. Returns the segment that it has ended, with its open file.
  std::optional<Segment> RotateIfFull(uint64_t batch_bytes);

  // True if the next batch starts a segment early, so that snapshots can free the current one.
  bool IsRotationUrgent() const;

  // Reserves `batch_bytes` in the current segment.
  BatchLocation Allocate(uint64_t batch_bytes);

  // The last allocated batch is synced, and its header names `oldest_generation`.
  void OnBatchSynced(Generation oldest_generation);

  const Segment& GetCurrentSegment() const { return files_.in_use.back(); }
  Generation GetOldestGeneration() const { return files_.in_use.front().generation; }
  Generation GetOldestUnpackedGeneration() const;
  uint64_t GetRetainedBytes() const;
  uint64_t GetLargeBatchBytes() const;  // Of the segments in use with Segment::has_large_batches.
  bool HasSustainedLargeBatches() const;
  bool HasLargeBatches() const { return mean_batch_bytes_ > kLargeBatchBytes / 4; }

  // The part of the segments in use that holds no live entry data.
  uint64_t GetOverheadBytes() const;

  // See DiskUsage and SpacePolicy.
  uint64_t GetTotalBytes() const;
  uint64_t GetUnwrittenBytes() const;
  void SetFreeBytes(uint64_t free_bytes, uint64_t surplus_bytes, bool awaits_compaction);

  // See SharedLog::CreateFileChecks.
  std::vector<FileCheck> CreateFileChecks();

  // Does nothing unless the file of `location` is in use or a spare.
  void MarkDamaged(BatchLocation location, const Status& cause);

  // Returns 0 if no segment in use is damaged, or if a damaged one has no synced successor.
  Generation GetNewestDamagedGeneration() const;

 private:
  bool IsNearlyFull() const { return surplus_bytes_ == 0; }

  // Runs one step of file work at a time.
  void Maintain();
  void RunStep(absl::AnyInvocable<Status()> step,
               absl::AnyInvocable<void(const Status&)> done = {});
  void AddSpare(absl::AnyInvocable<Result<Segment>(Generation)> prepare);
  void StoreManifest();
  void RetireSegment(Segment segment);
  void CheckCurrentSegment();
  bool StartPacking();
  void RunPackingStep();
  void FinishPacking(const Status& status);

  bool ShouldEndSegment() const;
  uint64_t GetRotationOffset() const;
  uint64_t ChooseSpareBytes() const;
  bool ShouldPack(const Segment& segment) const;
  bool IsNearlyEmpty(const Segment& segment) const;
  bool ShouldPackNearlyEmptySegments() const;
  bool ShouldRecycle(const Segment& segment) const;

  EventLoop& loop_;
  FileSystem& file_system_;
  const SharedLogOptions options_;
  Manifest manifest_;
  const std::shared_ptr<AtomicFileChecker> manifest_checker_ =
      std::make_shared<AtomicFileChecker>(file_system_, kManifestName);
  SegmentFiles files_;
  Index& index_;
  DamageRegistry& damage_;
  Task request_rotation_;
  std::shared_ptr<SegmentPacker> packer_;  // Null unless a segment is being packed.
  Generation synced_generation_;
  uint64_t synced_end_offset_;  // In that generation.
  uint64_t synced_size_bytes_;
  TimePoint next_identity_check_time_;
  bool has_unchecked_commit_ = false;
  TimePoint manifest_repair_time_ = TimePoint::max();  // Of the next attempt.
  uint64_t free_bytes_ = 0;
  uint64_t surplus_bytes_ = 0;
  uint64_t mean_batch_bytes_ = 0;  // An exponential moving average.
  int64_t packing_budget_bytes_ = 0;
  bool awaits_compaction_ = false;
  bool is_busy_ = false;
  bool is_packing_check_due_ = false;  // The check visits every segment, so most commits skip it.
  Timer retry_timer_;
  CallbackGuard guard_;
};

}  // namespace ridgeway::wal
