#include "storage/log/disk_monitor.h"

namespace ridgeway::wal {
namespace {

constexpr Duration kMeasurementInterval = 1s;
constexpr uint64_t kMeasurementsPerReserve = 32;  // While commits write `reserve_bytes`.
constexpr uint64_t kMinFreeInodeCount = 2;        // For a snapshot and a segment.

// Blocks.
DiskUsage MeasureDisk(FileSystem& file_system, ReserveFile& reserve_file) {
  const Result<uint64_t> free_bytes = file_system.GetFreeBytes();
  return {.free_bytes = free_bytes.ok() ? *free_bytes - reserve_file.Refill(*free_bytes) : 0,
          .reserve_file_bytes = reserve_file.GetSizeBytes(),
          .lacks_inodes = file_system.GetFreeInodeCount() < kMinFreeInodeCount};
}

}  // namespace

DiskMonitor::DiskMonitor(EventLoop& loop, FileSystem& file_system, uint64_t reserve_bytes,
                         std::shared_ptr<ReserveFile> reserve_file, Callback on_measured)
    : loop_(loop),
      file_system_(file_system),
      max_unmeasured_bytes_(reserve_bytes / kMeasurementsPerReserve),
      reserve_file_(std::move(reserve_file)),
      on_measured_(std::move(on_measured)) {}

void DiskMonitor::Start() { FinishMeasurement(MeasureDisk(file_system_, *reserve_file_)); }

void DiskMonitor::RecordWrite(uint64_t byte_count, bool was_disk_full) {
  unmeasured_bytes_ += byte_count;
  if (was_disk_full || unmeasured_bytes_ >= max_unmeasured_bytes_) StartMeasurement();
}

void DiskMonitor::ReleaseReserveForRepair(uint64_t required_bytes, Task on_released) {
  auto is_released = std::make_shared<bool>();
  loop_.RunInBackground(
      BackgroundExecutor::kLog,
      [is_released, required_bytes, &file_system = file_system_, reserve_file = reserve_file_] {
        const Result<uint64_t> free_bytes = file_system.GetFreeBytes();
        *is_released =
            free_bytes.ok() && reserve_file->ReleaseForRepair(required_bytes, *free_bytes);
      },
      [is_released, on_released = std::move(on_released)]() mutable {
        if (*is_released) on_released();
      });
}

// Not on the bulk executor, which may be busy filling the disk with a snapshot.
void DiskMonitor::StartMeasurement() {
  if (std::exchange(is_measuring_, true)) return;
  unmeasured_bytes_ = 0;
  auto usage = std::make_shared<DiskUsage>();
  loop_.RunInBackground(
      BackgroundExecutor::kLog,
      [usage, &file_system = file_system_, reserve_file = reserve_file_] {
        *usage = MeasureDisk(file_system, *reserve_file);
      },
      guard_.Wrap([this, usage] { FinishMeasurement(*usage); }));
}

void DiskMonitor::FinishMeasurement(const DiskUsage& usage) {
  on_measured_(usage);
  is_measuring_ = false;
  timer_.Start(kMeasurementInterval, [this] { StartMeasurement(); });
}

}  // namespace ridgeway::wal
