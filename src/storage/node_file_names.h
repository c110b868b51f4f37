#pragma once

#include <string_view>

namespace ridgeway {

inline constexpr char kIdentityFileName[] = "identity";
inline constexpr char kClusterMapFileName[] = "cluster-map";
inline constexpr char kMapLogFileName[] = "cluster-map.log";
inline constexpr char kMapConflictsFileName[] = "cluster-map.conflicts";
inline constexpr char kIssueTimeFileName[] = "issue-time";
inline constexpr std::string_view kSnapshotFilePrefix = "snapshot-";  // The group's id follows.

// True if the entry `name` of a data directory holds a node's state. A directory without such an
// entry counts as empty, whatever else it has, such as lost+found or quarantined files.
bool IsNodeFileName(std::string_view name);

}  // namespace ridgeway
