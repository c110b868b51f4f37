#pragma once

#include <memory>
#include <optional>
#include <string>

#include "storage/log/disk_monitor.h"
#include "storage/log/format.h"
#include "storage/log/position_file.h"
#include "storage/log/segment.h"

namespace ridgeway::wal {

// Writes and syncs one batch at a time. On a full disk it uses the reserve file, and then repeats
// the write until there is space.
class CommitWriter {
 public:
  // Runs on the loop, never inside Start. An error is final.
  using Callback = absl::AnyInvocable<void(const Status&)>;

  struct Commit {
    std::shared_ptr<File> file;
    BatchLocation location;
    BatchHeader header;
    std::string batch;  // kBatchHeaderBytes of space, then the payload. Start adds the padding.
  };

  // `position_file` may be null.
  CommitWriter(EventLoop& loop, FileSystem& file_system, const Manifest& manifest,
               DiskMonitor& disk, std::unique_ptr<PositionFile> position_file, Callback on_done);

  // The caller fills it before Start, and must not use it again until the callback runs.
  Commit& GetCommit();

  // `ended_segment` is the predecessor of a segment that this commit starts.
  void Start(bool extends_file, std::optional<Segment> ended_segment);

  bool IsWaitingForSpace() const { return is_waiting_for_space_; }

 private:
  struct State;

  bool StartAsyncWrite();
  void StartBlockingWrite();
  void FinishWrite();

  EventLoop& loop_;
  FileSystem& file_system_;
  DiskMonitor& disk_;
  Callback on_done_;
  const std::shared_ptr<State> state_;  // Shared with BackgroundExecutor::kLog.
  bool is_waiting_for_space_ = false;
  TimePoint next_directory_sync_time_;
  Timer retry_timer_{loop_};
  CallbackGuard guard_;
};

}  // namespace ridgeway::wal
