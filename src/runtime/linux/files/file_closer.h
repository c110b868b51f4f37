#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "base/descriptor.h"

namespace ridgeway {

// Closes files on its own thread. The last close of a file frees its preallocated blocks, or all of
// them if it is removed, and so can wait for the disk.
class FileCloser {
 public:
  FileCloser();
  ~FileCloser();

  void Close(Descriptor file);

 private:
  void CloseQueuedFiles();

  std::mutex mutex_;
  std::condition_variable condition_;
  std::vector<Descriptor> files_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace ridgeway
