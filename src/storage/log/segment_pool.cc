#include "storage/log/segment_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "base/coverage.h"

namespace ridgeway::wal {
namespace {

constexpr uint64_t kMinSegmentBytes = 256 << 10;
constexpr uint64_t kZeroFillChunkBytes = 1 << 20;
constexpr Duration kRetryDelay = 1s;

uint64_t SumSizes(const std::deque<Segment>& segments) {
  uint64_t total_bytes = 0;
  for (const Segment& segment : segments) total_bytes += segment.size_bytes;
  return total_bytes;
}

// Syncs each chunk, so that a log sync never queues behind a large flush.
Status FillWithZeros(File& file, uint64_t size_bytes) {
  const std::string zeros(std::min(size_bytes, kZeroFillChunkBytes), '\0');
  for (uint64_t offset = 0; offset < size_bytes; offset += zeros.size()) {
    RIDGEWAY_RETURN_IF_ERROR(
        file.Write(offset, std::string_view(zeros).substr(0, size_bytes - offset)));
    RIDGEWAY_RETURN_IF_ERROR(file.Sync());
  }
  return {};
}

Result<Segment> CreateSpare(FileSystem& file_system, Generation generation, uint64_t size_bytes) {
  auto segment = OpenSegment(file_system, generation, FileSystem::OpenMode::kCreateOrTruncate);
  if (!segment.ok()) return segment;
  if (Status status = FillWithZeros(*segment->file, size_bytes); !status.ok()) {
    // If the removal fails too, the next recovery adopts the file as a spare.
    std::ignore = file_system.Remove(GetSegmentName(generation));
    return status;
  }
  RIDGEWAY_RETURN_IF_ERROR(file_system.SyncDirectory());
  segment->size_bytes = size_bytes;
  return segment;
}

Result<Segment> Recycle(FileSystem& file_system, Generation old_generation, Generation generation) {
  RIDGEWAY_RETURN_IF_ERROR(
      file_system.Rename(GetSegmentName(old_generation), GetSegmentName(generation)));
  RIDGEWAY_RETURN_IF_ERROR(file_system.SyncDirectory());
  RIDGEWAY_COVER("log.segment_recycled");
  return OpenSegment(file_system, generation);
}

}  // namespace

Result<Segment> OpenSegment(FileSystem& file_system, Generation generation,
                            FileSystem::OpenMode mode) {
  auto file = file_system.Open(GetSegmentName(generation), mode);
  if (!file.ok()) return file.status();
  (*file)->PreferDirectIo();
  const auto size_bytes = (*file)->GetSize();
  if (!size_bytes.ok()) return size_bytes.status();
  const auto identity = (*file)->GetIdentity();
  if (!identity.ok()) return identity.status();
  return Segment{generation, *size_bytes, *identity, std::move(*file)};
}

SegmentPool::SegmentPool(EventLoop& loop, FileSystem& file_system, const SharedLogOptions& options,
                         const Manifest& manifest, SegmentFiles files, uint64_t write_offset)
    : loop_(loop),
      file_system_(file_system),
      options_(options),
      manifest_(manifest),
      files_(std::move(files)),
      write_offset_(write_offset),
      synced_generation_(GetCurrentSegment().generation),
      retry_timer_(loop) {}

bool SegmentPool::RotateIfFull(uint64_t batch_bytes) {
  if (files_.spares.empty() || write_offset_ + batch_bytes <= GetRotationOffset()) return false;
  files_.in_use.back().file.reset();
  files_.in_use.push_back(std::move(files_.spares.front()));
  files_.spares.pop_front();
  write_offset_ = 0;
  return true;
}

BatchLocation SegmentPool::Allocate(uint64_t batch_bytes) {
  Segment& segment = files_.in_use.back();
  const BatchLocation location{segment.generation, write_offset_};
  write_offset_ += batch_bytes;
  segment.size_bytes = std::max(segment.size_bytes, write_offset_);
  return location;
}

void SegmentPool::OnBatchSynced(Generation oldest_generation) {
  synced_generation_ = GetCurrentSegment().generation;
  while (files_.in_use.front().generation < oldest_generation) {
    files_.obsolete.push_back(std::move(files_.in_use.front()));
    files_.in_use.pop_front();
  }
  Maintain();
}

uint64_t SegmentPool::GetRetainedBytes() const { return SumSizes(files_.in_use); }

uint64_t SegmentPool::GetTotalBytes() const {
  return SumSizes(files_.obsolete) + SumSizes(files_.in_use) + SumSizes(files_.spares);
}

uint64_t SegmentPool::GetUnwrittenBytes() const {
  return GetCurrentSegment().size_bytes - write_offset_ + SumSizes(files_.spares);
}

void SegmentPool::SetSurplusBytes(uint64_t surplus_bytes) {
  surplus_bytes_ = surplus_bytes;
  Maintain();
}

void SegmentPool::Maintain() {
  if (is_busy_) return;
  FileSystem* file_system = &file_system_;
  const auto remove_segment = [&](Generation generation) {
    RunStep([=] { return file_system->Remove(GetSegmentName(generation)); });
  };
  if (!files_.obsolete.empty()) {
    const Segment segment = std::move(files_.obsolete.front());
    files_.obsolete.pop_front();
    if (!ShouldRecycle(segment)) return remove_segment(segment.generation);
    AddSpare([file_system, old_generation = segment.generation](Generation generation) {
      return Recycle(*file_system, old_generation, generation);
    });
  } else if (files_.spares.empty() && write_offset_ >= GetRotationOffset() / 4) {
    AddSpare([file_system, size_bytes = ChooseSpareBytes()](Generation generation) {
      return CreateSpare(*file_system, generation, size_bytes);
    });
  } else if (IsNearlyFull() && files_.spares.size() > 1) {
    remove_segment(files_.spares.back().generation);
    files_.spares.pop_back();
  } else if (manifest_.started_generation < synced_generation_ && !IsNearlyFull()) {
    manifest_.started_generation = synced_generation_;
    RunStep([file_system, manifest = manifest_] { return WriteManifest(*file_system, manifest); });
  }
}

void SegmentPool::RunStep(absl::AnyInvocable<Status()> step, Task on_success) {
  is_busy_ = true;
  auto status = std::make_shared<Status>();
  const auto resume = [this] {
    is_busy_ = false;
    Maintain();
  };
  loop_.RunInBackground(
      BackgroundLane::kBulk, [status, step = std::move(step)]() mutable { *status = step(); },
      guard_.Wrap([this, status, resume, on_success = std::move(on_success)]() mutable {
        if (status->ok()) {
          on_success();
          return resume();
        }
        // No step holds data, and a disk that is broken fails the next commit too.
        spdlog::warn("event=log_maintenance_failed error=[{}]", status->ToString());
        retry_timer_.Start(kRetryDelay, resume);
      }));
}

void SegmentPool::AddSpare(absl::AnyInvocable<Result<Segment>(Generation)> prepare) {
  // A failed attempt's generation is reused, so its file never ends up among the segments in use.
  const Generation generation =
      (files_.spares.empty() ? files_.in_use : files_.spares).back().generation + 1;
  auto spare = std::make_shared<Segment>();
  RunStep(
      [spare, prepare = std::move(prepare), generation]() mutable {
        auto segment = prepare(generation);
        if (segment.ok()) *spare = std::move(*segment);
        return segment.status();
      },
      [this, spare] { files_.spares.push_back(std::move(*spare)); });
}

uint64_t SegmentPool::GetRotationOffset() const {
  return std::max(GetCurrentSegment().size_bytes,
                  std::min(kMinSegmentBytes, options_.segment_bytes));
}

// An empty spare takes nothing from the reserve, and still lets the current segment be freed.
uint64_t SegmentPool::ChooseSpareBytes() const {
  const uint64_t size_bytes = std::min(options_.segment_bytes, 2 * GetRotationOffset());
  if (surplus_bytes_ < size_bytes) return 0;
  return size_bytes - size_bytes % manifest_.block_bytes;
}

bool SegmentPool::ShouldRecycle(const Segment& segment) const {
  if (IsNearlyFull()) return files_.spares.empty();
  const bool has_regular_size = segment.size_bytes >= options_.segment_bytes / 2 &&
                                segment.size_bytes <= 2 * options_.segment_bytes;
  // Snapshots free many segments at once, and the log needs as many again before the next ones.
  return has_regular_size &&
         (files_.spares.empty() || SumSizes(files_.spares) < options_.max_retained_bytes);
}

}  // namespace ridgeway::wal
