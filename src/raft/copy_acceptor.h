#pragma once

#include <functional>
#include <memory>

#include "raft/host.h"

namespace ridgeway::raft {

// Stores the operator's declaration that a copied data directory has its node's latest state. The
// next Host takes the files for the original, so a witness can still show them to be old.
class CopyAcceptor final : private SharedLog::Handler {
 public:
  using DoneCallback = std::function<void(const Status&)>;

  // Opens the log as Host::Open does. Unless that fails, calls `done` from `loop` once the
  // declaration is durable or a write has failed.
  Status Start(EventLoop& loop, FileSystem& file_system, const HostOptions& options,
               DoneCallback done);

 private:
  void OnLogDurable(GroupId group, LogSequence sequence) override;
  void OnLogFailure(const Status& error) override { done_(error); }

  std::unique_ptr<SharedLog> log_;
  DoneCallback done_;
  size_t pending_write_count_ = 0;  // Each belongs to another group.
};

}  // namespace ridgeway::raft
