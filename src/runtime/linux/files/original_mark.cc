#include "runtime/linux/files/original_mark.h"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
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

// Returns 0 if the file has no mark, and nothing if its extents cannot be listed.
std::optional<int64_t> FindMarkOffset(int descriptor) {
  alignas(fiemap) std::array<char, sizeof(fiemap) + sizeof(fiemap_extent)> buffer{};
  auto* request = reinterpret_cast<fiemap*>(buffer.data());
  request->fm_start = kMinMarkOffset;
  request->fm_length = kMarkOffsetCount * kMarkAlignment;
  request->fm_extent_count = 1;
  if (RetryOnInterrupt([&] { return ioctl(descriptor, FS_IOC_FIEMAP, request); }) != 0) {
    return std::nullopt;
  }
  return request->fm_mapped_extents == 0 ? 0 : request->fm_extents[0].fe_logical;
}

}  // namespace

void SetOriginalMark(int descriptor) {
  const std::optional<int64_t> mark_offset = FindMarkOffset(descriptor);
  if (mark_offset.value_or(0) != 0) return;
  if (mark_offset) {
    const int64_t ticks = std::chrono::steady_clock::now().time_since_epoch().count();
    const int64_t offset = kMinMarkOffset + ticks % kMarkOffsetCount * kMarkAlignment;
    RetryOnInterrupt([&] { return fallocate(descriptor, FALLOC_FL_KEEP_SIZE, offset, 1); });
  } else {
    futimens(descriptor, nullptr);
  }
  RetryOnInterrupt([&] { return fsync(descriptor); });
}

int64_t ReadOriginalMark(int descriptor) {
  if (const std::optional<int64_t> offset = FindMarkOffset(descriptor)) return *offset;
  // A write sets both times, and a restore then sets the modification time back.
  struct stat attributes {};
  return fstat(descriptor, &attributes) != 0 ||
         attributes.st_ctim.tv_sec != attributes.st_mtim.tv_sec ||
         attributes.st_ctim.tv_nsec != attributes.st_mtim.tv_nsec;
}

}  // namespace ridgeway
