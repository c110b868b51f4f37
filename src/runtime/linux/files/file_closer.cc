#include "runtime/linux/files/file_closer.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <csignal>
#include <tuple>

#include "base/check.h"
#include "runtime/linux/loop/background_thread.h"

namespace ridgeway {
namespace {

// A file system may discard the blocks that it frees, and a long discard delays every sync.
constexpr off_t kMaxFreedBytesPerCall = 4 << 20;

// The kernel grants a write lease only if the file has no other open description, in any process.
// Returns false on a file system without leases.
bool IsOnlyOpenDescription(const Descriptor& file) {
  // The default signal for a broken lease, SIGIO, would end the process.
  return fcntl(file.get(), F_SETSIG, SIGURG) == 0 && fcntl(file.get(), F_SETLEASE, F_WRLCK) == 0 &&
         fcntl(file.get(), F_SETLEASE, F_UNLCK) == 0;
}

}  // namespace

Status CloseFile(Descriptor file, const std::string& path) {
  struct stat attributes {};
  if (!file.IsOpen() || fstat(file.get(), &attributes) != 0 || attributes.st_nlink > 0 ||
      attributes.st_size <= kMaxFreedBytesPerCall) {
    return {};
  }
  // Otherwise a power loss could bring back the name of a truncated file.
  RIDGEWAY_RETURN_IF_ERROR(SyncParentDirectory(path));
  off_t size_bytes = attributes.st_size;
  while (size_bytes > kMaxFreedBytesPerCall && IsOnlyOpenDescription(file)) {
    size_bytes -= kMaxFreedBytesPerCall;
    if (ftruncate(file.get(), size_bytes) != 0) break;
  }
  return {};
}

FileCloser::FileCloser() : thread_(StartThread("ridgeway-close", [this] { CloseQueuedFiles(); })) {}

FileCloser::~FileCloser() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_one();
  thread_.join();
}

void FileCloser::Close(Descriptor file, std::string path) {
  {
    const std::lock_guard lock(mutex_);
    files_.emplace_back(std::move(file), std::move(path));
  }
  condition_.notify_one();
}

void FileCloser::CloseQueuedFiles() {
  for (bool is_last_batch = false; !is_last_batch;) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return is_stopping_ || !files_.empty(); });
    auto batch = std::exchange(files_, {});
    is_last_batch = is_stopping_;
    lock.unlock();
    for (auto& [file, path] : batch) std::ignore = CloseFile(std::move(file), path);
  }
}

}  // namespace ridgeway
