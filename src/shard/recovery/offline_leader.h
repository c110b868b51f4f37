#pragma once

#include <optional>

#include "shard/shard_context.h"

namespace ridgeway {

// Leads a shard that is offline after the loss of its majority, or to end a dispute. It proposes
// one pb::RepairRequest at a time and refuses all other calls, so no other shard acts on this one's
// out-of-date state.
class OfflineLeader {
 public:
  explicit OfflineLeader(const ShardContext& context) : context_(context) {}

  void HandleCall(const pb::ShardRequest& request, raft::CallCallback respond);
  void OnCommandApplied(const pb::ShardReply& result);

 private:
  struct ActiveRequest {
    pb::RepairRequest request;
    raft::CallCallback respond;
    bool is_proposed = false;  // Otherwise the pending command is one that must precede it.
  };

  void ProposeNextCommand(ActiveRequest& active);
  bool HasMemoryForVersions();

  const ShardContext& context_;
  std::optional<ActiveRequest> active_;
  std::optional<uint64_t> unraised_tree_bytes_;
};

}  // namespace ridgeway
