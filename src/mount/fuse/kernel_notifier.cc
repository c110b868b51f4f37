#include "mount/fuse/kernel_notifier.h"

#include <linux/fuse.h>
#include <spdlog/spdlog.h>
#include <sys/uio.h>

#include <array>

#include "base/descriptor.h"
#include "mount/fuse/operations.h"

namespace ridgeway::mount {
namespace {

// An eviction makes the kernel distrust the attributes of all lookups and listings in progress.
constexpr Duration kBatchInterval = 300ms;

// FUSE_NOTIFY_PRUNE of Linux 6.18, which Debian 12's libfuse lacks. It drops the names of unused
// inodes, takes no directory's lock, and leaves a name that is in use as it is.
constexpr unsigned kPruneMinorVersion = 45;
constexpr int32_t kPruneCode = 9;

struct PruneHeader {
  fuse_out_header message;
  uint32_t id_count;
  std::array<uint32_t, 3> reserved;
};

void PruneNodes(int descriptor, std::vector<NodeId> ids) {
  const size_t id_bytes = ids.size() * sizeof(NodeId);
  PruneHeader header{{static_cast<uint32_t>(sizeof(PruneHeader) + id_bytes), kPruneCode},
                     static_cast<uint32_t>(ids.size())};
  const std::array<iovec, 2> parts = {{{&header, sizeof(header)}, {ids.data(), id_bytes}}};
  if (writev(descriptor, parts.data(), parts.size()) < 0) {
    spdlog::warn("{}", MakeSystemError("evict inodes").message());
  }
}

}  // namespace

void KernelNotifier::InvalidateName(NodeId parent, std::string name) {
  batch_.names.emplace_back(parent, std::move(name));
  SubmitBatch();
}

void KernelNotifier::InvalidatePages(NodeId id, uint64_t offset, Task done) {
  if (is_stopping_) return loop_.Defer(std::move(done));
  ++pending_batch_count_;
  page_threads_.Submit([this, id, offset, done = std::move(done)]() mutable {
    // It fails if the kernel has already forgotten the inode.
    fuse_lowlevel_notify_inval_inode(&session_, id, static_cast<off_t>(offset), 0);
    loop_.Post(std::move(done));
    if (--pending_batch_count_ == 0 && is_stopping_) on_idle_();
  });
}

void KernelNotifier::EvictNode(const Node& node, unsigned protocol_minor_version) {
  if (protocol_minor_version >= kPruneMinorVersion) {
    batch_.pruned_ids.push_back(node.id);
  } else if (!node.entry.is_directory()) {  // In an invalidated directory, getcwd fails.
    batch_.names.emplace_back(node.parent->id, node.name);
  }
  if (!timer_.IsRunning()) timer_.Start(kBatchInterval, [this] { SubmitBatch(); });
}

void KernelNotifier::SubmitBatch() {
  timer_.Cancel();
  Batch batch = std::exchange(batch_, {});
  if (is_stopping_) return;
  ++pending_batch_count_;
  thread_.Submit([this, batch = std::move(batch)]() mutable {
    SendBatch(std::move(batch));
    if (--pending_batch_count_ == 0 && is_stopping_) on_idle_();
  });
}

void KernelNotifier::SendBatch(Batch batch) {
  if (!batch.pruned_ids.empty() && !is_stopping_) {
    PruneNodes(fuse_session_fd(&session_), std::move(batch.pruned_ids));
  }
  for (const auto& [parent, name] : batch.names) {
    if (is_stopping_) return;
    // It fails if the kernel has already forgotten the name.
    fuse_lowlevel_notify_inval_entry(&session_, parent, name.data(), name.size());
  }
}

}  // namespace ridgeway::mount
