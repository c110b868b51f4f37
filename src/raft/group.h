#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "raft/core/log_position.h"
#include "raft/state_machine.h"

namespace ridgeway::raft {

inline constexpr size_t kMaxCommandBytes = 16 << 20;

// StateMachine::OnReadsFailed gets this ticket directly before a removed replica is destroyed.
inline constexpr ReadTicket kFinalReadTicket = UINT64_MAX;

// Two voters, of which one is replacing the other by joint consensus. Both are kNoNode otherwise.
struct VoterReplacement {
  NodeId outgoing = kNoNode;
  NodeId incoming = kNoNode;

  bool operator==(const VoterReplacement&) const = default;
};

// Use HasQuorum of raft/core/membership.h to count its voters.
struct Membership {
  std::vector<NodeId> voters;  // Sorted. Includes both nodes of `replacement`.
  std::vector<NodeId> learners;
  VoterReplacement replacement;

  bool IsJoint() const { return replacement.outgoing != kNoNode; }

  bool operator==(const Membership&) const = default;
};

// The failure domain of each node. A node without an entry shares none.
using FailureDomains = std::map<NodeId, std::string>;

// Which of a loaded node's batching delays a proposal skips. A quiet node has none.
enum class ProposalPriority : uint8_t {
  kBatched,  // None.
  kPrompt,   // Is sent to the followers at once.
  kUrgent,   // Every replica also syncs its log at once, which is too costly for common writes.
};

// One local replica of a Raft group, as its state machine and the node see it.
class Group {
 public:
  virtual ~Group() = default;

  // True between OnLeadershipStarted and OnLeadershipEnded.
  virtual bool IsLeader() const = 0;

  // The last known leader, or kNoNode.
  virtual NodeId GetLeader() const = 0;

  virtual uint64_t GetTerm() const = 0;
  virtual LogIndex GetAppliedIndex() const = 0;
  virtual const Membership& GetMembership() const = 0;

  // The committed entries on both sides of each recent change of the term, and then the last
  // committed entry. See raft/history.h.
  virtual std::vector<LogPosition> GetHistory() const = 0;

  // Appends `command` to the log. Fails, and appends nothing, with invalid_argument if it exceeds
  // kMaxCommandBytes, and with unavailable unless IsLeader. An accepted command is applied in
  // proposal order, unless OnLeadershipEnded comes first. A command that is proposed during a
  // leader transfer is accepted and may be dropped in that way.
  virtual Status Propose(std::string_view command, ProposalPriority priority) = 0;

  // Requests a call of StateMachine::OnProposalsDue, until which the caller can add to a command
  // without delaying it.
  virtual void OpenProposalBatch() = 0;

  // The bytes that were proposed and are not applied yet, or that wait for a stalled local disk.
  // For admission control.
  virtual size_t GetUnappliedBytes() const = 0;

  // The highest index that every voter is known to have on its disk. 0 unless IsLeader.
  virtual LogIndex GetIndexOnAllVoters() const = 0;

  // The commands before `end_index` that this replica does not know to be committed. The views are
  // valid until its log changes.
  virtual std::vector<std::string_view> ListUncommittedCommands(LogIndex end_index) const = 0;

  // Returns the ticket of a confirmation round that starts after this call. Works on leaders and
  // followers, and takes constant time. Each ticket is eventually confirmed or failed.
  virtual ReadTicket RequestRead() = 0;

  // Makes the leader move one step toward `voters`: add a learner, promote it once it has caught
  // up, hand over leadership, or remove a member. Adds before it removes. A new voter replaces one
  // of its own failure domain, if that is leaving. The caller repeats the call until GetMembership
  // matches.
  virtual void StepTowardVoters(const std::vector<NodeId>& voters,
                                const FailureDomains& domains) = 0;

  // Starts a handover to `target`, or to the most current voter if `target` is kNoNode.
  virtual void TransferLeadership(NodeId target) = 0;

  // For at least `duration`, the replica declines transfers, and hands over any leadership to a
  // voter that accepts it.
  virtual void AvoidLeadership(Duration duration) = 0;
};

}  // namespace ridgeway::raft
