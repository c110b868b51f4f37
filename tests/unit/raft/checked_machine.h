#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "raft/group.h"

namespace ridgeway::raft {

// What all replicas of one group have done, across restarts.
struct GroupHistory {
  std::map<LogIndex, uint64_t> hashes;          // Of all commands up to each applied command.
  std::map<LogIndex, uint64_t> command_hashes;  // Of each applied command alone.
  std::map<uint64_t, NodeId> leaders;           // By term.
  uint64_t confirmed_read_count = 0;
  uint64_t failed_read_count = 0;
  std::vector<std::string> violations;

  LogIndex GetLastIndex() const { return hashes.empty() ? 0 : hashes.rbegin()->first; }
};

// A state machine that records every violation of Raft's safety and of the contracts of
// StateMachine and Group in the group's history.
class CheckedMachine final : public StateMachine {
 public:
  CheckedMachine(NodeId node, Group& group, GroupHistory& history)
      : node_(node), group_(group), history_(history) {}

  bool Propose(const std::string& command, ProposalPriority priority = ProposalPriority::kBatched);

  // The read must see every command that any replica has applied by now.
  void StartRead();

  LogIndex GetLastIndex() const { return state_.last_index; }
  size_t GetPendingProposalCount() const { return proposals_.size(); }
  size_t GetPendingReadCount() const { return reads_.size(); }

  void SetEstimatedBytes(uint64_t byte_count) { estimated_bytes_ = byte_count; }

  uint64_t EstimateSnapshotBytes() const override { return estimated_bytes_; }
  void Apply(LogIndex index, std::string_view command) override;
  std::unique_ptr<SnapshotSource> PinSnapshot() override;
  std::unique_ptr<SnapshotLoader> CreateLoader() override;
  void OnLeadershipStarted() override;
  void OnLeadershipEnded() override;
  void OnReadsConfirmed(ReadTicket ticket) override;
  void OnLogConfirmed(ReadTicket ticket,
                      std::span<const std::string_view> unapplied_commands) override;
  void OnReadsFailed(ReadTicket ticket) override;

 private:
  class Source;
  class Loader;

  struct State {
    LogIndex last_index = 0;
    uint64_t hash = 0;
  };

  struct Read {
    ReadTicket ticket = 0;
    LogIndex expected_index = 0;
  };

  void Check(bool condition, std::string_view violation);

  const NodeId node_;
  Group& group_;
  GroupHistory& history_;
  State state_;
  uint64_t estimated_bytes_ = 0;
  bool is_leading_ = false;
  std::deque<std::string> proposals_;
  std::deque<Read> reads_;
};

}  // namespace ridgeway::raft
