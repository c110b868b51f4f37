#include "raft/core/membership.h"

#include <functional>
#include <limits>
#include <set>

namespace ridgeway::raft {
namespace {

// Starts a joint membership. Any other starts with its voter count.
constexpr char kJointMarker = 0x7f;
constexpr char kTermBoundariesMarker = 0x7e;
static_assert(kJointMarker > kMaxMemberCount && kTermBoundariesMarker > kMaxMemberCount);

NodeId ReadNode(ByteReader& reader) {
  return reader.ReadBoundedVarint(std::numeric_limits<NodeId>::max());
}

Membership ReadMembership(ByteReader& reader) {
  const bool is_joint = reader.remaining().starts_with(kJointMarker);
  if (is_joint) reader.ReadFixed<char>();
  Membership membership{.voters = ReadNodes(reader), .learners = ReadNodes(reader)};
  if (!is_joint) return membership;
  membership.replacement = {.outgoing = ReadNode(reader), .incoming = ReadNode(reader)};
  const auto [outgoing, incoming] = membership.replacement;
  if (outgoing == incoming || !ContainsNode(membership.voters, outgoing) ||
      !ContainsNode(membership.voters, incoming)) {
    reader.Fail();
  }
  return membership;
}

}  // namespace

void InsertNode(std::vector<NodeId>& nodes, NodeId node) {
  const auto position = std::ranges::lower_bound(nodes, node);
  if (position == nodes.end() || *position != node) nodes.insert(position, node);
}

std::vector<NodeId> ListMembers(const Membership& membership) {
  std::vector<NodeId> members = membership.voters;
  for (const NodeId learner : membership.learners) InsertNode(members, learner);
  return members;
}

void AppendNodes(const std::vector<NodeId>& nodes, std::string& output) {
  AppendVarint(nodes.size(), output);
  for (const NodeId node : nodes) AppendVarint(node, output);
}

std::vector<NodeId> ReadNodes(ByteReader& reader) {
  std::vector<NodeId> nodes(reader.ReadBoundedVarint(kMaxMemberCount));
  NodeId previous_node = kNoNode;
  for (NodeId& node : nodes) {
    node = ReadNode(reader);
    if (node <= previous_node) reader.Fail();
    previous_node = node;
  }
  return nodes;
}

void AppendTermBoundaries(const std::vector<LogPosition>& boundaries, std::string& output) {
  if (boundaries.empty()) return;
  output += kTermBoundariesMarker;
  AppendVarint(boundaries.size(), output);
  for (const LogPosition position : boundaries) AppendPosition(position, output);
}

std::vector<LogPosition> ReadTermBoundaries(ByteReader& reader) {
  if (!reader.remaining().starts_with(kTermBoundariesMarker)) return {};
  reader.ReadFixed<char>();
  std::vector<LogPosition> boundaries(reader.ReadBoundedVarint(kMaxTermBoundaryCount));
  for (LogPosition& position : boundaries) position = ReadPosition(reader);
  return boundaries;
}

void TrimTermBoundaries(size_t max_count, std::vector<LogPosition>& boundaries) {
  if (boundaries.size() <= kRecentTermBoundaryCount) return;
  std::vector<std::pair<uint64_t, size_t>> skips;  // The term difference and the later offset.
  for (size_t offset = 1; offset <= boundaries.size() - kRecentTermBoundaryCount; ++offset) {
    const LogPosition last = boundaries[offset - 1];
    const LogPosition first = boundaries[offset];
    if (first.index == last.index + 1 && first.term > last.term + 1) {
      skips.emplace_back(first.term - last.term, offset);
    }
  }
  std::ranges::sort(skips, std::greater());
  std::set<LogPosition> retained(boundaries.end() - kRecentTermBoundaryCount, boundaries.end());
  for (const auto& [term_difference, offset] : skips) {
    if (retained.size() + 2 > max_count) break;
    retained.insert({boundaries[offset - 1], boundaries[offset]});
  }
  boundaries.assign(retained.begin(), retained.end());
}

std::string EncodeMembership(const Membership& membership) {
  std::string bytes;
  if (membership.IsJoint()) bytes += kJointMarker;
  AppendNodes(membership.voters, bytes);
  AppendNodes(membership.learners, bytes);
  if (membership.IsJoint()) {
    AppendVarint(membership.replacement.outgoing, bytes);
    AppendVarint(membership.replacement.incoming, bytes);
  }
  return bytes;
}

std::optional<Membership> DecodeMembership(std::string_view bytes) {
  ByteReader reader(bytes);
  Membership membership = ReadMembership(reader);
  if (!reader.ok() || !reader.empty() || membership.voters.empty()) return std::nullopt;
  return membership;
}

void AppendMembershipRecord(const MembershipRecord& record, std::string& output) {
  AppendPosition(record.position, output);
  AppendTermBoundaries(record.term_boundaries, output);
  output += EncodeMembership(record.membership);
}

MembershipRecord ReadMembershipRecord(ByteReader& reader) {
  MembershipRecord record{.position = ReadPosition(reader),
                          .term_boundaries = ReadTermBoundaries(reader)};
  record.membership = ReadMembership(reader);
  return record;
}

}  // namespace ridgeway::raft
