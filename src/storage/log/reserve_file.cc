#include "storage/log/reserve_file.h"

#include <algorithm>
#include <utility>

#include "base/coverage.h"

namespace ridgeway::wal {

ReserveFile::ReserveFile(FileSystem& file_system, uint64_t full_size_bytes)
    : file_system_(file_system), full_size_bytes_(full_size_bytes) {
  Open(FileSystem::OpenMode::kExisting);
}

// The next call repeats a refill that fails, and a broken disk fails the next commit.
uint64_t ReserveFile::Refill(uint64_t free_bytes) {
  if (size_bytes_ >= full_size_bytes_ || free_bytes < 2 * full_size_bytes_) return 0;
  if (file_ == nullptr) Open(FileSystem::OpenMode::kCreateOrTruncate);
  const uint64_t initial_size_bytes = size_bytes_;
  while (file_ != nullptr && size_bytes_ < full_size_bytes_) {
    const uint64_t size_bytes = std::min(size_bytes_ + GetExtentBytes(), full_size_bytes_);
    if (!file_->Allocate(size_bytes).ok()) break;
    size_bytes_ = size_bytes;
  }
  return size_bytes_ - initial_size_bytes;
}

bool ReserveFile::ReleaseForRepair(uint64_t required_bytes, uint64_t free_bytes) {
  required_bytes += full_size_bytes_ / 16;  // For small files, and the file system's own blocks.
  return free_bytes < required_bytes && Shrink(required_bytes - free_bytes, full_size_bytes_ / 4);
}

void ReserveFile::Open(FileSystem::OpenMode mode) {
  auto file = file_system_.Open("reserve", mode);
  if (!file.ok()) return;
  file_ = *std::move(file);
  if (const auto size_bytes = file_->GetSize(); size_bytes.ok()) size_bytes_ = *size_bytes;
}

bool ReserveFile::Shrink(uint64_t byte_count, uint64_t min_size_bytes) {
  if (file_ == nullptr || size_bytes_ < min_size_bytes + byte_count) return false;
  if (!file_->Truncate(size_bytes_ - byte_count).ok()) return false;
  RIDGEWAY_COVER("log.reserve_used");
  size_bytes_ -= byte_count;
  return true;
}

}  // namespace ridgeway::wal
