#include "shard/recovery/offline_leader.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "shard/state/command_entry.h"

namespace ridgeway {
namespace {

constexpr uint32_t kReclaimedEntriesPerCommand = 4096;

std::string EncodeRefusal(const std::string& message, ErrorCode error = ErrorCode::kUnavailable) {
  pb::ShardReply reply;
  reply.set_outcome(pb::ShardReply::CONFLICT);
  reply.set_is_overloaded(true);
  reply.set_message(message);
  reply.mutable_admin()->set_error(static_cast<uint32_t>(error));
  reply.mutable_admin()->set_message(message);
  return reply.SerializeAsString();
}

}  // namespace

void OfflineLeader::HandleCall(const pb::ShardRequest& request, raft::CallCallback respond) {
  if (request.admin().has_take_offline()) return respond(std::string_view());
  // If the shard went offline in this term, commands of the online leader may remain in the log.
  if (active_ || !request.admin().has_repair() || context_.group.GetUnappliedBytes() > 0) {
    return respond(Status(ErrorCode::kUnavailable,
                          fmt::format("shard {} is being recovered", context_.state.shard())));
  }
  if (std::ranges::any_of(request.admin().repair().repairs(), &pb::Repair::has_raise_versions) &&
      !HasMemoryForVersions()) {
    const std::string message =
        "the new versions of its files need up to 7 bytes each, and a node of the shard is out of "
        "memory; restart that node with a higher memory_limit_mib";
    return respond(std::string_view(EncodeRefusal(message, ErrorCode::kNoSpace)));
  }
  ProposeNextCommand(active_.emplace(ActiveRequest{request.admin().repair(), std::move(respond)}));
}

// Most trees hardly grow, and can therefore be recovered on a full node.
bool OfflineLeader::HasMemoryForVersions() {
  const uint64_t tree_bytes = context_.state.name_space.tree().GetMemoryBytes();
  if (!unraised_tree_bytes_) unraised_tree_bytes_ = tree_bytes;
  return context_.node.memory_budget.rename_bytes > 0 ||
         tree_bytes <= *unraised_tree_bytes_ + *unraised_tree_bytes_ / 50;
}

void OfflineLeader::ProposeNextCommand(ActiveRequest& active) {
  RIDGEWAY_CHECK(!active.is_proposed);  // A repair is logged at most once for each request.
  const uint32_t cluster_version = context_.node.cluster.GetFeatureVersion();
  pb::ShardCommand command;
  if (context_.state.feature_version < cluster_version) {
    command.set_raise_feature_version(cluster_version);  // It may have been in the lost log.
  } else if (active.request.reclaims_garbage() && context_.state.name_space.store().HasGarbage()) {
    command.set_reclaim_entry_count(kReclaimedEntriesPerCommand);
  } else {
    *command.mutable_repair() = active.request;
  }
  active.is_proposed = command.has_repair();
  const std::string entry = EncodeCommandEntry(command);
  const Status status = context_.group.Propose(entry, raft::ProposalPriority::kPrompt);
  if (status.ok()) return;
  active.respond(status);
  active_.reset();
}

void OfflineLeader::OnCommandApplied(const pb::ShardReply& result) {
  if (!active_) return;
  if (!active_->is_proposed) return ProposeNextCommand(*active_);
  const bool has_succeeded = result.outcome() == pb::ShardReply::OK;
  active_->respond(std::string_view(has_succeeded ? "" : EncodeRefusal(result.message())));
  active_.reset();
}

}  // namespace ridgeway
