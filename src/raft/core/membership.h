#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/injected_bug.h"
#include "raft/core/log_position.h"
#include "raft/group.h"

namespace ridgeway::raft {

inline constexpr size_t kMaxMemberCount = 64;
inline constexpr size_t kRecentTermBoundaryCount = 64;  // They fit into a datagram.
inline constexpr size_t kMaxTermBoundaryCount = kRecentTermBoundaryCount + 2048;

// A membership, and a log position at which it is in effect. Empty if none is known.
struct MembershipRecord {
  LogPosition position;
  Membership membership;
  // Only in a committed record: the first and the last entries of terms, in order, as selected by
  // TrimTermBoundaries. They outlive the log, so that another replica can still compare its history
  // with this one.
  std::vector<LogPosition> term_boundaries;
};

inline bool ContainsNode(const std::vector<NodeId>& nodes, NodeId node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

inline bool IsMember(const Membership& membership, NodeId node) {
  return ContainsNode(membership.voters, node) || ContainsNode(membership.learners, node);
}

// Keeps `nodes` sorted and free of duplicates.
void InsertNode(std::vector<NodeId>& nodes, NodeId node);

// Returns the voters and the learners, sorted.
std::vector<NodeId> ListMembers(const Membership& membership);

// Returns the greatest value that `get_value` reaches or exceeds for a majority of the `voters`
// other than `excluded_node`, of which there must be one.
template <typename Getter>
auto GetMajorityValue(const std::vector<NodeId>& voters, NodeId excluded_node, Getter get_value) {
  absl::InlinedVector<decltype(get_value(kNoNode)), 8> values;
  for (const NodeId voter : voters) {
    if (voter != excluded_node) values.push_back(get_value(voter));
  }
  std::sort(values.begin(), values.end(), std::greater<>());
  return values[values.size() / 2];
}

// The same for a quorum. That of a joint membership has both a majority of the voters before the
// replacement, and one of the voters after it.
template <typename Getter>
auto GetQuorumValue(const Membership& membership, Getter get_value) {
  const auto [outgoing, incoming] = membership.replacement;
  const auto old_value = GetMajorityValue(membership.voters, incoming, get_value);
  if (!membership.IsJoint() || IsBugInjected("joint_quorum_ignores_new_voters")) return old_value;
  const auto new_value = GetMajorityValue(membership.voters, outgoing, get_value);
  if (IsBugInjected("joint_quorum_ignores_old_voters")) return new_value;
  return std::min(old_value, new_value);
}

template <typename Predicate>
bool HasQuorum(const Membership& membership, Predicate predicate) {
  return !membership.voters.empty() && GetQuorumValue(membership, predicate);
}

void AppendNodes(const std::vector<NodeId>& nodes, std::string& output);
std::vector<NodeId> ReadNodes(ByteReader& reader);

void AppendTermBoundaries(const std::vector<LogPosition>& boundaries, std::string& output);
std::vector<LogPosition> ReadTermBoundaries(ByteReader& reader);

// Keeps the last kRecentTermBoundaryCount positions of `boundaries`. Up to a total of `max_count`,
// also keeps the earlier pairs between which terms were skipped, largest skip first: a history that
// continues from a rolled-back disk starts with such a skip.
void TrimTermBoundaries(size_t max_count, std::vector<LogPosition>& boundaries);

std::string EncodeMembership(const Membership& membership);
std::optional<Membership> DecodeMembership(std::string_view bytes);

void AppendMembershipRecord(const MembershipRecord& record, std::string& output);
MembershipRecord ReadMembershipRecord(ByteReader& reader);

}  // namespace ridgeway::raft
