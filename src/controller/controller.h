#pragma once

#include <memory>

#include "controller/controller_context.h"
#include "controller/controller_leader.h"
#include "controller/controller_state.h"
#include "raft/group.h"
#include "raft/group_caller.h"
#include "raft/state_machine.h"

namespace ridgeway {

// One replica of the controller. Its calls are pb::ControllerRequest and pb::ControllerReply.
class Controller final : public raft::StateMachine, public raft::CallHandler {
 public:
  // `context` and `group` outlive the replica. The constructor does not call `group`.
  Controller(const ControllerContext& context, raft::Group& group)
      : context_(context), group_(group) {}

  void HandleCall(std::string_view request, raft::CallCallback respond) override;

  void Apply(LogIndex index, std::string_view command) override;
  std::unique_ptr<raft::SnapshotSource> PinSnapshot() override { return state_.PinSnapshot(); }
  std::unique_ptr<raft::SnapshotLoader> CreateLoader() override { return state_.CreateLoader(); }
  void OnLeadershipStarted() override;
  void OnLeadershipEnded() override { leader_.reset(); }
  void OnReadsConfirmed(raft::ReadTicket /*ticket*/) override {}
  void OnReadsFailed(raft::ReadTicket /*ticket*/) override {}

 private:
  const ControllerContext& context_;
  raft::Group& group_;
  ControllerState state_;
  std::unique_ptr<ControllerLeader> leader_;
};

}  // namespace ridgeway
