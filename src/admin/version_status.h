#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "admin/session.h"

// The parts of `ridgeway status` that show the feature versions of the cluster and its clients.
namespace ridgeway {

// A node of release 0.2.0 knows neither the hold nor the clients' versions. If `status` is from
// one, takes them from an upgraded node. Leaves `status` unchanged if no such node answers.
void FetchMissingVersions(Session& session, pb::StatusReply& status);

uint32_t GetShardFeatureVersion(const pb::ShardSummary& summary);

// One line with the cluster's version, and what keeps it from rising.
std::string DescribeFeatureVersion(const pb::StatusReply& status);

// A blank line and a table, or nothing if no client is known.
std::string FormatClientTable(const pb::VersionStatus& versions);

void AddVersionFields(const pb::StatusReply& status, nlohmann::ordered_json& object);

}  // namespace ridgeway
