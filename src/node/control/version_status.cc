#include "node/control/version_status.h"

#include "controller/upgrade.h"
#include "node/reporting/client_version_table.h"
#include "protocol/upgrade_messages.h"

namespace ridgeway {

void AddVersionStatus(const ClusterMap& map, const std::vector<pb::NodeReport>& reports,
                      pb::StatusReply& status) {
  constexpr int kMaxClientCount = 1000;
  status.set_feature_version(map.settings().feature_version());
  for (pb::NodeStatus& node : *status.mutable_nodes()) {
    node.mutable_process()->set_legacy_newest_feature_version(
        GetNewestFeatureVersion(node.process()));
  }
  std::vector<const pb::RecentClients*> client_lists;
  client_lists.reserve(reports.size());
  for (const pb::NodeReport& report : reports) client_lists.push_back(&report.recent_clients());
  pb::VersionStatus& versions = *status.mutable_versions();
  versions.set_is_upgrade_held(IsUpgradeHeld(map.settings()));
  *versions.mutable_recent_clients() = MergeClientLists(client_lists, kMaxClientCount);
}

}  // namespace ridgeway
