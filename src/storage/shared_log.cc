#include "storage/shared_log.h"

#include <fmt/core.h>

#include "base/check.h"
#include "base/coverage.h"
#include "base/injected_bug.h"
#include "storage/log/reader.h"
#include "storage/log/recovery.h"
#include "storage/log/reserve_file.h"
#include "storage/log/space_policy.h"
#include "storage/log/write_buffer.h"

namespace ridgeway {
namespace {

using wal::RecordKind;

constexpr Duration kSealDelay = 100ms;
constexpr Duration kFullDiskRetryDelay = 100ms;
constexpr Duration kFreeSpacePollInterval = 1s;
constexpr uint64_t kFreeSpacePollsPerReserve = 32;  // While commits write `reserve_bytes`.
constexpr size_t kMaxReusedBatchBytes = 4 << 20;

// A commit costs a block, a device flush and several wake-ups, whatever its size. So a loaded loop
// spaces its commits, unless they are large already.
constexpr int kBatchingIntervalsPerCommit = 20;

// At most one of this many commits waits for a step of bulk I/O. The limit on the delay keeps
// snapshots ahead of the log on a disk that is always slow.
constexpr int kCommitsPerBulkStep = 2;
constexpr Duration kMaxBulkIoDelay = 4ms;

// A log is idle while this many commits take longer than kIdlePeriod.
constexpr uint64_t kIdleCommitCount = 50;
constexpr Duration kIdlePeriod = 1s;

// See SharedLog::GetPinningGroups. The longest delay stays below Raft's timeout for a stalled disk.
constexpr uint64_t kStateBytesPerBulkLogByte = 6;
constexpr uint64_t kBulkSegmentsBeforePinning = 4;
constexpr uint64_t kBulkSegmentsBeforeDelay = 12;
constexpr Duration kDelayPerBulkSegment = 8ms;
constexpr Duration kMaxLargeCommitInterval = 80ms;

// The one batch in flight. The log executor owns it from submission to completion.
struct Commit {
  void Encode() {
    if (!std::exchange(is_encoded, true)) FinishBatch(manifest, location, header, batch);
  }

  void Run() {
    Encode();
    status = file->Write(location.offset, batch);
    was_disk_full = status.code() == ErrorCode::kNoSpace;
    while (status.code() == ErrorCode::kNoSpace && reserve_file->ReleaseForCommit(batch.size())) {
      status = file->Write(location.offset, batch);
    }
    // A failed sync may have dropped dirty pages, so only a failed write can be repeated.
    is_retryable = status.code() == ErrorCode::kNoSpace;
    if (status.ok() && !IsBugInjected("log_skips_sync")) status = file->Sync();
  }

  wal::Manifest manifest;
  std::shared_ptr<File> file;
  std::shared_ptr<wal::ReserveFile> reserve_file;
  wal::BatchLocation location;
  wal::BatchHeader header;
  std::string batch;
  bool is_encoded = false;
  bool was_disk_full = false;
  bool is_retryable = false;
  Status status;
};

// Blocks. Refills `reserve_file`, and sets the two fields that only the file system knows.
wal::DiskUsage MeasureDisk(FileSystem& file_system, wal::ReserveFile& reserve_file) {
  const Result<uint64_t> free_bytes = file_system.GetFreeBytes();
  return {.free_bytes = free_bytes.ok() ? *free_bytes - reserve_file.Refill(*free_bytes) : 0,
          .reserve_file_bytes = reserve_file.GetSizeBytes()};
}

class SegmentedLog final : public SharedLog {
 public:
  SegmentedLog(EventLoop& loop, FileSystem& file_system, const SharedLogOptions& options,
               wal::LogState state, std::shared_ptr<wal::ReserveFile> reserve_file)
      : loop_(loop),
        file_system_(file_system),
        max_retained_bytes_(options.max_retained_bytes),
        segment_bytes_(options.segment_bytes),
        manifest_(state.manifest),
        index_(std::move(state.index)),
        buffer_(index_, options.max_group_commit_bytes),
        segments_(loop, file_system, options, manifest_, std::move(state.files), index_),
        synced_position_(state.position),
        reserve_file_(std::move(reserve_file)),
        space_policy_(options.reserve_bytes),
        poll_interval_bytes_(options.reserve_bytes / kFreeSpacePollsPerReserve) {
    commit_->manifest = manifest_;
    commit_->reserve_file = reserve_file_;
    OnDiskMeasured(MeasureDisk(file_system, *reserve_file_));
  }

  void SetHandler(Handler* handler) override { handler_ = handler; }

  LogSequence Append(GroupId group, LogIndex index, uint64_t term, uint8_t type,
                     std::string_view data) override {
    RIDGEWAY_CHECK(data.size() <= kMaxLogEntryBytes);
    return Write({RecordKind::kEntry, group, index, term, type, data});
  }

  LogSequence SetHardState(GroupId group, const LogHardState& state) override {
    return Write({RecordKind::kHardState, group, state.commit_index, state.term, state.vote});
  }

  LogSequence Compact(GroupId group, LogIndex index, uint64_t term) override {
    return Write({RecordKind::kCompact, group, index, term});
  }

  LogSequence Reset(GroupId group, LogIndex index, uint64_t term) override {
    return Write({RecordKind::kReset, group, index, term});
  }

  LogSequence RemoveGroup(GroupId group) override {
    return Write({RecordKind::kRemoveGroup, group});
  }

  LogSequence SetGroupMetadata(GroupId group, std::string_view metadata) override {
    RIDGEWAY_CHECK(metadata.size() <= kMaxLogMetadataBytes);
    return Write({.kind = RecordKind::kGroupMetadata, .group = group, .data = metadata});
  }

  LogSequence SetNodeMetadata(std::string_view metadata) override {
    RIDGEWAY_CHECK(metadata.size() <= kMaxLogMetadataBytes);
    return Write({.kind = RecordKind::kNodeMetadata, .data = metadata});
  }

  void CommitNow() override {
    if (commit_timer_.IsRunning()) {
      commit_timer_.Cancel();
      loop_.Defer(guard_.Wrap([this] { StartCommit(); }));
    }
    is_commit_urgent_ = !buffer_.IsEmpty();
  }

  void ReadEntries(GroupId group, LogIndex first_index, LogIndex last_index, size_t max_bytes,
                   ReadCallback callback) override {
    auto result = std::make_shared<Result<std::vector<LogEntry>>>(Status(
        ErrorCode::kNotFound, fmt::format("group {} has no durable entry {}", group, first_index)));
    // Segments are recycled on kBulk, whose order kRecovery shares, so only after this read.
    loop_.RunInBackground(
        BackgroundExecutor::kRecovery,
        [result, &file_system = file_system_, manifest = manifest_, group, max_bytes,
         extents = index_.FindExtents(group, first_index, last_index, max_bytes)] {
          if (extents.empty()) return;
          *result = ReadExtents(file_system, manifest, group, extents, max_bytes);
        },
        guard_.Wrap(
            [result, callback = std::move(callback)]() mutable { callback(std::move(*result)); }));
  }

  std::vector<GroupId> GetPinningGroups() const override {
    if (segments_.GetOverheadBytes() <= max_retained_bytes_ &&
        (excess_segment_count_ <= kBulkSegmentsBeforePinning || !IsBulkLoading()) &&
        space_level_ == SpaceLevel::kAllWrites) {
      return {};
    }
    const wal::Generation oldest = segments_.GetOldestGeneration();
    if (oldest == segments_.GetCurrentSegment().generation) return {};
    return index_.GetGroupsWithEntriesUpTo(oldest);
  }

  size_t GetUnsyncedBytes(GroupId group) const override { return buffer_.GetBytes(group); }
  uint64_t GetRetainedBytes() const override { return segments_.GetRetainedBytes(); }
  uint64_t GetSyncedPosition() const override { return synced_position_; }
  FileIdentity GetIdentity() const override { return index_.GetCheckpoint().log_identity; }
  const LatencyHistogram& GetCommitLatency() const override { return commit_latency_; }
  SpaceLevel GetSpaceLevel() const override {
    return is_waiting_for_space_ ? SpaceLevel::kNoWrites : space_level_;
  }

  Duration GetUnsyncedAge() const override {
    const TimePoint now = loop_.Now();
    return now - buffer_.GetOldestWriteTime().value_or(now);
  }

  bool IsBulkLoading() const override { return segments_.HasSustainedLargeBatches() && !IsIdle(); }
  bool IsIdle() const override { return was_last_period_idle_ || HasIdlePeriodElapsed(); }

  Duration GetBulkIoDelay() const override {
    if (IsIdle()) return 0ns;
    return std::min(kCommitsPerBulkStep * last_commit_latency_, kMaxBulkIoDelay);
  }

 private:
  bool HasIdlePeriodElapsed() const { return loop_.Now() >= period_start_time_ + kIdlePeriod; }

  LogSequence Write(const wal::Record& record) {
    RIDGEWAY_CHECK(handler_ != nullptr);
    // Deferred, so that one commit takes all writes of this loop iteration.
    if (!is_committing_ && !DelayCommit()) {
      is_committing_ = true;
      loop_.Defer(guard_.Wrap([this] { StartCommit(); }));
    }
    return buffer_.Add(record, loop_.Now());
  }

  Duration GetMinCommitInterval() const {
    if (is_commit_urgent_) return 0ns;
    if (payload_bytes_ < wal::kLargeBatchBytes) {
      return kBatchingIntervalsPerCommit * loop_.GetBatchingInterval();
    }
    if (excess_segment_count_ <= kBulkSegmentsBeforeDelay || !IsBulkLoading()) return 0ns;
    RIDGEWAY_COVER("log.large_commit_throttled");
    return std::min<Duration>(
        (excess_segment_count_ - kBulkSegmentsBeforeDelay) * kDelayPerBulkSegment,
        kMaxLargeCommitInterval);
  }

  // Starts a timer for the next commit and returns true, unless that commit is due.
  bool DelayCommit() {
    const Duration delay = commit_start_time_ + GetMinCommitInterval() - loop_.Now();
    if (delay <= 0ns) return false;
    RIDGEWAY_COVER("log.commit_delayed");
    is_committing_ = true;
    commit_timer_.Start(delay, [this] { StartCommit(); });
    return true;
  }

  void StartCommit() {
    is_committing_ = true;
    is_commit_urgent_ = false;
    commit_start_time_ = loop_.Now();
    std::string& batch = commit_->batch;
    batch.assign(wal::kBatchHeaderBytes, '\0');
    buffer_.StartCommit(batch);
    const bool has_rotated =
        segments_.RotateIfFull(GetBatchBytes(manifest_, batch.size() - wal::kBatchHeaderBytes));
    if (has_rotated ||
        index_.GetCheckpoint().segment_identity != segments_.GetCurrentSegment().identity) {
      batch.insert(wal::kBatchHeaderBytes, EncodeSegmentStart());
    }
    payload_bytes_ = batch.size() - wal::kBatchHeaderBytes;
    commit_->file = segments_.GetCurrentSegment().file;
    const uint64_t prewritten_bytes = segments_.GetCurrentSegment().size_bytes;
    commit_->location = segments_.Allocate(GetBatchBytes(manifest_, payload_bytes_));
    commit_->header = {synced_position_ + 1,
                       index_.GetOldestGeneration(commit_->location.generation)};
    commit_->is_encoded = false;
    const bool extends_file = segments_.GetCurrentSegment().size_bytes > prewritten_bytes;
    if (extends_file || payload_bytes_ >= wal::kLargeBatchBytes || !SubmitAsyncCommit())
      SubmitCommit();
  }

  // Saves the three wake-ups of the log executor's thread, which dominate the cost of a small
  // commit.
  bool SubmitAsyncCommit() {
    commit_->Encode();
    return file_system_.StartDurableWrite(*commit_->file, commit_->location.offset, commit_->batch,
                                          guard_.Wrap([this](const Status& status) {
                                            if (status.code() == ErrorCode::kUnavailable)
                                              return SubmitCommit();
                                            commit_->status = status;
                                            commit_->was_disk_full = false;
                                            OnCommitDone();
                                          }));
  }

  // Makes the new segment independent of the earlier ones, except for their entries.
  std::string EncodeSegmentStart() const {
    wal::Checkpoint checkpoint = index_.GetCheckpoint();
    checkpoint.segment_identity = segments_.GetCurrentSegment().identity;
    checkpoint.prewritten_bytes = segments_.GetCurrentSegment().size_bytes;
    std::string records;
    AppendCheckpoint(checkpoint, records);
    index_.AppendState(records);
    return records;
  }

  void SubmitCommit() {
    loop_.RunInBackground(
        BackgroundExecutor::kLog, [commit = commit_] { commit->Run(); },
        guard_.Wrap([this] { OnCommitDone(); }));
  }

  void OnCommitDone() {
    unpolled_bytes_ += commit_->batch.size();
    if (commit_->was_disk_full || unpolled_bytes_ >= poll_interval_bytes_) PollDisk();
    is_waiting_for_space_ = commit_->is_retryable;
    if (is_waiting_for_space_) {
      RIDGEWAY_COVER("log.commit_waits_for_space");
      retry_timer_.Start(kFullDiskRetryDelay, [this] { SubmitCommit(); });
      return;
    }
    if (!commit_->status.ok()) return handler_->OnLogFailure(commit_->status);
    RecordCommitTime();

    std::string& batch = commit_->batch;
    RIDGEWAY_CHECK(index_.ApplyBatch(
        commit_->location, std::string_view(batch).substr(wal::kBatchHeaderBytes, payload_bytes_)));
    if (batch.capacity() > kMaxReusedBatchBytes) std::string().swap(batch);
    synced_position_ = commit_->header.position;
    segments_.OnBatchSynced(commit_->header.oldest_generation);
    buffer_.FinishCommit(durable_writes_);
    is_committing_ = false;
    // The disk starts on the next batch before the handler's work.
    if (!buffer_.IsEmpty()) {
      if (!DelayCommit()) StartCommit();
    } else if (payload_bytes_ > 0 && !seal_timer_.IsRunning()) {
      ScheduleSeal();
    }
    for (const auto& [group, sequence] : durable_writes_) handler_->OnLogDurable(group, sequence);
  }

  void RecordCommitTime() {
    last_commit_latency_ = loop_.Now() - commit_start_time_;
    commit_latency_.Record(last_commit_latency_);
    if (commit_->header.position % kIdleCommitCount != 0) return;
    was_last_period_idle_ = HasIdlePeriodElapsed();
    period_start_time_ = loop_.Now();
  }

  // Damage to the last batch looks like a torn write. An empty batch after it proves that it was
  // synced, and also frees the segments that it made obsolete.
  void ScheduleSeal() {
    seal_timer_.Start(kSealDelay, [this, position = synced_position_] {
      if (is_committing_) return;
      if (position != synced_position_) return ScheduleSeal();
      StartCommit();
    });
  }

  void OnDiskMeasured(wal::DiskUsage usage) {
    usage.snapshot_bytes = handler_ == nullptr ? 0 : handler_->GetRequiredSnapshotBytes();
    const uint64_t state_bytes = handler_ == nullptr ? 0 : handler_->GetStateBytes();
    const uint64_t bulk_bytes = segments_.GetLargeBatchBytes();
    excess_segment_count_ =
        (bulk_bytes - std::min(bulk_bytes, state_bytes / kStateBytesPerBulkLogByte)) /
        segment_bytes_;
    usage.segment_bytes = segments_.GetTotalBytes();
    usage.unwritten_bytes = segments_.GetUnwrittenBytes();
    space_level_ = space_policy_.UpdateLevel(usage);
    segments_.SetSurplusBytes(space_policy_.GetSurplusBytes(usage));
    is_polling_ = false;
    free_space_timer_.Start(kFreeSpacePollInterval, [this] { PollDisk(); });
  }

  // Not on the bulk executor, which may be busy filling the disk with a snapshot.
  void PollDisk() {
    if (std::exchange(is_polling_, true)) return;
    unpolled_bytes_ = 0;
    auto usage = std::make_shared<wal::DiskUsage>();
    loop_.RunInBackground(
        BackgroundExecutor::kLog,
        [usage, &file_system = file_system_, reserve_file = reserve_file_] {
          *usage = MeasureDisk(file_system, *reserve_file);
        },
        guard_.Wrap([this, usage] { OnDiskMeasured(*usage); }));
  }

  EventLoop& loop_;
  FileSystem& file_system_;
  const uint64_t max_retained_bytes_;
  const uint64_t segment_bytes_;
  const wal::Manifest manifest_;
  Handler* handler_ = nullptr;
  wal::Index index_;
  wal::WriteBuffer buffer_;
  wal::SegmentPool segments_;
  uint64_t synced_position_;

  const std::shared_ptr<wal::ReserveFile> reserve_file_;  // Used on BackgroundExecutor::kLog.
  wal::SpacePolicy space_policy_;
  SpaceLevel space_level_ = SpaceLevel::kAllWrites;
  const uint64_t poll_interval_bytes_;
  uint64_t unpolled_bytes_ = 0;
  uint64_t excess_segment_count_ = 0;  // Those of large commits, beyond their share of the states.
  bool is_polling_ = false;
  bool is_waiting_for_space_ = false;

  bool is_committing_ = false;  // Stays true after a failure.
  bool is_commit_urgent_ = false;
  std::shared_ptr<Commit> commit_ = std::make_shared<Commit>();
  size_t payload_bytes_ = 0;  // Of the current commit, or else of the last one.
  TimePoint commit_start_time_;
  Duration last_commit_latency_{};
  TimePoint period_start_time_ = loop_.Now();  // A period has kIdleCommitCount commits.
  bool was_last_period_idle_ = false;
  LatencyHistogram commit_latency_;
  std::vector<wal::WriteBuffer::DurableWrite> durable_writes_;

  Timer commit_timer_{loop_};
  Timer seal_timer_{loop_};
  Timer retry_timer_{loop_};
  Timer free_space_timer_{loop_};
  CallbackGuard guard_;
};

}  // namespace

Result<std::unique_ptr<SharedLog>> SharedLog::Open(EventLoop& loop, FileSystem& file_system,
                                                   const SharedLogOptions& options,
                                                   RecoveredLog& recovered) {
  if (!wal::IsValidBlockSize(options.block_bytes)) {
    return Status(ErrorCode::kInvalidArgument,
                  fmt::format("block_bytes is {}, expected a power of two from 128 to 65536",
                              options.block_bytes));
  }
  RIDGEWAY_RETURN_IF_ERROR(file_system.GetFreeBytes().status());
  auto reserve_file = std::make_shared<wal::ReserveFile>(
      file_system, wal::SpacePolicy(options.reserve_bytes).GetFullReserveFileBytes());
  const wal::Manifest new_manifest{loop.GenerateRandom(),
                                   static_cast<uint32_t>(options.block_bytes)};
  auto state = RecoverLog(file_system, new_manifest, recovered);
  while (state.code() == ErrorCode::kNoSpace && reserve_file->ReleaseForRecovery()) {
    state = RecoverLog(file_system, new_manifest, recovered);
  }
  if (!state.ok()) return state.status();
  return std::unique_ptr<SharedLog>(std::make_unique<SegmentedLog>(
      loop, file_system, options, std::move(*state), std::move(reserve_file)));
}

}  // namespace ridgeway
