#pragma once

#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "base/descriptor.h"

namespace ridgeway {

// Closes `file`, which was opened in the directory of `path`. If it has no name left and is open
// nowhere else, frees its blocks in small steps first. Fails only if the directory cannot be
// synced.
Status CloseFile(Descriptor file, const std::string& path);

// Calls CloseFile on its own thread. The last close of a file frees its preallocated blocks, or all
// of them if it is removed, and so can wait for the disk.
class FileCloser {
 public:
  FileCloser();
  ~FileCloser();

  void Close(Descriptor file, std::string path);

 private:
  void CloseQueuedFiles();

  std::mutex mutex_;
  std::condition_variable condition_;
  std::vector<std::pair<Descriptor, std::string>> files_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace ridgeway
