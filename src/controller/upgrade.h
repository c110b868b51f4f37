#pragma once

#include "controller/map_editor.h"

namespace ridgeway {

// True if an administrator keeps the cluster at its present feature version.
bool IsUpgradeHeld(const pb::ClusterSettings& settings);
void SetUpgradeHold(bool is_held, MapEditor& editor);

// Unless the upgrade is held, raises the cluster's version to the newest that all members support.
void RaiseFeatureVersion(MapEditor& editor);

}  // namespace ridgeway
