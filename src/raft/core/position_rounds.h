#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>

#include "raft/core/replica_state.h"
#include "raft/state_machine.h"

namespace ridgeway::raft {

// Confirms without a leader that this replica's log has every entry that was committed before a
// read arrived. That holds if a majority of the voters, asked after the arrival, report no later
// position than this log's last: the condition on which they would elect this replica. It never
// infers a commit. docs/replication.md has the safety argument.
class PositionRounds {
 public:
  // `nonce` is that of the ReadQueue whose tickets number the rounds.
  PositionRounds(ReplicaState& state, uint64_t nonce) : state_(state), nonce_(nonce) {}

  // Asks the voters other than the leader for their positions.
  void StartRound(ReadTicket ticket, bool is_retry);

  // Each accepts a message of any term.
  void HandleRequest(NodeId sender, const Message& request);
  void HandleReply(NodeId sender, const Message& reply);

  // Returns the newest ticket for which the present log is confirmed, unless it was returned
  // before. The entries after the applied index are then all in the cache.
  std::optional<ReadTicket> TakeConfirmed();

 private:
  struct Report {
    ReadTicket ticket = 0;
    LogPosition position;
    LogPosition local_position;          // This log's last when the report arrived.
    bool has_requested_entries = false;  // Those after `local_position`.
  };

  bool CanServeReads() const;
  LogPosition GetReportedPosition() const;
  Message MakeRequest() const;
  std::string EncodeMissingEntries(const Message& request) const;
  void AppendMissingEntries(const Message& reply);

  ReplicaState& state_;
  const uint64_t nonce_;
  ReadTicket requested_ticket_ = 0;
  ReadTicket confirmed_ticket_ = 0;
  absl::flat_hash_map<NodeId, Report> reports_;  // The newest of each voter, until it is used.
};

}  // namespace ridgeway::raft
