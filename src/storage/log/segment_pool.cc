#include "storage/log/segment_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "base/coverage.h"
#include "storage/atomic_file.h"
#include "storage/log/segment_verifier.h"

namespace ridgeway::wal {
namespace {

constexpr uint64_t kMinSegmentBytes = 256 << 10;
constexpr uint64_t kZeroFillChunkBytes = 256 << 10;
constexpr size_t kMaxSpareCount = 4;
constexpr uint64_t kMeanBatchCount = 256;

// A segment counts as at least this fraction of segment_bytes, which bounds the number of files.
constexpr uint64_t kMaxPackingRatio = 16;
// Above the number at which BulkLoadLimiter forces snapshots, and below the one at which it
// throttles.
constexpr uint64_t kMaxPinnedSegmentCount = 8;
constexpr uint64_t kEarlyRotationsPerReserve = 64;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kMinIdentityCheckInterval = 500ms;
constexpr Duration kManifestRepairInterval = 10s;  // Leaves time for steps that free disk space.
constexpr uint64_t kMaxUnpackedPercent = 1;        // Of the free space.

// A token bucket spreads the reads of packing: each committed byte allows this many, and each
// measurement of the free space fills the bucket.
constexpr int64_t kPackedBytesPerCommittedByte = 3;
constexpr int64_t kMaxPackingBudgetBytes = 1 << 20;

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
  auto segment = OpenSegment(file_system, {generation}, FileSystem::OpenMode::kCreateOrTruncate);
  if (!segment.ok()) return segment;
  if (Status status = FillWithZeros(*segment->file, size_bytes); !status.ok()) {
    // If the removal fails too, the next recovery adopts the file as a spare.
    std::ignore = file_system.Remove(GetSegmentName(generation));
    return status;
  }
  RIDGEWAY_RETURN_IF_ERROR(MarkSegmentAsOriginal(*segment));
  RIDGEWAY_RETURN_IF_ERROR(file_system.SyncDirectory());
  segment->size_bytes = size_bytes;
  return segment;
}

Result<Segment> Recycle(FileSystem& file_system, Generation old_generation, Generation generation) {
  RIDGEWAY_RETURN_IF_ERROR(
      file_system.Rename(GetSegmentName(old_generation), GetSegmentName(generation)));
  RIDGEWAY_RETURN_IF_ERROR(file_system.SyncDirectory());
  RIDGEWAY_COVER("log.segment_recycled");
  auto segment = OpenSegment(file_system, {generation});
  if (!segment.ok()) return segment;
  // A checkpoint will record its size, which an unsynced end block may have raised.
  RIDGEWAY_RETURN_IF_ERROR(segment->file->Sync());
  RIDGEWAY_RETURN_IF_ERROR(MarkSegmentAsOriginal(*segment));
  return segment;
}

}  // namespace

SegmentPool::SegmentPool(EventLoop& loop, FileSystem& file_system, const SharedLogOptions& options,
                         const Manifest& manifest, SegmentFiles files, Index& index,
                         DamageRegistry& damage, Task request_rotation)
    : loop_(loop),
      file_system_(file_system),
      options_(options),
      manifest_(manifest),
      files_(std::move(files)),
      index_(index),
      damage_(damage),
      request_rotation_(std::move(request_rotation)),
      synced_generation_(GetCurrentSegment().generation),
      synced_end_offset_(GetCurrentSegment().end_offset),
      synced_size_bytes_(GetCurrentSegment().size_bytes),
      retry_timer_(loop) {}

std::optional<Segment> SegmentPool::RotateIfFull(uint64_t batch_bytes) {
  const bool is_full = GetCurrentSegment().end_offset + batch_bytes > GetRotationOffset();
  if (files_.spares.empty() || (!is_full && !IsRotationUrgent())) return std::nullopt;
  Segment ended_segment = files_.in_use.back();
  files_.in_use.back().file.reset();
  files_.in_use.back().has_large_batches = HasLargeBatches();
  files_.in_use.push_back(std::move(files_.spares.front()));
  files_.spares.pop_front();
  return ended_segment;
}

bool SegmentPool::IsRotationUrgent() const { return ShouldEndSegment() && !files_.spares.empty(); }

bool SegmentPool::ShouldEndSegment() const {
  if (GetCurrentSegment().is_damaged) return true;
  return awaits_compaction_ &&
         GetCurrentSegment().end_offset >= options_.reserve_bytes / kEarlyRotationsPerReserve;
}

BatchLocation SegmentPool::Allocate(uint64_t batch_bytes) {
  Segment& segment = files_.in_use.back();
  const BatchLocation location{segment.generation, segment.end_offset};
  mean_batch_bytes_ = ((kMeanBatchCount - 1) * mean_batch_bytes_ + batch_bytes) / kMeanBatchCount;
  packing_budget_bytes_ = std::min(
      kMaxPackingBudgetBytes,
      packing_budget_bytes_ + kPackedBytesPerCommittedByte * static_cast<int64_t>(batch_bytes));
  segment.end_offset += batch_bytes;
  segment.size_bytes = std::max(segment.size_bytes, segment.end_offset);
  return location;
}

void SegmentPool::OnBatchSynced(Generation oldest_generation) {
  is_packing_check_due_ |= synced_generation_ != GetCurrentSegment().generation;
  synced_generation_ = GetCurrentSegment().generation;
  has_unchecked_commit_ = true;
  synced_end_offset_ = GetCurrentSegment().end_offset;
  synced_size_bytes_ = GetCurrentSegment().size_bytes;
  while (files_.in_use.front().generation < oldest_generation) {
    index_.EraseUsage(files_.in_use.front().generation);
    RetireSegment(std::move(files_.in_use.front()));
    files_.in_use.pop_front();
  }
  Maintain();
}

Generation SegmentPool::GetOldestUnpackedGeneration() const {
  return std::ranges::find(files_.in_use, 0, &Segment::pack_count)->generation;
}

uint64_t SegmentPool::GetRetainedBytes() const { return SumSizes(files_.in_use); }

uint64_t SegmentPool::GetLargeBatchBytes() const {
  uint64_t total_bytes = 0;
  for (const Segment& segment : files_.in_use) {
    if (segment.has_large_batches) total_bytes += segment.size_bytes;
  }
  return total_bytes;
}

bool SegmentPool::HasSustainedLargeBatches() const {
  const auto newest = files_.in_use.rbegin();
  return HasLargeBatches() && files_.in_use.size() > 2 && newest[1].has_large_batches &&
         newest[2].has_large_batches;
}

uint64_t SegmentPool::GetOverheadBytes() const {
  uint64_t total_bytes = 0;
  for (const Segment& segment : files_.in_use) {
    const uint64_t size_bytes =
        std::max(segment.size_bytes, options_.segment_bytes / kMaxPackingRatio);
    total_bytes +=
        size_bytes - std::min(size_bytes, index_.GetUsage(segment.generation).live_bytes);
  }
  return total_bytes;
}

uint64_t SegmentPool::GetTotalBytes() const {
  return SumSizes(files_.obsolete) + SumSizes(files_.in_use) + SumSizes(files_.spares);
}

uint64_t SegmentPool::GetUnwrittenBytes() const {
  return GetCurrentSegment().size_bytes - GetCurrentSegment().end_offset + SumSizes(files_.spares);
}

void SegmentPool::SetFreeBytes(uint64_t free_bytes, uint64_t surplus_bytes,
                               bool awaits_compaction) {
  awaits_compaction_ = awaits_compaction;
  free_bytes_ = free_bytes;
  surplus_bytes_ = surplus_bytes;
  packing_budget_bytes_ = kMaxPackingBudgetBytes;
  is_packing_check_due_ = true;
  Maintain();
  if (loop_.Now() >= next_identity_check_time_ && std::exchange(has_unchecked_commit_, false)) {
    CheckCurrentSegment();
  }
}

// If another program has removed or replaced the file, each further commit is lost too. So this
// does not wait for the next pass over all files.
void SegmentPool::CheckCurrentSegment() {
  next_identity_check_time_ = TimePoint::max();
  Segment segment = GetCurrentSegment();
  segment.end_offset = segment.size_bytes = 0;  // The verifier reads no block.
  auto status = std::make_shared<Status>();
  loop_.RunInBackground(
      BackgroundExecutor::kBulk,
      [status, verifier = SegmentVerifier(file_system_, manifest_, segment)]() mutable {
        *status = verifier.VerifyNextRange().status();
      },
      guard_.Wrap([this, status, location = segment.GetLocation(0)] {
        next_identity_check_time_ = loop_.Now() + kMinIdentityCheckInterval;
        // With io_error, the process may only lack a free descriptor.
        if (!status->ok() && status->code() != ErrorCode::kIoError) MarkDamaged(location, *status);
      }));
}

std::vector<FileCheck> SegmentPool::CreateFileChecks() {
  std::vector<FileCheck> checks;
  const auto add_check = [&](const Segment& segment) {
    checks.push_back({segment.size_bytes,
                      std::bind_front(&SegmentVerifier::VerifyNextRange,
                                      SegmentVerifier(file_system_, manifest_, segment)),
                      std::bind_front(&SegmentPool::MarkDamaged, this, segment.GetLocation(0))});
  };
  for (Segment segment : files_.in_use) {
    if (segment.generation == synced_generation_) {
      segment.end_offset = synced_end_offset_;
      segment.size_bytes = synced_size_bytes_;
    }
    if (segment.generation <= synced_generation_) add_check(segment);
  }
  std::ranges::for_each(files_.spares, add_check);
  const auto repair_manifest = [this](const std::string& name, const Status& error) {
    damage_.RecordDamage(name, error);
    manifest_repair_time_ = loop_.Now();
    Maintain();
  };
  manifest_checker_->AddChecks(repair_manifest, checks);
  return checks;
}

void SegmentPool::MarkDamaged(BatchLocation location, const Status& cause) {
  for (std::deque<Segment>* segments : {&files_.in_use, &files_.spares}) {
    const auto segment = std::ranges::find(*segments, location.generation, &Segment::generation);
    if (segment == segments->end() || segment->pack_count != location.pack_count) continue;
    segment->is_damaged = true;
    damage_.RecordDamage(segment->GetName(), cause);
  }
  Maintain();
  request_rotation_();
}

Generation SegmentPool::GetNewestDamagedGeneration() const {
  const auto newest =
      std::find_if(files_.in_use.rbegin(), files_.in_use.rend(), std::mem_fn(&Segment::is_damaged));
  return newest == files_.in_use.rend() || newest->generation >= synced_generation_
             ? 0
             : newest->generation;
}

// No recovery reads `segment` any more.
void SegmentPool::RetireSegment(Segment segment) {
  if (segment.is_damaged) damage_.RecordRepair(segment.GetName());
  files_.obsolete.push_back(std::move(segment));
}

void SegmentPool::StoreManifest() {
  manifest_.started_generation = synced_generation_;
  if (manifest_repair_time_ <= loop_.Now())
    manifest_repair_time_ = loop_.Now() + kManifestRepairInterval;
  RunStep(
      [&file_system = file_system_, checker = manifest_checker_, manifest = manifest_] {
        return checker->TrackWrite([&] { return WriteManifest(file_system, manifest); });
      },
      [this](const Status& status) {
        if (!status.ok()) return;
        manifest_repair_time_ = TimePoint::max();
        for (const std::string& name : GetCopyNames(kManifestName)) damage_.RecordRepair(name);
      });
}

void SegmentPool::Maintain() {
  if (is_busy_) return;
  FileSystem* file_system = &file_system_;
  const auto remove_segment = [&](const Segment& segment) {
    RunStep([file_system, name = segment.GetName(), is_damaged = segment.is_damaged] {
      RIDGEWAY_RETURN_IF_ERROR(file_system->Remove(name));
      // A recovery opens the obsolete segments too.
      return is_damaged ? file_system->SyncDirectory() : Status();
    });
  };
  if (packer_ != nullptr && packer_->GetPackedSegment().generation < GetOldestGeneration()) {
    RIDGEWAY_COVER("log.packing_cancelled");
    RunStep([packer = std::move(packer_)] { return packer->Abandon(); });
  } else if (!files_.obsolete.empty()) {
    const Segment segment = std::move(files_.obsolete.front());
    files_.obsolete.pop_front();
    if (!ShouldRecycle(segment)) return remove_segment(segment);
    AddSpare([file_system, old_generation = segment.generation](Generation generation) {
      return Recycle(*file_system, old_generation, generation);
    });
  } else if (files_.spares.empty() &&
             (GetCurrentSegment().end_offset >= GetRotationOffset() / 4 || ShouldEndSegment())) {
    AddSpare([file_system, size_bytes = ChooseSpareBytes()](Generation generation) {
      return CreateSpare(*file_system, generation, size_bytes);
    });
  } else if ((IsNearlyFull() && files_.spares.size() > 1) ||
             std::ranges::any_of(files_.spares, &Segment::is_damaged)) {
    damage_.RecordRepair(files_.spares.back().GetName());
    remove_segment(files_.spares.back());
    files_.spares.pop_back();
  } else if ((manifest_.started_generation < synced_generation_ && !IsNearlyFull()) ||
             manifest_repair_time_ <= loop_.Now()) {
    StoreManifest();
  } else if (packing_budget_bytes_ > 0 && (packer_ != nullptr || StartPacking())) {
    RunPackingStep();
  }
}

// The newest segment goes first, because it frees a spare and its entries stay live the longest.
bool SegmentPool::StartPacking() {
  if (!std::exchange(is_packing_check_due_, false)) return false;
  // Snapshots soon free a short log. During a bulk load, they need all of the executor.
  const uint64_t max_unpacked_bytes =
      std::min(options_.min_packing_bytes, surplus_bytes_ / 100 * kMaxUnpackedPercent);
  const bool packs_all = GetRetainedBytes() > max_unpacked_bytes && !HasLargeBatches();
  const bool packs_nearly_empty = ShouldPackNearlyEmptySegments();
  const auto source =
      std::find_if(files_.in_use.rbegin(), files_.in_use.rend(), [&](const Segment& segment) {
        return ((packs_all && segment.end_offset <= surplus_bytes_) ||
                (packs_nearly_empty && IsNearlyEmpty(segment))) &&
               ShouldPack(segment);
      });
  if (source == files_.in_use.rend()) return false;
  packer_ = std::make_shared<SegmentPacker>(file_system_, manifest_, index_, *source,
                                            options_.max_group_commit_bytes);
  return true;
}

void SegmentPool::RunPackingStep() {
  RunStep([packer = packer_] { return packer->PackNextBatch(); },
          [this, read_bytes = packer_->GetReadBytes()](const Status& status) {
            packing_budget_bytes_ -= static_cast<int64_t>(packer_->GetReadBytes() - read_bytes);
            if (!status.ok() || packer_->IsComplete()) FinishPacking(status);
          });
}

// Reads that are queued for the source run before the step that removes or recycles it.
void SegmentPool::FinishPacking(const Status& status) {
  const std::shared_ptr<SegmentPacker> packer = std::move(packer_);
  Segment segment = packer->GetPackedSegment();
  is_packing_check_due_ = true;
  const auto source = std::ranges::find(files_.in_use, segment.generation, &Segment::generation);
  if (source != files_.in_use.end() && status.code() == ErrorCode::kCorruption) {
    MarkDamaged(source->GetLocation(0), status);
  }
  if (!status.ok()) return;
  if (source != files_.in_use.end()) {
    RIDGEWAY_COVER("log.segment_packed");
    index_.RelocateExtents(packer->GetMergedBatches());
    std::swap(*source, segment);
  }
  RetireSegment(std::move(segment));
}

void SegmentPool::RunStep(absl::AnyInvocable<Status()> step,
                          absl::AnyInvocable<void(const Status&)> done) {
  is_busy_ = true;
  auto status = std::make_shared<Status>();
  const auto resume = [this] {
    is_busy_ = false;
    Maintain();
  };
  loop_.RunInBackground(
      BackgroundExecutor::kBulk, [status, step = std::move(step)]() mutable { *status = step(); },
      guard_.Wrap([this, status, resume, done = std::move(done)]() mutable {
        if (done) done(*status);
        if (status->ok()) return resume();
        // No step holds data, and a disk that is broken fails the next commit too.
        spdlog::warn("event=log_maintenance_failed error=[{}]", status->ToString());
        damage_.RecordRepairFailure(*status);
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
      [this, spare](const Status& status) {
        if (status.ok()) files_.spares.push_back(std::move(*spare));
        if (GetCurrentSegment().is_damaged) request_rotation_();
      });
}

uint64_t SegmentPool::GetRotationOffset() const {
  const bool should_extend = HasLargeBatches() && surplus_bytes_ >= options_.segment_bytes;
  const uint64_t min_bytes = should_extend ? options_.segment_bytes : kMinSegmentBytes;
  return std::max(GetCurrentSegment().size_bytes, std::min(min_bytes, options_.segment_bytes));
}

// An empty spare takes nothing from the reserve, and still lets the current segment be freed. For
// batches of many blocks, writing zeros first costs more than extending the file.
uint64_t SegmentPool::ChooseSpareBytes() const {
  const uint64_t size_bytes = std::min(options_.segment_bytes, 2 * GetRotationOffset());
  if (surplus_bytes_ < size_bytes || HasLargeBatches()) return 0;
  return size_bytes - size_bytes % manifest_.block_bytes;
}

// Each repetition at least halves a segment, so together they write less than the first packing.
bool SegmentPool::ShouldPack(const Segment& segment) const {
  if (segment.generation >= synced_generation_ || segment.is_damaged) return false;
  const SegmentUsage usage = index_.GetUsage(segment.generation);
  return (segment.pack_count == 0 && !segment.has_large_batches) ||
         usage.live_bytes < usage.stored_bytes / 2;
}

// Unlike the padding of small commits, discarded entries do not wait for a snapshot of their group.
bool SegmentPool::IsNearlyEmpty(const Segment& segment) const {
  const SegmentUsage usage = index_.GetUsage(segment.generation);
  return usage.live_bytes <= usage.stored_bytes / kMaxPackingRatio;
}

// A group that cannot compact its log, such as one without a majority, pins all later segments.
bool SegmentPool::ShouldPackNearlyEmptySegments() const {
  if (free_bytes_ < 2 * options_.segment_bytes / kMaxPackingRatio) return false;
  uint64_t pinned_bytes = 0;
  for (const Segment& segment : files_.in_use) {
    if (IsNearlyEmpty(segment) && ShouldPack(segment)) pinned_bytes += segment.size_bytes;
  }
  return pinned_bytes > std::min(surplus_bytes_, kMaxPinnedSegmentCount * options_.segment_bytes);
}

bool SegmentPool::ShouldRecycle(const Segment& segment) const {
  if (segment.is_damaged) return false;
  if (segment.pack_count > 0 || segment.size_bytes > 2 * options_.segment_bytes) return false;
  if (IsNearlyFull()) return files_.spares.empty();
  return segment.size_bytes >= options_.segment_bytes / 2 && files_.spares.size() < kMaxSpareCount;
}

}  // namespace ridgeway::wal
