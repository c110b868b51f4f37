#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "raft/core/membership.h"

namespace ridgeway::raft {

// A log position, and the nodes to ask about anything later: its voters.
struct KnownPosition {
  LogPosition position;
  std::vector<NodeId> voters;

  // Keeps the later position. Of equal ones it keeps the nodes of both.
  void Merge(const KnownPosition& other);
};

// A voter that was rolled back while no witness could be reached may have helped the group to
// commit other entries than this replica has. The values are stored.
enum class Divergence : uint8_t {
  kNone = 0,
  // Such a voter has reported itself. The replica records a conflict instead of discarding an
  // entry, until a leader has its whole log.
  kSuspected = 1,
  // Only stored by release 0.2.0. The replica keeps its data, and takes no part in this
  // incarnation.
  kDiverged = 2,
};

// The durable state of a replica besides its hard state and its entries.
struct GroupMetadata {
  // The replica has left its group, and this record is its tombstone.
  bool is_removed = false;

  // In effect at the base of the log. In a tombstone, the membership that excludes this node.
  MembershipRecord membership;

  // The replica may once have acknowledged entries up to this position. It votes as if its log
  // reached that far, and does not campaign until it does.
  KnownPosition vote_floor;

  // The replica may have forgotten a vote in any term up to this one, so it casts none in them.
  uint64_t abstention_term = 0;

  // The disk epoch (see RollbackDetector) in which this state is known to be complete.
  uint64_t trusted_epoch = 0;

  // The peer whose message created the replica: its only contact until it learns a membership.
  NodeId creator = kNoNode;

  Divergence divergence = Divergence::kNone;

  // See Conditions::is_state_mismatched. Not stored below feature version 6.
  bool is_state_mismatched = false;
};

std::string EncodeGroupMetadata(const GroupMetadata& metadata);

// Empty `bytes` give the default value.
std::optional<GroupMetadata> DecodeGroupMetadata(std::string_view bytes);

}  // namespace ridgeway::raft
