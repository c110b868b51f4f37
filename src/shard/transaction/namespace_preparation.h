#pragma once

#include <list>
#include <string>

#include "shard/coordination/preparation.h"
#include "shard/transaction/subtree_discovery.h"

namespace ridgeway {

// Prepares a transaction that locks paths.
class NamespacePreparation final : public Preparation {
 public:
  // A client's rename, rmdir or remove_tree, whose source intent is already applied. Prepares the
  // destination, and each partition below a delegated source or a replaced delegated directory.
  NamespacePreparation(const ShardContext& context, const pb::Intent& source_intent,
                       const Request& request, DecideCallback decide);

  // A cut: locks the root on each shard.
  NamespacePreparation(const ShardContext& context, const pb::TransactionId& id,
                       const pb::BeginCutRequest& request, DecideCallback decide);

 private:
  struct Subtree {
    pb::SubtreeIntent intent;
    RouteList root_hints;
    SubtreeDiscovery discovery;
    bool is_probing = false;
  };

  void PrepareDestination(const Request& request, const EntrySlot& source, const RouteList& hints);
  void OnDestinationReply(const std::string& path, ShardId shard, const pb::ShardReply& reply);

  void StartSubtree(pb::SubtreeIntent intent, const RouteList& root_hints);
  void CallNewShards(Subtree& subtree);
  void OnSubtreeReply(Subtree& subtree, ShardId shard, const pb::ShardReply& reply);

  // Returns true if `reply` is a vote to commit, and aborts otherwise.
  bool AcceptVote(const pb::ShardReply& reply);
  void Refuse();
  void FinishStep();

  std::list<Subtree> subtrees_;
  // Subtrees are locked after the destination, which is the participant most likely to vote no.
  std::optional<std::pair<pb::SubtreeIntent, RouteList>> renamed_subtree_;
  size_t open_step_count_ = 0;
  std::string replaced_entry_;
};

}  // namespace ridgeway
