#pragma once

#include <sys/uio.h>

#include <span>
#include <string>
#include <thread>

#include "mount/fuse/worker_pool.h"
#include "runtime/event_loop.h"

namespace ridgeway::mount {

// Writes libfuse's messages to the device. A reply wakes its caller, which costs as much as the
// rest of a lookup. So if one iteration of the loop has many replies, other threads write most of
// them. Create and destroy it on the loop's thread.
class ReplyWriter {
 public:
  explicit ReplyWriter(EventLoop& loop) : flush_(loop, [this] { Flush(); }) {}
  ~ReplyWriter() { Flush(); }

  // As writev, for any thread. A queued reply counts as written: it can only fail once the
  // connection has ended. A notification is never queued, so it precedes all later replies.
  ssize_t Write(int descriptor, std::span<const iovec> parts);

 private:
  void Flush();
  void SubmitQueue();

  const std::thread::id loop_thread_ = std::this_thread::get_id();
  int descriptor_ = -1;
  size_t reply_count_ = 0;  // In this iteration.
  std::string queue_;       // Each reply starts with its length.
  size_t queued_count_ = 0;
  DeferredTask flush_;
  WorkerPool threads_{3};
};

}  // namespace ridgeway::mount
