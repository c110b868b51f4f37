#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "raft/core/membership.h"

namespace ridgeway::raft {

// The blocks of one transfer that may be unacknowledged at once.
inline constexpr size_t kMaxInflightSnapshotBlocks = 16;

// A transfer ends after this many election timeouts without a stored block. Many transfers may
// share one slow link.
inline constexpr int kSnapshotProgressTimeoutCount = 250;

// From this version on, a snapshot names its cluster.
inline constexpr uint32_t kSnapshotClusterFeatureVersion = 7;

// Starts each snapshot, in a file and in a transfer.
struct SnapshotHeader {
  GroupId group = 0;
  LogPosition position;  // The last applied entry.
  MembershipRecord membership;
  uint64_t cluster_id = 0;  // 0 if it is unknown.

  bool IsOfOtherCluster(uint64_t local_cluster_id) const {
    return cluster_id != 0 && local_cluster_id != 0 && cluster_id != local_cluster_id;
  }
};

std::string GetSnapshotFileName(GroupId group);

std::string EncodeSnapshotHeader(const SnapshotHeader& header);

// Fails if `bytes` are malformed or belong to a group other than `expected_group`.
std::optional<SnapshotHeader> DecodeSnapshotHeader(std::string_view bytes, GroupId expected_group);

}  // namespace ridgeway::raft
