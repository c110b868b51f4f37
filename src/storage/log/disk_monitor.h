#pragma once

#include <memory>

#include "runtime/event_loop.h"
#include "storage/log/reserve_file.h"
#include "storage/log/space_policy.h"

namespace ridgeway::wal {

// Measures the free disk space and refills the reserve file: once a second, and more often while
// the log grows fast.
class DiskMonitor {
 public:
  // Gets a usage with only `free_bytes`, `reserve_file_bytes` and `lacks_inodes`.
  using Callback = absl::AnyInvocable<void(DiskUsage)>;

  DiskMonitor(EventLoop& loop, FileSystem& file_system, uint64_t reserve_bytes,
              std::shared_ptr<ReserveFile> reserve_file, Callback on_measured);

  // Blocks for the first measurement, and runs the callback.
  void Start();

  void RecordWrite(uint64_t byte_count, bool was_disk_full);

  // See ReserveFile::ReleaseForRepair. Runs `on_released` only after a success.
  void ReleaseReserveForRepair(uint64_t required_bytes, Task on_released);

  // After Start, only BackgroundExecutor::kLog may use it.
  const std::shared_ptr<ReserveFile>& GetReserveFile() const { return reserve_file_; }

 private:
  void StartMeasurement();
  void FinishMeasurement(const DiskUsage& usage);

  EventLoop& loop_;
  FileSystem& file_system_;
  const uint64_t max_unmeasured_bytes_;
  const std::shared_ptr<ReserveFile> reserve_file_;
  Callback on_measured_;
  uint64_t unmeasured_bytes_ = 0;
  bool is_measuring_ = false;
  Timer timer_{loop_};
  CallbackGuard guard_;
};

}  // namespace ridgeway::wal
