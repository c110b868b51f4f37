#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "raft/core/log_position.h"
#include "raft/group.h"

namespace ridgeway::raft {

inline constexpr size_t kMaxMemberCount = 64;

// A membership, and a log position at which it is in effect. Empty if none is known.
struct MembershipRecord {
  LogPosition position;
  Membership membership;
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

// Returns the greatest value that `get_value` reaches or exceeds for a majority of `voters`, which
// must not be empty.
template <typename Getter>
auto GetQuorumValue(const std::vector<NodeId>& voters, Getter get_value) {
  absl::InlinedVector<decltype(get_value(kNoNode)), 8> values;
  for (const NodeId voter : voters) values.push_back(get_value(voter));
  std::sort(values.begin(), values.end(), std::greater<>());
  return values[values.size() / 2];
}

template <typename Predicate>
bool HasQuorum(const std::vector<NodeId>& voters, Predicate predicate) {
  return static_cast<size_t>(std::ranges::count_if(voters, predicate)) > voters.size() / 2;
}

void AppendNodes(const std::vector<NodeId>& nodes, std::string& output);
std::vector<NodeId> ReadNodes(ByteReader& reader);

std::string EncodeMembership(const Membership& membership);
std::optional<Membership> DecodeMembership(std::string_view bytes);

void AppendMembershipRecord(const MembershipRecord& record, std::string& output);
MembershipRecord ReadMembershipRecord(ByteReader& reader);

}  // namespace ridgeway::raft
