#include "controller/upgrade.h"

#include <fmt/format.h>

#include "protocol/upgrade_messages.h"

namespace ridgeway {
namespace {

constexpr char kRecoveryHoldReason[] = "the controller is recovered during an upgrade";

// Returns 0 if there is none. Above version 5, a marker can only come from a delayed request.
uint64_t FindLastMarker(const pb::ClusterSettings& settings) {
  if (settings.feature_version() > kOldestFeatureVersion) return 0;
  const auto& serials = settings.prepared_revocations();
  const auto marker = std::find_if(serials.rbegin(), serials.rend(), UpgradeHoldMarker::IsMarker);
  return marker == serials.rend() ? 0 : *marker;
}

void StoreUpgradeHold(bool is_held, std::string reason, MapEditor& editor) {
  pb::ClusterSettings settings = editor.map().settings();
  settings.set_is_upgrade_held(is_held);
  // The marker stays in its list, because a delayed copy of its request would add it again.
  settings.set_superseded_hold_marker(FindLastMarker(settings));
  editor.PutSettings(std::move(settings));
  editor.RecordEvent("feature_version",
                     fmt::format("{} at {}", is_held ? "held" : "no longer held",
                                 editor.map().GetFeatureVersion()),
                     std::move(reason));
}

}  // namespace

bool IsUpgradeHeld(const pb::ClusterSettings& settings) {
  const uint64_t marker = FindLastMarker(settings);
  return marker == 0 || marker == settings.superseded_hold_marker()
             ? settings.is_upgrade_held()
             : UpgradeHoldMarker::IsHeld(marker);
}

void SetUpgradeHold(bool is_held, MapEditor& editor) {
  if (IsUpgradeHeld(editor.map().settings()) == is_held) return;
  StoreUpgradeHold(is_held, "requested by an administrator", editor);
  RaiseFeatureVersion(editor);
}

pb::Event MakeRecoveryHoldEvent(int64_t wall_time_us) {
  pb::Event event;
  event.set_wall_time_us(wall_time_us);
  event.set_kind("feature_version");
  event.set_description("a hold may have been lost");
  event.set_reason(kRecoveryHoldReason);
  return event;
}

void HoldUpgradeAfterRecovery(const std::deque<pb::Event>& events, MapEditor& editor) {
  if (!events.empty() && events.back().reason() == kRecoveryHoldReason)
    StoreUpgradeHold(/*is_held=*/true, "a raised version cannot be lowered again", editor);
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
