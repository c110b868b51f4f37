#pragma once

#include <cstdint>

#include "base/ids.h"
#include "raft/group.h"

namespace ridgeway::raft {

enum class Role : uint8_t { kFollower, kPreCandidate, kCandidate, kLeader };

struct GroupStatus {
  GroupId group = 0;
  Role role = Role::kFollower;
  uint64_t term = 0;
  NodeId leader = kNoNode;
  uint64_t last_term = 0;
  LogIndex last_index = 0;
  LogIndex commit_index = 0;
  LogIndex applied_index = 0;
  LogIndex snapshot_index = 0;
  LogIndex term_start_index = 0;  // On the leader: that of its first entry.

  // The replica is new or may have lost state, and neither votes nor confirms reads yet.
  bool is_recovering = false;
  bool has_state = false;            // Its snapshot, if it needs one, is loaded.
  bool is_loading = false;           // It lacks its state, and is reading that from the local disk.
  bool is_copying_snapshot = false;  // It is writing, sending or receiving one.
  Membership latest_membership;      // Possibly uncommitted.

  // The size of a state that the leader keeps offering and that does not fit into memory, or 0.
  uint64_t refused_state_bytes = 0;
  // After a restart, the replay would pass through a state that is this much larger than the
  // present one. 0 unless a snapshot is due for that reason.
  uint64_t replay_excess_bytes = 0;
  bool is_suspended = false;           // It applies no entries, for lack of memory.
  bool is_behind_in_apply = false;     // See Options::max_candidate_backlog_bytes.
  bool is_state_mismatched = false;    // See Conditions.
  bool declines_leadership = false;    // It has declined transfers for most of the last 10 s.
  std::vector<NodeId> lagging_voters;  // On the leader: those that have not caught up with its log.

  // The replica's files are a copy, and its peers have not shown that it has forgotten nothing.
  bool is_blocked_as_copy = false;
  std::vector<NodeId>
      conflicting_peers;  // Their history may lack entries that this one has committed.
  // It has such a peer and no leader, so it keeps its entries and serves nothing.
  bool has_diverged = false;
  // A replica had ended its recovery before a peer showed that the node's disk was rolled back.
  bool has_resumed_from_old_disk = false;

  // Counted since the replica object was created.
  uint64_t election_count = 0;  // Campaigns that raised the term.
  uint64_t snapshot_count = 0;  // Snapshots written or received.
  uint64_t read_round_count = 0;
};

}  // namespace ridgeway::raft
