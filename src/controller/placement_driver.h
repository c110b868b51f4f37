#pragma once

#include <map>

#include "controller/controller_context.h"
#include "controller/map_editor.h"
#include "controller/node_tracker.h"

namespace ridgeway {

// Runs PlanPlacement on the current map and reports, records its actions in the map, and moves each
// shard's leadership to its desired leader. Runs on the controller's leader, for one term.
class PlacementDriver {
 public:
  PlacementDriver(const ControllerContext& context, MapEditor& editor, const NodeTracker& tracker)
      : context_(context), editor_(editor), tracker_(tracker) {}

  void Reconcile();

 private:
  struct TransferBackoff {
    TimePoint first_attempt;
    TimePoint next_attempt;
  };

  PlacementInput BuildInput() const;
  void ApplyAction(const PlacementAction& action);
  NodeId ChooseLeader(const pb::GroupRecord& group) const;
  void RestoreLeader(const pb::GroupRecord& group);

  const ControllerContext& context_;
  MapEditor& editor_;
  const NodeTracker& tracker_;
  std::map<GroupId, TransferBackoff> backoffs_;
  // The desired leader of each group, and when it last led.
  std::map<GroupId, std::pair<NodeId, TimePoint>> last_leaderships_;
};

}  // namespace ridgeway
