#pragma once

#include <cstdint>

#include "runtime/event_loop.h"
#include "runtime/file_system.h"

namespace ridgeway {

// Keeps an issue time that the controller has not stored, so that it outlasts a restart of all
// nodes. The file exists only after such a time. See docs/formats.md.
class IssueTimeFile {
 public:
  IssueTimeFile(EventLoop& loop, FileSystem& file_system, uint64_t cluster_id)
      : loop_(loop), file_system_(file_system), cluster_id_(cluster_id) {}

  // Blocks. Ignores a file that is missing, unreadable or of another cluster.
  void Load();

  // Writes in the background, unless an earlier write is still running.
  void Store(int64_t time_us);

  // The durable time, or 0.
  int64_t time_us() const { return time_us_; }

  // True if the last write that has ended was unsuccessful.
  bool has_failed() const { return has_failed_; }

 private:
  EventLoop& loop_;
  FileSystem& file_system_;
  const uint64_t cluster_id_;
  int64_t time_us_ = 0;
  bool is_writing_ = false;
  bool has_failed_ = false;
  CallbackGuard guard_;
};

}  // namespace ridgeway
