#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "storage/log/format.h"
#include "storage/shared_log.h"

namespace ridgeway::wal {

struct Segment {
  Generation generation = 0;
  uint64_t size_bytes = 0;
  FileIdentity identity;
  std::shared_ptr<File> file;  // Null once the segment is no longer written.
};

// Blocks.
Result<Segment> OpenSegment(FileSystem& file_system, Generation generation,
                            FileSystem::OpenMode mode = FileSystem::OpenMode::kExisting);

// Each in the order of generations.
struct SegmentFiles {
  std::deque<Segment> obsolete;
  std::deque<Segment> in_use;  // Never empty. The last one is being written.
  std::deque<Segment> spares;  // Synced, and already named for their future generations.
};

// Decides where each batch goes, and prepares spare segments on BackgroundLane::kBulk. A commit
// never waits for that: without a spare, the current segment grows.
class SegmentPool {
 public:
  SegmentPool(EventLoop& loop, FileSystem& file_system, const SharedLogOptions& options,
              const Manifest& manifest, SegmentFiles files, uint64_t write_offset);

  // Starts the next segment if a batch of `batch_bytes` does not fit the current one and a spare is
  // ready. Returns true if it did.
  bool RotateIfFull(uint64_t batch_bytes);

  // Reserves `batch_bytes` in the current segment.
  BatchLocation Allocate(uint64_t batch_bytes);

  // The last allocated batch is synced, and its header names `oldest_generation`.
  void OnBatchSynced(Generation oldest_generation);

  const Segment& GetCurrentSegment() const { return files_.in_use.back(); }
  Generation GetOldestGeneration() const { return files_.in_use.front().generation; }
  uint64_t GetRetainedBytes() const;

  // See DiskUsage and SpacePolicy.
  uint64_t GetTotalBytes() const;
  uint64_t GetUnwrittenBytes() const;
  void SetSurplusBytes(uint64_t surplus_bytes);

 private:
  bool IsNearlyFull() const { return surplus_bytes_ == 0; }

  // Runs one step of file work at a time.
  void Maintain();
  void RunStep(
      absl::AnyInvocable<Status()> step, Task on_success = [] {});
  void AddSpare(absl::AnyInvocable<Result<Segment>(Generation)> prepare);

  uint64_t GetRotationOffset() const;
  uint64_t ChooseSpareBytes() const;
  bool ShouldRecycle(const Segment& segment) const;

  EventLoop& loop_;
  FileSystem& file_system_;
  const SharedLogOptions options_;
  Manifest manifest_;
  SegmentFiles files_;
  uint64_t write_offset_;
  Generation synced_generation_;
  uint64_t surplus_bytes_ = 0;
  bool is_busy_ = false;
  Timer retry_timer_;
  CallbackGuard guard_;
};

}  // namespace ridgeway::wal
