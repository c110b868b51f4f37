#include "runtime/linux/files/original_mark.h"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <optional>

#include "base/descriptor.h"

namespace ridgeway {
namespace {

constexpr int64_t kMinMarkOffset = int64_t{1} << 39;  // No marked file grows to this size.
constexpr int64_t kMarkAlignment = 64 << 10;
constexpr int64_t kMarkOffsetCount = 1 << 20;
// FUSE with a write-back cache sets the modification time of a write only during the next sync.
constexpr std::chrono::milliseconds kMaxWriteBackDelay{100};

// tmpfs lists no extents, but the mark is all that a file there has beyond its size. Unlike other
// file systems, it applies RLIMIT_FSIZE to the mark.
std::optional<int64_t> FindMarkOnTmpfs(int descriptor) {
  struct statfs file_system {};
  struct stat attributes {};
  rlimit size_limit{};
  if (fstatfs(descriptor, &file_system) != 0 || file_system.f_type != TMPFS_MAGIC ||
      getrlimit(RLIMIT_FSIZE, &size_limit) != 0 || size_limit.rlim_cur != RLIM_INFINITY ||
      fstat(descriptor, &attributes) != 0) {
    return std::nullopt;
  }
  const int64_t excess_bytes = attributes.st_blocks * S_BLKSIZE - attributes.st_size;
  return excess_bytes >= file_system.f_bsize ? kMinMarkOffset : 0;
}

// Returns 0 if the file has no mark, and nothing if the file system cannot show that.
std::optional<int64_t> FindMarkOffset(int descriptor) {
  alignas(fiemap) std::array<char, sizeof(fiemap) + sizeof(fiemap_extent)> buffer{};
  auto* request = reinterpret_cast<fiemap*>(buffer.data());
  request->fm_start = kMinMarkOffset;
  request->fm_length = kMarkOffsetCount * kMarkAlignment;
  request->fm_extent_count = 1;
  if (RetryOnInterrupt([&] { return ioctl(descriptor, FS_IOC_FIEMAP, request); }) != 0) {
    return FindMarkOnTmpfs(descriptor);
  }
  return request->fm_mapped_extents == 0 ? 0 : request->fm_extents[0].fe_logical;
}

}  // namespace

void SetOriginalMark(int descriptor) {
  if (FindMarkOffset(descriptor) != 0) return;
  const int64_t ticks = std::chrono::steady_clock::now().time_since_epoch().count();
  const int64_t offset = kMinMarkOffset + ticks % kMarkOffsetCount * kMarkAlignment;
  RetryOnInterrupt([&] { return fallocate(descriptor, FALLOC_FL_KEEP_SIZE, offset, 1); });
  RetryOnInterrupt([&] { return fsync(descriptor); });
}

int64_t ReadOriginalMark(int descriptor) {
  if (const std::optional<int64_t> offset = FindMarkOffset(descriptor)) return *offset;
  // A write sets both times, and a restore then sets the modification time back.
  struct stat attributes {};
  if (fstat(descriptor, &attributes) != 0) return 1;
  const auto delay =
      std::chrono::seconds(attributes.st_ctim.tv_sec - attributes.st_mtim.tv_sec) +
      std::chrono::nanoseconds(attributes.st_ctim.tv_nsec - attributes.st_mtim.tv_nsec);
  return std::chrono::abs(delay) > kMaxWriteBackDelay;
}

bool UsesChangeTimeAsMark(int descriptor) { return !FindMarkOffset(descriptor).has_value(); }

bool CanFailedWriteRemoveMark(int descriptor) {
  struct statfs file_system {};
  return fstatfs(descriptor, &file_system) == 0 && file_system.f_type == EXT4_SUPER_MAGIC;
}

}  // namespace ridgeway
