#pragma once

#include "shard/coordination/command_runner.h"
#include "shard/step_pacer.h"

namespace ridgeway {

// Proposes the commands that erase a shard's garbage, in short steps.
//
// This is background work, but like an incremental garbage collector it also charges the allocator:
// while there is garbage, each entry that the shard gains makes it reclaim two. So renames and
// migrations cannot produce garbage faster than it is erased, whatever the commit latency.
class Reclaimer {
 public:
  Reclaimer(const ShardContext& context, CommandRunner& commands);

  // Called after each log entry.
  void ScheduleSteps();

 private:
  void ProposeStep(ShardReplyCallback done);

  const ShardContext& context_;
  CommandRunner& commands_;
  StepPacer pacer_;
  bool has_paced_step_ = false;  // It waits in `pacer_` or in the log.
  uint64_t last_entry_count_;
  uint64_t added_entry_count_ = 0;  // Those for which no step was proposed yet.
};

}  // namespace ridgeway
