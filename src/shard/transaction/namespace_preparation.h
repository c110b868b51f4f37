#pragma once

#include <list>
#include <string>

#include "shard/coordination/participant_monitor.h"
#include "shard/coordination/preparation.h"
#include "shard/coordination/probe_results.h"
#include "shard/transaction/directory_stream.h"
#include "shard/transaction/source_delegator.h"
#include "shard/transaction/subtree_discovery.h"

namespace ridgeway {

// Prepares a transaction that locks paths.
class NamespacePreparation final : public Preparation {
 public:
  // A client's rename, rmdir or remove_tree, whose source intent is already applied. Prepares the
  // destination, and each partition below a delegated source or a replaced delegated directory.
  // A source directory that can be neither carried nor streamed is delegated first.
  // Or a client's change of a seal, or update of a delegated directory.
  // `principal` is that of the client, or null for the shard's own write.
  NamespacePreparation(const ShardContext& context, const pb::Intent& source_intent,
                       const Request& request, const Principal* principal,
                       ProbeResults probe_results, SourceDelegator& delegator,
                       ParticipantMonitor& monitor, DecideCallback decide);

  // A cut: locks the root on each shard, or the subtree of a scan on the shards that hold it.
  // If `yields_to_handovers`, it aborts where it would otherwise cancel a handover.
  NamespacePreparation(const ShardContext& context, const pb::TransactionId& id,
                       const pb::BeginCutRequest& request, bool yields_to_handovers,
                       SourceDelegator& delegator, ParticipantMonitor& monitor,
                       DecideCallback decide);

  // Of a cut of all shards that has committed: their positions while all pins existed.
  const pb::ChangeCursor& change_cursor() const { return change_cursor_; }

 private:
  // A pin may expire, so a cut is valid only if each still exists after the last was prepared.
  enum class Round : uint8_t { kProbe, kPrepare, kVerifyPins };

  struct Subtree {
    pb::SubtreeIntent intent;
    RouteList root_hints;
    SubtreeDiscovery discovery;
    Round round = Round::kProbe;
  };

  void PrepareDirectoryChange();
  void MeasureStream(DirectoryKey children_key);
  // If the shard has no room for the boundary, the write fails with `error_at_limit`, or with kOk
  // its client retries.
  void DelegateSource(SourceDelegator::DelegationRequirement requirement,
                      ErrorCode error_at_limit = ErrorCode::kOk);
  void PrepareParticipants(const EntrySlot& source);
  void PrepareDestination();
  std::optional<RestrictionList> PredictInheritedRestrictions() const;
  void StartSourceSubtree(const RestrictionList& inherited_restrictions);
  void OnDestinationReply(ShardId shard, const pb::ShardReply& reply);

  void StartSubtree(pb::SubtreeIntent intent, const RouteList& root_hints);
  void StartRound(Subtree& subtree, Round round);
  void FinishRound(Subtree& subtree);
  void CallNewShards(Subtree& subtree);
  void OnSubtreeReply(Subtree& subtree, ShardId shard, const pb::ShardReply& reply);

  // Returns true if `reply` is a vote to commit, and aborts otherwise.
  bool AcceptVote(const pb::ShardReply& reply);
  void Refuse();
  void AbortParticipants(pb::Decide decide, Status failure);
  void AbortSubtreePin();
  void FinishStep();

  SourceDelegator& delegator_;
  ParticipantMonitor& monitor_;
  ProbeResults probe_results_;
  uint64_t source_intent_id_ = 0;
  EntryId source_id_ = 0;
  pb::SubtreeIntent source_subtree_;  // Prepared only if the source is delegated.
  bool is_source_subtree_started_ = false;
  bool yields_to_handovers_ = false;
  pb::DestinationIntent destination_;
  ShardId pending_destination_shard_ = 0;  // The first hop of an unanswered prepare, or 0.
  std::unique_ptr<DirectoryStream> stream_;
  std::list<Subtree> subtrees_;
  size_t open_step_count_ = 0;
  std::string replaced_entry_;  // Or the changed directory.
  // The client may not write their parents. If it could remove such a directory with its quota or
  // its seal, it could create one without.
  std::vector<std::string> protected_quota_paths_;
  pb::ChangeCursor change_cursor_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
