#pragma once

#include <string>

#include "mount/node.h"
#include "runtime/task.h"

namespace ridgeway::mount {

// What the kernel's scheduler shows of a thread.
struct ThreadActivity {
  enum class State : uint8_t { kUnknown, kOutsideWrite, kPossiblyInWrite };

  State state = State::kUnknown;
  Duration cpu_time{};
};

// What the file system needs from its process and from the kernel. A method blocks only if it
// says so.
class Host {
 public:
  virtual ~Host() = default;

  // Runs and destroys `work` on a worker thread, and then runs `done` on the loop.
  virtual void RunOnWorker(Task work, Task done) = 0;

  // Asks the kernel to drop a name from its cache, and to forget the node once it is unused.
  virtual void InvalidateName(NodeId parent, std::string name) = 0;

  // Makes the kernel discard the node's attributes, and those in the replies to earlier requests.
  virtual void InvalidateAttributes(NodeId id) = 0;

  // Makes the kernel discard the node's attributes, and its pages from `offset` on, and then runs
  // `done` on the loop. That waits for the reads and writes of those pages, and writes dirty ones.
  virtual void InvalidatePages(NodeId id, uint64_t offset, Task done) = 0;

  // These four block, so only workers call them. An unknown answer is 0, false or kUnknown.
  virtual pid_t GetProcessId(ThreadId thread) = 0;
  virtual pid_t GetParentProcessId(pid_t process_id) = 0;
  virtual bool IsKilled(ThreadId thread) = 0;
  virtual ThreadActivity GetActivity(ThreadId thread) = 0;

  // Asks the kernel to forget `node` unless it is in use. It may decline.
  virtual void EvictNode(const Node& node) = 0;
};

}  // namespace ridgeway::mount
