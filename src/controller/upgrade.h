#pragma once

#include <deque>

#include "controller/map_editor.h"

namespace ridgeway {

// True if an administrator keeps the cluster at its present feature version.
bool IsUpgradeHeld(const pb::ClusterSettings& settings);
void SetUpgradeHold(bool is_held, MapEditor& editor);

// A recovery of the controller may lose a hold, and revokes the nodes that kept the version down.
// So during an upgrade its command ends with this event, and the first leader after it sets the
// hold. The command cannot set the hold itself, since replicas of earlier releases apply it too.
pb::Event MakeRecoveryHoldEvent(int64_t wall_time_us);
void HoldUpgradeAfterRecovery(const std::deque<pb::Event>& events, MapEditor& editor);

// Unless the upgrade is held, raises the cluster's version to the newest that all members support.
void RaiseFeatureVersion(MapEditor& editor);

}  // namespace ridgeway
