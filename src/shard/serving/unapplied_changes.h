#pragma once

#include <absl/container/btree_set.h>

#include <span>
#include <string>
#include <string_view>

#include "protocol/shard.pb.h"
#include "shard/state/shard_state.h"

namespace ridgeway {

// Decides which reads a replica can answer from its applied state although its log has further
// entries, which may or may not be committed.
class UnappliedChanges {
 public:
  // `commands` are the log entries after `state`, which must not change while this object lives.
  UnappliedChanges(const ShardState& state, std::span<const std::string_view> commands);

  // Moves the reads of `frame` whose answers a prefix of the commands may change to its front, and
  // returns their size. A malformed frame counts as affected.
  size_t PartitionFrame(std::string& frame) const;

 private:
  void AddCommand(const pb::ShardCommand& command);
  void AddPath(std::string_view path);
  bool MayAffectRead(const Request& request) const;
  bool HasChangeWithin(std::string_view path, LockScope scope) const;

  const ShardState& state_;
  absl::btree_set<std::string, std::less<>>
      paths_;  // Each change covers its path and all below it.
  bool affects_all_paths_ = false;
};

}  // namespace ridgeway
