#include "controller/upgrade.h"

#include <fmt/format.h>

#include "protocol/upgrade_messages.h"

namespace ridgeway {
namespace {

// Returns 0 if there is none. Above version 5, a marker can only come from a delayed request.
uint64_t FindLastMarker(const pb::ClusterSettings& settings) {
  if (settings.feature_version() > kOldestFeatureVersion) return 0;
  const auto& serials = settings.prepared_revocations();
  const auto marker = std::find_if(serials.rbegin(), serials.rend(), UpgradeHoldMarker::IsMarker);
  return marker == serials.rend() ? 0 : *marker;
}

}  // namespace

bool IsUpgradeHeld(const pb::ClusterSettings& settings) {
  const uint64_t marker = FindLastMarker(settings);
  return marker == 0 || marker == settings.superseded_hold_marker()
             ? settings.is_upgrade_held()
             : UpgradeHoldMarker::IsHeld(marker);
}

void SetUpgradeHold(bool is_held, MapEditor& editor) {
  pb::ClusterSettings settings = editor.map().settings();
  if (IsUpgradeHeld(settings) == is_held) return;
  settings.set_is_upgrade_held(is_held);
  // The marker stays in its list, because a delayed copy of its request would add it again.
  settings.set_superseded_hold_marker(FindLastMarker(settings));
  editor.PutSettings(std::move(settings));
  editor.RecordEvent("feature_version",
                     fmt::format("{} at {}", is_held ? "held" : "no longer held",
                                 editor.map().GetFeatureVersion()),
                     "requested by an administrator");
  RaiseFeatureVersion(editor);
}

void RaiseFeatureVersion(MapEditor& editor) {
  const ClusterMap& map = editor.map();
  const bool is_held = IsUpgradeHeld(map.settings());
  uint32_t version = is_held ? map.GetFeatureVersion() : UINT32_MAX;
  for (const auto& [id, node] : map.nodes()) {
    if (IsClusterMember(node)) version = std::min(version, GetNewestFeatureVersion(node.process()));
  }
  // A node that has been down since the upgrade cannot return with an earlier version.
  version = std::max<uint32_t>(version, kOldestFeatureVersion);
  if (version == UINT32_MAX || version <= map.settings().feature_version()) return;
  pb::ClusterSettings settings = map.settings();
  settings.set_feature_version(version);
  settings.set_is_upgrade_held(is_held);  // The markers no longer count.
  editor.PutSettings(std::move(settings));
  editor.RecordEvent("feature_version", fmt::format("raised to {}", version),
                     "every node supports it");
}

}  // namespace ridgeway
