#pragma once

#include <algorithm>
#include <coroutine>
#include <list>
#include <utility>
#include <vector>

#include "mount/coroutine.h"
#include "mount/node.h"
#include "runtime/event_loop.h"

namespace ridgeway::mount {

// Orders the changes of one node, first come first served. Await it to acquire the lock; the
// destructor releases it. Take several with LockNodes.
//
//   NodeLock lock(loop, node);
//   co_await lock;
class NodeLock {
 public:
  // With a null `node`, it does nothing.
  NodeLock(EventLoop& loop, NodePointer node) : loop_(loop), node_(std::move(node)) {}
  NodeLock(const NodeLock&) = delete;
  NodeLock& operator=(const NodeLock&) = delete;

  ~NodeLock() {
    if (!node_) return;
    if (node_->lock_waiters.empty()) {
      node_->is_locked = false;
      return;
    }
    loop_.Defer([next = node_->lock_waiters.front()] { next.resume(); });
    node_->lock_waiters.erase(node_->lock_waiters.begin());
  }

  bool await_ready() const { return !node_ || !std::exchange(node_->is_locked, true); }
  void await_suspend(std::coroutine_handle<> caller) const {
    node_->lock_waiters.push_back(caller);
  }
  void await_resume() const {}

 private:
  EventLoop& loop_;
  const NodePointer node_;
};

// Acquires the locks of distinct `nodes`. The result holds them.
inline Async<std::list<NodeLock>> LockNodes(EventLoop& loop, std::vector<NodePointer> nodes) {
  std::ranges::sort(nodes, {}, &Node::id);
  std::list<NodeLock> locks;
  for (const NodePointer& node : nodes) {
    NodeLock& lock = locks.emplace_back(loop, node);
    co_await lock;
  }
  co_return locks;
}

}  // namespace ridgeway::mount
