#pragma once

#include <map>
#include <memory>
#include <vector>

#include "shard/migration/migration.h"
#include "shard/serving/write_service.h"
#include "shard/transaction/commit_sender.h"
#include "shard/transaction/cut_priority.h"
#include "shard/transaction/source_delegator.h"

namespace ridgeway {

// Drives the transactions that this shard coordinates, while this replica leads. One two-phase
// commit serves client writes and migrations; only their Preparation differs.
class Coordinator {
 public:
  // Gets the result of an operator's transaction, once every participant has resolved.
  using AdminCallback = absl::AnyInvocable<void(const pb::ShardAdminReply&)>;
  using DecisionCallback = absl::AnyInvocable<void(const Status&)>;

  // Aborts each undecided transaction of an earlier leader, and completes each committed one.
  Coordinator(const ShardContext& context, CommandRunner& commands, WriteService& writes);

  // Each is called directly after the transaction's record was applied.
  void StartWrite(uint64_t number, const Request& request, DecisionCallback on_decided = nullptr);

  void JoinMigration(uint64_t number, AdminCallback done);
  // `on_decided` runs when the decision is applied, before the destination learns of it.
  void StartMigration(uint64_t number, DecisionCallback on_decided);
  void StartCut(uint64_t number, const pb::BeginCutRequest& request, AdminCallback done);

  // For a record that began as committed. If `expects_more`, the commit waits for FlushCommits.
  void CompleteCommitted(uint64_t number, bool expects_more);
  void FlushCommits(ShardId shard) { commits_.FlushShard(shard); }

  std::string* GetEffectBuffer(uint64_t number, bool may_start_chunk);

  // Called after each log entry.
  void AdvanceMigrations();

 private:
  struct Transaction {
    pb::TransactionId id;
    std::unique_ptr<Preparation> preparation;
    std::optional<TimePoint> held_at;
    std::vector<AdminCallback> waiters;
    DecisionCallback on_decided;
    pb::ShardAdminReply reply;
    size_t unresolved_count = 0;
  };

  Preparation::DecideCallback MakeDecideCallback();
  void Decide(const pb::Decide& decide);
  void OnDecided(const pb::Decide& decide, bool committed);
  void ResolveParticipants(uint64_t number);
  void QueueCommit(const pb::Transaction& record);
  void Finish(uint64_t number);
  void ProposeFinish(uint64_t write_pause_us);

  const ShardContext& context_;
  CommandRunner& commands_;
  WriteService& writes_;
  ShardCaller caller_;
  SourceDelegator delegator_;
  CommitSender commits_;
  CutPriority cut_priority_;
  std::map<uint64_t, Transaction> transactions_;
  std::map<uint64_t, Migration*> migrations_;  // The undecided ones.
  pb::Finish finished_;
  Timer finish_timer_;
};

}  // namespace ridgeway
