#pragma once

#include <string>

#include "mount/node.h"
#include "runtime/task.h"

namespace ridgeway::mount {

// What the file system needs from its process and from the kernel. No method blocks.
class Host {
 public:
  virtual ~Host() = default;

  // Runs and destroys `work` on a worker thread, and then runs `done` on the loop.
  virtual void RunOnWorker(Task work, Task done) = 0;

  // Asks the kernel to drop a name from its cache, and to forget the node once it is unused.
  virtual void InvalidateName(NodeId parent, std::string name) = 0;

  // Makes the kernel discard the node's attributes, and those in the replies to earlier requests.
  virtual void InvalidateAttributes(NodeId id) = 0;

  // Asks the kernel to forget `node` unless it is in use. It may decline.
  virtual void EvictNode(const Node& node) = 0;
};

}  // namespace ridgeway::mount
