#include "runtime/linux/files/file_closer.h"

#include "runtime/linux/loop/background_thread.h"

namespace ridgeway {

FileCloser::FileCloser() : thread_(StartThread("ridgeway-close", [this] { CloseQueuedFiles(); })) {}

FileCloser::~FileCloser() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_one();
  thread_.join();
}

void FileCloser::Close(Descriptor file) {
  {
    const std::lock_guard lock(mutex_);
    files_.push_back(std::move(file));
  }
  condition_.notify_one();
}

void FileCloser::CloseQueuedFiles() {
  for (bool is_last_batch = false; !is_last_batch;) {
    std::vector<Descriptor> batch;  // Destroyed after the lock.
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return is_stopping_ || !files_.empty(); });
    batch.swap(files_);
    is_last_batch = is_stopping_;
  }
}

}  // namespace ridgeway
