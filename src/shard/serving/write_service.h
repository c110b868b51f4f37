#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <list>
#include <map>
#include <string>

#include "shard/coordination/conflict_queue.h"
#include "shard/coordination/optimistic_renames.h"
#include "shard/serving/release_batcher.h"
#include "shard/serving/responder.h"
#include "shard/state/apply_write.h"

namespace ridgeway {

// The leader's side of client writes: it proposes them in batches, answers them when they are
// applied, and parks those that meet a lock.
class WriteService {
 public:
  WriteService(const ShardContext& context, Responder& responder, ConflictQueue& conflicts,
               OptimisticRenames& renames, CommandRunner& commands)
      : context_(context),
        responder_(responder),
        conflicts_(conflicts),
        renames_(renames),
        releases_(context.loop, commands) {}

  // `delay` is the time since `arrival`.
  void Enqueue(const ClientOrigin& origin, std::string_view frame, TimePoint arrival,
               Duration delay);

  // Proposes the collected writes as one log entry.
  void FlushBatch(raft::ProposalPriority priority = raft::ProposalPriority::kBatched);

  // Called for each applied write. They come in proposal order, since every entry that a leader
  // applies is its own.
  void OnWriteApplied(const Request& request, std::string_view encoded,
                      const AppliedWrite& applied);

  void OnTransactionDecided(uint64_t number, const WriteResult& result);

  // Tells the clients of all unanswered writes to find the new leader.
  void RejectAll();

 private:
  using WriteKey = std::pair<ClientId, uint64_t>;  // The client and the sequence.

  struct Waiter {
    ClientOrigin origin;
    WriteKey key;
    uint64_t request_id = 0;
    TimePoint sampled_arrival;  // Set if the write is a latency sample.
    TimePoint wait_deadline;    // Set when the write is first parked.
    TimePoint proposed_at;
  };

  struct Attempt {
    Waiter waiter;
    std::string encoded;
  };

  Duration GetLogDelay() const;
  bool IsOverloaded(const Request& request) const;
  void ReleaseResults(const Request& request);
  WriteResult CheckSpace(std::string_view path) const;
  bool StartsSubtreeTransaction(const Request& request) const;
  void ProposeRequest(const Waiter& waiter, std::string_view encoded);
  void StartRename(const Waiter& waiter, std::string_view encoded);
  void Propose(const Waiter& waiter, std::string_view encoded, bool refuse_on_conflict,
               const PreparedDestination& destination = {});
  void EnqueueWaiter(Waiter waiter, std::string_view encoded, std::optional<Conflict> conflict,
                     std::string_view path);
  void RecordLatency(const Waiter& waiter);
  void Answer(const Waiter& waiter, const WriteResult& result);

  const ShardContext& context_;
  Responder& responder_;
  ConflictQueue& conflicts_;
  OptimisticRenames& renames_;
  ReleaseBatcher releases_;
  Request request_;
  Duration queue_delay_{};     // Of the last frame.
  size_t proposed_bytes_ = 0;  // Of the requests of `proposed_`, before compression.
  std::string compressed_batch_;
  std::string batch_;
  WriteBatchHeader batch_header_;
  TimePoint batch_time_;
  std::deque<Waiter> proposed_;
  absl::btree_set<WriteKey> backlog_keys_;  // The part of `proposed_` that joined a long queue.
  std::list<Waiter> waiters_;
  size_t waiting_bytes_ = 0;
  std::map<uint64_t, Waiter> in_transaction_;
  std::map<WriteKey, Attempt> preparing_;
};

}  // namespace ridgeway
