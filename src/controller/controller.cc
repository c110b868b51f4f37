#include "controller/controller.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/coverage.h"
#include "controller/map_lineage.h"
#include "protocol/unknown_fields.h"

namespace ridgeway {

void Controller::HandleCall(std::string_view request, raft::CallCallback respond) {
  pb::ControllerRequest parsed;
  if (leader_ == nullptr || !parsed.ParseFromArray(request.data(), request.size())) {
    return respond(Status(ErrorCode::kUnavailable, "not the leader, or a malformed request"));
  }
  if (parsed.has_required_lineage() && !ContinuesLineage(state_.map(), parsed.required_lineage())) {
    RIDGEWAY_COVER("fork.command_of_other_history");
    return respond(Status(ErrorCode::kUnavailable, "not the leader of the caller's history"));
  }
  leader_->HandleRequest(
      parsed, [this, respond = std::move(respond)](const pb::ControllerReply& reply) mutable {
        if (!reply.has_control()) return respond(std::string_view(reply.SerializeAsString()));
        pb::ControllerReply versioned_reply = reply;
        versioned_reply.mutable_control()->set_map_version(state_.map().version());
        respond(std::string_view(versioned_reply.SerializeAsString()));
      });
}

void Controller::Apply(LogIndex /*index*/, std::string_view command) {
  pb::ControllerCommand parsed;
  RIDGEWAY_CHECK(parsed.ParseFromArray(command.data(), command.size()));
  if (parsed.format_version() != kControllerFormatVersion) {
    return context_.on_fatal_error(
        Status(ErrorCode::kVersionMismatch,
               fmt::format("the controller's log has format version {}, and this release reads {}",
                           parsed.format_version(), kControllerFormatVersion)));
  }
  if (const Status status = CheckFieldsAreKnown(parsed); !status.ok()) {
    return context_.on_fatal_error(
        Status(status.code(),
               "the controller's log has an entry of a later release: " + status.message()));
  }
  RIDGEWAY_CHECK(!parsed.has_delta() || parsed.delta().version() == state_.map().version() + 1);
  state_.Apply(parsed);
  if (leader_ == nullptr) return;
  if (parsed.has_delta()) context_.on_map_committed(state_.map(), &parsed.delta());
  leader_->OnCommandApplied();
}

void Controller::OnLeadershipStarted() {
  leader_ = std::make_unique<ControllerLeader>(context_, group_, state_);
  context_.on_map_committed(state_.map(), nullptr);
}

}  // namespace ridgeway
