#pragma once

#include <atomic>
#include <functional>
#include <string>
#include <vector>

#include "mount/fuse/worker_pool.h"
#include "mount/node.h"
#include "runtime/linux/loop/linux_event_loop.h"

struct fuse_session;

namespace ridgeway::mount {

// Implements Host's notifications. It sends them in batches on its own thread, because the
// invalidation of a name locks the directory, which a request that waits for the loop may hold.
class KernelNotifier {
 public:
  // `on_idle` runs on the notifier's thread whenever IsIdle has become true after Stop.
  KernelNotifier(LinuxEventLoop& loop, fuse_session& session, std::function<void()> on_idle)
      : loop_(loop), session_(session), on_idle_(std::move(on_idle)), timer_(loop) {}

  void InvalidateName(NodeId parent, std::string name);
  void InvalidatePages(NodeId id, uint64_t offset, Task done);
  void EvictNode(const Node& node, unsigned protocol_minor_version);

  // Drops the unsent notifications. The loop must serve requests until IsIdle.
  void Stop() { is_stopping_ = true; }
  bool IsIdle() const { return pending_batch_count_ == 0; }

 private:
  struct Batch {
    std::vector<std::pair<NodeId, std::string>> names;
    std::vector<NodeId> pruned_ids;
  };

  void SubmitBatch();
  void SendBatch(Batch batch);

  LinuxEventLoop& loop_;
  fuse_session& session_;
  const std::function<void()> on_idle_;
  Batch batch_;
  Timer timer_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<size_t> pending_batch_count_ = 0;
  WorkerPool thread_{1};
  WorkerPool page_threads_{16};  // Each may wait for a read or write of its file.
};

}  // namespace ridgeway::mount
