#include "storage/log/commit_writer.h"

#include "base/coverage.h"
#include "base/injected_bug.h"

namespace ridgeway::wal {
namespace {

constexpr Duration kFullDiskRetryDelay = 100ms;
// Bounds the age of the name that a power loss can give back to a PositionFile.
constexpr Duration kDirectorySyncInterval = 100ms;

}  // namespace

struct CommitWriter::State {
  void Encode() {
    if (std::exchange(is_encoded, true)) return;
    FinishBatch(manifest, commit.location, commit.header, commit.batch);
  }

  void WriteAndSync() {
    Encode();
    status = commit.file->Write(commit.location.offset, commit.batch);
    was_disk_full = status.code() == ErrorCode::kNoSpace;
    while (status.code() == ErrorCode::kNoSpace &&
           reserve_file->ReleaseForCommit(commit.batch.size())) {
      status = commit.file->Write(commit.location.offset, commit.batch);
    }
    // A failed sync may have dropped dirty pages, so only a failed write can be repeated.
    is_retryable = status.code() == ErrorCode::kNoSpace;
    if (status.ok() && !IsBugInjected("log_skips_sync")) status = commit.file->Sync();
    if (status.ok() && ended_segment) {
      // The commit is durable without the block, so another failure is ignored.
      while (WriteEndBlock(manifest, *ended_segment).code() == ErrorCode::kNoSpace) {
        if (!reserve_file->ReleaseForCommit(manifest.block_bytes)) break;
      }
      ended_segment.reset();
    }
    if (status.ok() && position_file != nullptr) {
      status = position_file->RecordPosition(commit.header.position, syncs_directory);
    }
  }

  Manifest manifest;
  std::shared_ptr<ReserveFile> reserve_file;
  std::unique_ptr<PositionFile> position_file;
  Commit commit;
  std::optional<Segment> ended_segment;
  bool syncs_directory = false;
  bool is_encoded = false;
  bool was_disk_full = false;
  bool is_retryable = false;
  Status status;
};

CommitWriter::CommitWriter(EventLoop& loop, FileSystem& file_system, const Manifest& manifest,
                           DiskMonitor& disk, std::unique_ptr<PositionFile> position_file,
                           Callback on_done)
    : loop_(loop),
      file_system_(file_system),
      disk_(disk),
      on_done_(std::move(on_done)),
      state_(std::make_shared<State>(
          State{manifest, disk.GetReserveFile(), std::move(position_file)})) {}

CommitWriter::Commit& CommitWriter::GetCommit() { return state_->commit; }

// The wake-ups of the log executor's thread dominate the cost of a small commit.
void CommitWriter::Start(bool extends_file, std::optional<Segment> ended_segment) {
  state_->ended_segment = std::move(ended_segment);
  state_->is_encoded = false;
  if (state_->position_file != nullptr) {
    state_->syncs_directory = loop_.Now() >= next_directory_sync_time_;
    if (state_->syncs_directory) next_directory_sync_time_ = loop_.Now() + kDirectorySyncInterval;
    return StartBlockingWrite();
  }
  const bool is_large = state_->commit.batch.size() >= kBatchHeaderBytes + kLargeBatchBytes;
  if (extends_file || is_large || state_->ended_segment || !StartAsyncWrite()) StartBlockingWrite();
}

bool CommitWriter::StartAsyncWrite() {
  state_->Encode();
  const Commit& commit = state_->commit;
  const auto finish_write = [this](const Status& status) {
    if (status.code() == ErrorCode::kUnavailable) return StartBlockingWrite();
    state_->status = status;
    state_->was_disk_full = false;
    FinishWrite();
  };
  return file_system_.StartDurableWrite(*commit.file, commit.location.offset, commit.batch,
                                        guard_.Wrap(finish_write));
}

void CommitWriter::StartBlockingWrite() {
  loop_.RunInBackground(
      BackgroundExecutor::kLog, [state = state_] { state->WriteAndSync(); },
      guard_.Wrap([this] { FinishWrite(); }));
}

void CommitWriter::FinishWrite() {
  disk_.RecordWrite(state_->commit.batch.size(), state_->was_disk_full);
  is_waiting_for_space_ = state_->is_retryable;
  if (!is_waiting_for_space_) return on_done_(std::exchange(state_->status, {}));
  RIDGEWAY_COVER("log.commit_waits_for_space");
  retry_timer_.Start(kFullDiskRetryDelay, [this] { StartBlockingWrite(); });
}

}  // namespace ridgeway::wal
