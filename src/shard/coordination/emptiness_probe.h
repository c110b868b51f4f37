#pragma once

#include <string>

#include "shard/coordination/shard_caller.h"

namespace ridgeway {

// Asks the fragments of a delegated directory for an entry, so that an rmdir that must fail takes
// no lock.
class EmptinessProbe {
 public:
  // `has_entries` is true if the path named a directory with an entry at some instant of the probe.
  using Callback = absl::AnyInvocable<void(bool has_entries)>;

  explicit EmptinessProbe(const ShardContext& context) : context_(context), caller_(context) {}

  // `directory` is delegated.
  void StartProbe(const EntrySlot& directory, Callback done);

 private:
  struct Probe {
    std::string path;
    pb::ShardRequest request;
    std::vector<ShardId> unasked_shards;
    size_t pending_count = 0;
    Callback done;  // Null after it has run.
  };

  void AskShard(const std::shared_ptr<Probe>& probe);

  const ShardContext& context_;
  ShardCaller caller_;
};

// Sets `reply.has_entries` for the partitions in `reply.routes`.
void DescribeEmptiness(const ShardState& state, pb::ShardReply& reply);

}  // namespace ridgeway
