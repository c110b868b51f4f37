#include "shard/recovery/offline_leader.h"

#include <fmt/format.h>

#include "shard/state/command_entry.h"

namespace ridgeway {
namespace {

constexpr uint32_t kReclaimedEntriesPerCommand = 4096;

std::string EncodeRefusal(const std::string& message) {
  pb::ShardReply reply;
  reply.set_outcome(pb::ShardReply::CONFLICT);
  reply.set_is_overloaded(true);
  reply.set_message(message);
  reply.mutable_admin()->set_error(static_cast<uint32_t>(ErrorCode::kUnavailable));
  reply.mutable_admin()->set_message(message);
  return reply.SerializeAsString();
}

}  // namespace

void OfflineLeader::HandleCall(std::string_view bytes, raft::CallCallback respond) {
  pb::ShardRequest request;
  if (active_ || !request.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      !request.admin().has_repair()) {
    return respond(Status(ErrorCode::kUnavailable,
                          fmt::format("shard {} is being recovered", context_.state.shard())));
  }
  ProposeNextCommand(active_.emplace(ActiveRequest{request.admin().repair(), std::move(respond)}));
}

void OfflineLeader::ProposeNextCommand(ActiveRequest& active) {
  active.is_reclaiming =
      active.request.reclaims_garbage() && context_.state.name_space.store().HasGarbage();
  pb::ShardCommand command;
  if (active.is_reclaiming) {
    command.set_reclaim_entry_count(kReclaimedEntriesPerCommand);
  } else {
    *command.mutable_repair() = active.request;
  }
  const std::string entry = EncodeCommandEntry(command);
  const Status status = context_.group.Propose(entry, raft::ProposalPriority::kPrompt);
  if (status.ok()) return;
  active.respond(status);
  active_.reset();
}

void OfflineLeader::OnCommandApplied(const pb::ShardReply& result) {
  if (!active_) return;
  if (active_->is_reclaiming) return ProposeNextCommand(*active_);
  const bool has_succeeded = result.outcome() == pb::ShardReply::OK;
  active_->respond(std::string_view(has_succeeded ? "" : EncodeRefusal(result.message())));
  active_.reset();
}

}  // namespace ridgeway
