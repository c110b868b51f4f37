#pragma once

#include <deque>

#include "raft/core/read_queue.h"
#include "raft/core/read_target_selector.h"
#include "raft/core/replicator.h"

namespace ridgeway::raft {

// Confirms, for the read requests of all members, that the leader still leads (ReadIndex). Rounds
// are numbered within the term, which has one leader, so a reply names its round unambiguously,
// however late it arrives. docs/replication.md has the safety argument.
class ReadRounds {
 public:
  // `term_start_index` is the leader's first entry.
  ReadRounds(ReplicaState& state, Replicator& replicator, ReadQueue& local_reads,
             LogIndex term_start_index);

  TimePoint GetDeadline() const { return retry_timer_.GetDeadline(); }
  Duration GetRoundTrip() const { return retry_timer_.GetRoundTrip(); }

  // `request` is a kReadRequest of the current term. `sender` may be the leader itself.
  void HandleRequest(NodeId sender, const Message& request);

  // `reply` is a kConfirmReply of the current term.
  void HandleConfirmReply(NodeId sender, const Message& reply);

  // Starts or repeats a round.
  void Advance();

 private:
  struct Request {
    NodeId sender = kNoNode;
    uint64_t nonce = 0;
    ReadTicket ticket = 0;
    LogIndex read_index = 0;
    uint64_t round = 0;
    uint16_t datagram_flag = 0;
    bool is_recovering = false;
  };

  bool IsConfirmedOnArrival(NodeId sender, const Message& request) const;
  void ConfirmRounds();
  void SendReply(const Request& request);

  ReplicaState& state_;
  Replicator& replicator_;
  ReadQueue& local_reads_;
  const LogIndex term_start_index_;
  RetryTimer retry_timer_;
  ReadTargetSelector targets_{state_, replicator_};
  uint64_t started_round_ = 0;
  uint64_t confirmed_round_ = 0;
  std::deque<Request> requests_;
};

}  // namespace ridgeway::raft
