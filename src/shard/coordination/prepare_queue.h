#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "shard/coordination/command_runner.h"

namespace ridgeway {

// Runs the optimistic prepares of one destination path one at a time, oldest first. Otherwise the
// lock would go to whichever is logged first, and a client that backs off would never get it.
class PrepareQueue {
 public:
  PrepareQueue(const ShardContext& context, CommandRunner& commands)
      : context_(context), commands_(commands) {}

  // `command` must be valid until `done` runs.
  void RunPrepare(const pb::ShardCommand& command, ShardReplyCallback done);

 private:
  struct Waiter {
    const pb::ShardCommand* command = nullptr;
    TimePoint deadline;
    ShardReplyCallback done;
  };

  void StartPrepare(Waiter waiter);
  void StartNextPrepare(const std::string& path);

  const ShardContext& context_;
  CommandRunner& commands_;
  // Has each path with a prepare in progress.
  absl::flat_hash_map<std::string, std::vector<Waiter>> waiters_;
};

}  // namespace ridgeway
