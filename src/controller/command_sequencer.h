#pragma once

#include <absl/functional/function_ref.h>

#include "controller/controller_state.h"
#include "controller/map_editor.h"

namespace ridgeway {

// Orders the administrative commands for one term of the controller, as change.proto describes.
// Each reply holds only after MapEditor::WaitForCommit.
class CommandSequencer {
 public:
  CommandSequencer(const ControllerState& state, MapEditor& editor)
      : state_(state), editor_(editor), history_(state.commands()) {}

  // Runs `execute` if this copy of `request` must take effect in the controller. Otherwise returns
  // the recorded result, or sets a stamp in `reply`.
  Status HandleRequest(const pb::ControlRequest& request, pb::ControllerReply& reply,
                       absl::FunctionRef<Status()> execute);

  // Records the result of a command of ChangeKind::kShardSteps, unless it has one.
  void CompleteCommand(const pb::ChangeRecord& record);

 private:
  void RecordCommand(const pb::ChangeRecord& record);

  const ControllerState& state_;
  MapEditor& editor_;
  pb::ChangeHistory history_;  // With the records that have not committed.
};

}  // namespace ridgeway
