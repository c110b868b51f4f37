#include "shard/transaction/namespace_preparation.h"

#include "base/coverage.h"
#include "shard/state/apply_command.h"

namespace ridgeway {
namespace {

// With more shards than this, each must answer a probe before any is locked. A paused participant
// then cannot keep the others' writes waiting.
constexpr size_t kMaxUnprobedShardCount = 2;

pb::SubtreeIntent MakeSubtreeIntent(pb::SubtreeIntent::Action action, std::string_view prefix,
                                    std::string_view new_prefix = {}) {
  pb::SubtreeIntent intent;
  intent.set_action(action);
  intent.set_prefix(std::string(prefix));
  intent.set_new_prefix(std::string(new_prefix));
  return intent;
}

}  // namespace

NamespacePreparation::NamespacePreparation(const ShardContext& context,
                                           const pb::Intent& source_intent, const Request& request,
                                           DecideCallback decide)
    : Preparation(context, source_intent.transaction(), std::move(decide)) {
  GetIntentIds(context.state.shard()).push_back(source_intent.id());
  EntrySlot source;
  context.state.space.FindEntry(request.path, source);
  RouteList hints;
  if (source.is_delegated()) {
    AppendDirectoryRoutes(source.entry.attributes.id,
                          source.parent.partition->GetBoundary(request.path).hints, hints);
  }
  if (request.operation == Operation::kRename) {
    PrepareDestination(request, source, hints);
  } else {
    const bool is_rmdir = request.operation == Operation::kRmdir;
    StartSubtree(MakeSubtreeIntent(
                     is_rmdir ? pb::SubtreeIntent::DESTROY_IF_EMPTY : pb::SubtreeIntent::DESTROY,
                     request.path),
                 hints);
  }
}

NamespacePreparation::NamespacePreparation(const ShardContext& context, const pb::TransactionId& id,
                                           const pb::BeginCutRequest& request,
                                           DecideCallback decide)
    : Preparation(context, id, std::move(decide)) {
  RouteList hints;
  for (ShardId shard = kFirstShard; shard <= request.shard_count(); ++shard) {
    pb::Route& hint = *hints.Add();
    hint.set_directory_id(kRootId);
    hint.set_shard(shard);
  }
  StartSubtree(MakeSubtreeIntent(pb::SubtreeIntent::PIN, "/"), hints);
}

void NamespacePreparation::PrepareDestination(const Request& request, const EntrySlot& source,
                                              const RouteList& hints) {
  const std::string path(request.destination);
  pb::ShardRequest prepare = MakePrepareRequest();
  pb::DestinationIntent& intent =
      *prepare.mutable_command()->mutable_prepare()->mutable_destination();
  DescribeRename(context_.state.space, request, source, intent);
  *intent.mutable_hints() = hints;
  if (source.is_delegated()) {
    renamed_subtree_.emplace(MakeSubtreeIntent(pb::SubtreeIntent::RENAME, request.path, path),
                             hints);
  }
  ++open_step_count_;
  caller_.CallOwner(path, std::move(prepare), kPrepareTimeout,
                    [this, path](ShardId shard, const pb::ShardReply& reply) {
                      OnDestinationReply(path, shard, reply);
                    });
}

void NamespacePreparation::OnDestinationReply(const std::string& path, ShardId shard,
                                              const pb::ShardReply& reply) {
  std::vector<uint64_t>& intent_ids = GetIntentIds(shard);
  if (!AcceptVote(reply)) return;
  intent_ids.push_back(reply.id());
  replaced_entry_ = reply.replaced_entry();
  if (!reply.boundary_hints().empty()) {
    StartSubtree(MakeSubtreeIntent(pb::SubtreeIntent::DESTROY_IF_EMPTY, path),
                 reply.boundary_hints());
  }
  if (renamed_subtree_) StartSubtree(renamed_subtree_->first, renamed_subtree_->second);
  FinishStep();
}

void NamespacePreparation::StartSubtree(pb::SubtreeIntent intent, const RouteList& root_hints) {
  ++open_step_count_;
  const bool needs_probe =
      SubtreeDiscovery(root_hints).TakeNewShards().size() > kMaxUnprobedShardCount;
  subtrees_.push_back({std::move(intent), root_hints, SubtreeDiscovery(root_hints), needs_probe});
  CallNewShards(subtrees_.back());
}

void NamespacePreparation::CallNewShards(Subtree& subtree) {
  pb::ShardRequest request;
  if (subtree.is_probing) {
    request.set_probe_prefix(subtree.intent.prefix());
  } else {
    request = MakePrepareRequest();
    *request.mutable_command()->mutable_prepare()->mutable_subtree() = subtree.intent;
  }
  for (const ShardId shard : subtree.discovery.TakeNewShards()) {
    if (!subtree.is_probing) GetIntentIds(shard);
    caller_.Call(shard, request, kPrepareTimeout, [this, &subtree, shard](const auto& reply) {
      OnSubtreeReply(subtree, shard, reply);
    });
  }
}

void NamespacePreparation::OnSubtreeReply(Subtree& subtree, ShardId shard,
                                          const pb::ShardReply& reply) {
  if (!AcceptVote(reply)) return;
  if (!subtree.is_probing) GetIntentIds(shard).push_back(reply.id());
  subtree.discovery.AddReply(reply);
  if (!subtree.discovery.IsFinished()) return CallNewShards(subtree);
  if (std::exchange(subtree.is_probing, false)) {
    RIDGEWAY_COVER("shard.subtree_probed");
    subtree.discovery = SubtreeDiscovery(subtree.root_hints);
    return CallNewShards(subtree);
  }
  // A cut also serves to diagnose a damaged namespace, so its reader checks the tiling.
  const bool is_cut = subtree.intent.action() == pb::SubtreeIntent::PIN;
  is_cut || subtree.discovery.IsComplete() ? FinishStep() : Refuse();
}

bool NamespacePreparation::AcceptVote(const pb::ShardReply& reply) {
  if (reply.outcome() == pb::ShardReply::FAILED) {
    pb::Decide decide;
    decide.set_error(reply.error());
    Abort(std::move(decide), {});
  } else if (reply.outcome() != pb::ShardReply::OK) {
    Refuse();
  }
  return !is_decided();
}

void NamespacePreparation::Refuse() {
  RIDGEWAY_COVER("shard.transaction_refused");
  pb::Decide decide;
  decide.set_refused(true);
  Abort(std::move(decide), Status(ErrorCode::kUnavailable, "a shard did not prepare in time"));
}

void NamespacePreparation::FinishStep() {
  if (--open_step_count_ > 0) return;
  pb::Decide decide;
  decide.set_entry(replaced_entry_);
  Commit(std::move(decide));
}

}  // namespace ridgeway
