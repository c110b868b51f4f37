#include "admin/version_status.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "admin/output.h"
#include "admin/remote_cluster.h"
#include "base/feature_version.h"
#include "protocol/upgrade_messages.h"

namespace ridgeway {

void FetchMissingVersions(Session& session, pb::StatusReply& status) {
  constexpr Duration kTimeout = 2s;
  if (status.has_versions()) return;
  const auto node = std::ranges::find_if(status.nodes(), [](const pb::NodeStatus& candidate) {
    return candidate.has_load() &&
           GetNewestFeatureVersion(candidate.process()) > kOldestFeatureVersion;
  });
  if (node == status.nodes().end()) return;
  const Result<std::unique_ptr<RemoteCluster>> cluster = RemoteCluster::Open(session);
  if (!cluster.ok()) return;
  recovery::ControlCall call{node->address()};
  call.request.mutable_status();
  const Result<pb::ControlReply> reply =
      (*cluster)->SendCalls({call}, std::min(kTimeout, session.GetTimeout(kTimeout))).front();
  if (reply.ok() && reply->status().has_versions() &&
      reply->status().cluster_id() == status.cluster_id()) {
    *status.mutable_versions() = reply->status().versions();
  }
}

uint32_t GetShardFeatureVersion(const pb::ShardSummary& summary) {
  return std::max<uint32_t>(summary.feature_version(), kOldestFeatureVersion);
}

std::string DescribeFeatureVersion(const pb::StatusReply& status) {
  std::string text = fmt::format("feature version {}", status.feature_version());
  if (status.versions().is_upgrade_held()) text += ", held until `ridgeway admin upgrade resume`";
  const auto upgraded_count =
      std::ranges::count_if(status.nodes(), [&](const pb::NodeStatus& node) {
        return GetNewestFeatureVersion(node.process()) > status.feature_version();
      });
  if (upgraded_count > 0) {
    text +=
        fmt::format("; {} of {} nodes support a later one", upgraded_count, status.nodes_size());
  }
  return text + "\n";
}

std::string FormatClientTable(const pb::VersionStatus& versions) {
  constexpr int kMaxRowCount = 20;
  const auto& clients = versions.recent_clients().clients();
  if (clients.empty()) return {};
  std::vector<std::vector<std::string>> rows = {{"CREDENTIAL", "VERSION", "LAST REQUEST"}};
  for (int index = 0; index < std::min(clients.size(), kMaxRowCount); ++index) {
    const pb::ClientVersion& client = clients[index];
    rows.push_back({QuoteIfNeeded(client.credential()), fmt::to_string(client.feature_version()),
                    FormatUtcTime(client.last_seen_at_s())});
  }
  const bool is_truncated =
      clients.size() > kMaxRowCount || versions.recent_clients().is_truncated();
  return "\n" + FormatTable(rows) +
         (is_truncated
              ? "(and more; the earliest versions come first, and --json has a longer list)\n"
              : "");
}

void AddVersionFields(const pb::StatusReply& status, nlohmann::ordered_json& object) {
  using Json = nlohmann::ordered_json;
  const pb::VersionStatus& versions = status.versions();
  object["upgrade_held"] = status.has_versions() ? Json(versions.is_upgrade_held()) : Json();
  object["clients"] = Json::array();
  for (const pb::ClientVersion& client : versions.recent_clients().clients()) {
    object["clients"].push_back({{"credential", client.credential()},
                                 {"feature_version", client.feature_version()},
                                 {"last_seen_at_s", client.last_seen_at_s()}});
  }
  object["clients_truncated"] = versions.recent_clients().is_truncated();
}

}  // namespace ridgeway
