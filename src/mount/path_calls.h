#pragma once

#include <functional>
#include <string>
#include <vector>

#include "mount/coroutine.h"
#include "mount/node.h"
#include "ridgeway/async_client.h"
#include "runtime/event_loop.h"

namespace ridgeway::mount {

// A node, or with a `name` its child.
struct Target {
  explicit Target(NodePointer target_node, std::string_view child_name = {})
      : node(std::move(target_node)), name(child_name) {}

  NodePointer node;
  std::string_view name;
};

// Calls the service with the full paths of nodes. The rename of a directory waits for the calls
// below it, and later ones wait for the rename, so no call uses a path that this mount has changed.
// A call takes no NodeLock.
class PathCalls {
 public:
  PathCalls(EventLoop& loop, AsyncClient& client, std::string root_path)
      : loop_(loop), client_(client), root_path_(std::move(root_path)) {}

  std::string GetPath(const Target& target) const;
  uint64_t GetClusterId() const;

  Async<Result<Entry>> Lookup(Target target);
  Async<Result<Entry>> Create(Target target, CreateOptions options);
  Async<Result<Entry>> Mkdir(Target target, MkdirOptions options);
  Async<Result<Entry>> Update(Target target, UpdateOptions options);
  Async<Result<Entry>> Delete(Target target, DeleteOptions options);
  Async<Status> Rmdir(Target target);
  Async<Result<DirectoryPage>> ListPage(Target target, ListPageOptions options);

  // `moved` is the source's node, or null. The caller must move it before it suspends.
  Async<Result<std::optional<Entry>>> Rename(Target source, Target destination, NodePointer moved,
                                             RenameOptions options);

 private:
  class Pin;

  // Calls `start` with the path and a callback for the result.
  template <typename T, typename Start>
  Async<T> Call(Target target, Start start);

  Async<Status> RequireAttributes();
  auto WaitForChange();
  void WakeWaiters();

  EventLoop& loop_;
  AsyncClient& client_;
  const std::string root_path_;
  std::vector<std::function<void(bool)>> waiters_;
};

}  // namespace ridgeway::mount
