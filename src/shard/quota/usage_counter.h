#pragma once

#include "shard/coordination/command_runner.h"

namespace ridgeway {

// Counts the partitions whose usage is an estimate, on a background thread, and logs the
// differences. Partitions that exchanged entries are corrected together, which keeps their sum.
class UsageCounter {
 public:
  UsageCounter(const ShardContext& context, CommandRunner& commands)
      : context_(context), commands_(commands) {}

  // Does nothing during a count and the pause after it.
  void StartCount();

 private:
  const ShardContext& context_;
  CommandRunner& commands_;
  bool is_counting_ = false;
  TimePoint next_start_time_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
