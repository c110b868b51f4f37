#pragma once

#include <vector>

#include "shard/coordination/command_runner.h"

namespace ridgeway {

// Makes the source directories of renames and removals boundaries, as far as the shard has room.
//
// A write that finds no room is refused and its client retries, since waiting would keep its source
// locked. The room that BoundaryMerger frees goes to the directories that were refused first.
// Otherwise it would go to new writes, whose clients have the shortest backoff, and old ones would
// time out.
class SourceDelegator {
 public:
  enum class DelegationRequirement : uint8_t {
    kOptional,  // The directory can be streamed once its destination is less busy.
    kRequired,
  };

  SourceDelegator(const ShardContext& context, CommandRunner& commands)
      : context_(context), commands_(commands) {}

  // The SourceIntent `intent_id` locks the directory `directory_id`. `done` may run at once.
  void Delegate(uint64_t intent_id, EntryId directory_id, DelegationRequirement requirement,
                ShardReplyCallback done);

 private:
  struct Waiter {
    EntryId directory_id = 0;
    TimePoint expiry;
  };

  // Adds or renews the waiter. Returns the number of waiters before it.
  size_t EnqueueWaiter(EntryId directory_id);

  const ShardContext& context_;
  CommandRunner& commands_;
  std::vector<Waiter> waiters_;
};

}  // namespace ridgeway
