#pragma once

#include <map>

#include "controller/controller_context.h"
#include "controller/map_editor.h"
#include "controller/node_tracker.h"
#include "controller/scan_replica_guard.h"
#include "controller/stalled_moves.h"

namespace ridgeway {

// Runs PlanPlacement on the current map and reports, records its actions in the map, and moves each
// shard's leadership to its desired leader. Runs on the controller's leader, for one term.
class PlacementDriver {
 public:
  PlacementDriver(const ControllerContext& context, MapEditor& editor, const NodeTracker& tracker)
      : context_(context), editor_(editor), tracker_(tracker) {}

  void Reconcile();

 private:
  // The last node that led a group as its desired leader. A node that was down is replaced here by
  // its substitute, so only the failovers of a node that stays up raise `return_delay`.
  struct Leadership {
    NodeId node = kNoNode;
    bool is_lost = false;
    TimePoint lost_at;
    Duration return_delay{};
  };

  struct TransferBackoff {
    TimePoint first_attempt;
    TimePoint next_attempt;
    bool is_declined = false;  // The target says so. The backoff ends with that.
  };

  PlacementInput BuildInput() const;
  void ApplyAction(const PlacementAction& action);
  NodeId ChooseLeader(const pb::GroupRecord& group) const;
  void RestoreLeader(const pb::GroupRecord& group);

  const ControllerContext& context_;
  MapEditor& editor_;
  const NodeTracker& tracker_;
  StalledMoves stalled_moves_;
  ScanReplicaGuard scan_replica_guard_;
  std::map<GroupId, TransferBackoff> backoffs_;
  std::map<GroupId, Leadership> last_leaderships_;
};

}  // namespace ridgeway
