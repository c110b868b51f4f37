#include "shard/transaction/namespace_preparation.h"

#include "base/coverage.h"
#include "namespace/moved_entries.h"
#include "protocol/quota_messages.h"
#include "shard/state/apply_command.h"

namespace ridgeway {
namespace {

// With more shards than this, each must answer a probe before any is locked. A paused participant
// then cannot keep the others' writes waiting.
constexpr size_t kMaxUnprobedShardCount = 2;

// A chunk of a stream has 256 entries or 4,096 locations.
constexpr uint64_t kTypicalChunkBytes = 24 << 10;

using DelegationRequirement = SourceDelegator::DelegationRequirement;

pb::SubtreeIntent MakeSubtreeIntent(pb::SubtreeIntent::Action action, std::string_view prefix,
                                    std::string_view new_prefix = {}) {
  pb::SubtreeIntent intent;
  intent.set_action(action);
  intent.set_prefix(std::string(prefix));
  intent.set_new_prefix(std::string(new_prefix));
  intent.set_limits_path_length(action == pb::SubtreeIntent::RENAME);
  return intent;
}

pb::SubtreeIntent MakeSourceSubtreeIntent(const Request& request, const pb::SourceIntent& source) {
  if (!source.trash_path().empty()) {
    return MakeSubtreeIntent(pb::SubtreeIntent::RENAME, request.path, source.trash_path());
  }
  if (request.operation == Operation::kRename) {
    return MakeSubtreeIntent(pb::SubtreeIntent::RENAME, request.path, request.destination);
  }
  const bool is_rmdir = request.operation == Operation::kRmdir;
  return MakeSubtreeIntent(
      is_rmdir ? pb::SubtreeIntent::DESTROY_IF_EMPTY : pb::SubtreeIntent::DESTROY, request.path);
}

}  // namespace

NamespacePreparation::NamespacePreparation(const ShardContext& context,
                                           const pb::Intent& source_intent, const Request& request,
                                           const Principal* principal, SourceDelegator& delegator,
                                           DecideCallback decide)
    : Preparation(context, source_intent.transaction(), std::move(decide)),
      delegator_(delegator),
      source_intent_id_(source_intent.id()),
      source_subtree_(MakeSourceSubtreeIntent(request, source_intent.source())) {
  GetIntentIds(context.state.shard()).push_back(source_intent_id_);
  // A decoded Request keeps the stale fields of other operations.
  const std::string_view destination =
      request.operation == Operation::kRename ? request.destination : std::string_view();
  for (const std::string_view path : {request.path, destination}) {
    if (principal != nullptr && !path.empty() && !IsTrashPath(path) &&
        !principal->Permits(GetParentPath(path), Access::kWrite)) {
      protected_quota_paths_.emplace_back(path);
    }
  }
  const Namespace& name_space = context.state.name_space;
  EntrySlot source;
  name_space.FindEntry(request.path, source);
  source_id_ = source.entry.attributes.id;
  if (request.operation == Operation::kRename)
    DescribeRename(name_space, request, source, destination_);
  if (!source.is_directory() || source.is_delegated() || CanCarryDirectory(name_space, source)) {
    PrepareParticipants(source);
  } else if (source.parent.partition->HasBoundaryBelow(source.path)) {
    DelegateSource(DelegationRequirement::kRequired);
  } else {
    MeasureStream(source.entry.children_key);
  }
}

NamespacePreparation::NamespacePreparation(const ShardContext& context, const pb::TransactionId& id,
                                           const pb::BeginCutRequest& request,
                                           SourceDelegator& delegator, DecideCallback decide)
    : Preparation(context, id, std::move(decide)), delegator_(delegator) {
  RouteList hints;
  for (ShardId shard = kFirstShard; shard <= request.shard_count(); ++shard) {
    if (std::ranges::count(request.skipped_shards(), shard) > 0) continue;
    pb::Route& hint = *hints.Add();
    hint.set_directory_id(kRootId);
    hint.set_shard(shard);
  }
  pb::SubtreeIntent pin = MakeSubtreeIntent(pb::SubtreeIntent::PIN, "/");
  *pin.mutable_skipped_shards() = request.skipped_shards();
  StartSubtree(std::move(pin), hints);
}

void NamespacePreparation::MeasureStream(DirectoryKey children_key) {
  stream_ = std::make_unique<DirectoryStream>(context_, children_key);
  stream_->MeasureDirectory([this](bool is_within_limit) {
    if (!is_within_limit) return DelegateSource(DelegationRequirement::kRequired);
    *destination_.mutable_stream() = stream_->size();
    PrepareDestination();
  });
}

void NamespacePreparation::DelegateSource(DelegationRequirement requirement,
                                          ErrorCode error_at_limit) {
  auto on_reply = [this, error_at_limit](pb::ShardReply reply) {
    if (reply.outcome() == pb::ShardReply::CONFLICT && error_at_limit != ErrorCode::kOk) {
      reply = CommandResult::FromError(error_at_limit).reply;
    }
    if (!AcceptVote(reply)) return;
    EntrySlot source;
    context_.state.name_space.FindEntry(source_subtree_.prefix(), source);
    destination_.clear_stream();
    DescribeSource(context_.state.name_space, source, destination_);
    PrepareParticipants(source);
  };
  delegator_.Delegate(source_intent_id_, source_id_, requirement, guard_.Wrap(on_reply));
}

void NamespacePreparation::PrepareParticipants(const EntrySlot& source) {
  RouteList hints;
  if (source.is_delegated()) {
    AppendDirectoryRoutes(source.entry.attributes.id,
                          source.parent.partition->GetBoundary(source.path).hints, hints);
  }
  if (destination_.path().empty()) {
    return StartSubtree(source_subtree_, hints);
  }
  *destination_.mutable_hints() = std::move(hints);
  PrepareDestination();
}

void NamespacePreparation::PrepareDestination() {
  pb::ShardRequest prepare = MakePrepareRequest();
  *prepare.mutable_command()->mutable_prepare()->mutable_destination() = destination_;
  prepare.set_entry_bytes(destination_.stream().chunk_count() * kTypicalChunkBytes);
  caller_.CallOwner(destination_.path(), std::move(prepare), GetPrepareTimeout(context_),
                    std::bind_front(&NamespacePreparation::OnDestinationReply, this));
}

void NamespacePreparation::OnDestinationReply(ShardId shard, const pb::ShardReply& reply) {
  std::vector<uint64_t>& intent_ids = GetIntentIds(shard);
  const auto error = static_cast<ErrorCode>(reply.error());
  if (destination_.has_stream()) {
    if (error == ErrorCode::kUnavailable) return DelegateSource(DelegationRequirement::kOptional);
    if (error == ErrorCode::kNoSpace) return DelegateSource(DelegationRequirement::kRequired);
  } else if (error == ErrorCode::kNoSpace && destination_.hints().empty() &&
             GetMovedEntry(destination_.entries()).attributes.is_directory()) {
    RIDGEWAY_COVER("shard.small_directory_keeps_boundary");
    return DelegateSource(DelegationRequirement::kOptional, ErrorCode::kNoSpace);
  }
  if (!AcceptVote(reply)) return;
  intent_ids.push_back(reply.id());
  replaced_entry_ = reply.replaced_entry();
  // Subtrees are locked after the destination, which is the participant most likely to vote no.
  ++open_step_count_;
  if (!reply.boundary_hints().empty()) {
    StartSubtree(MakeSubtreeIntent(pb::SubtreeIntent::DESTROY_IF_EMPTY, destination_.path()),
                 reply.boundary_hints());
  }
  if (!destination_.hints().empty()) StartSubtree(source_subtree_, destination_.hints());
  if (destination_.has_stream()) {
    ++open_step_count_;
    stream_->Send(shard, reply, [this](bool succeeded) { succeeded ? FinishStep() : Refuse(); });
  }
  FinishStep();
}

void NamespacePreparation::StartSubtree(pb::SubtreeIntent intent, const RouteList& root_hints) {
  ++open_step_count_;
  const bool needs_probe =
      SubtreeDiscovery(root_hints).TakeNewShards().size() > kMaxUnprobedShardCount;
  SubtreeDiscovery discovery(root_hints, intent.skipped_shards());
  subtrees_.push_back({std::move(intent), root_hints, std::move(discovery), needs_probe});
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
    caller_.Call(
        shard, request, GetPrepareTimeout(context_),
        [this, &subtree, shard](const auto& reply) { OnSubtreeReply(subtree, shard, reply); });
  }
}

void NamespacePreparation::OnSubtreeReply(Subtree& subtree, ShardId shard,
                                          const pb::ShardReply& reply) {
  if (!AcceptVote(reply)) return;
  if (!subtree.is_probing) GetIntentIds(shard).push_back(reply.id());
  if (HasLimit(reply.quota().limits()) &&
      std::ranges::count(protected_quota_paths_, reply.quota().path()) > 0) {
    RIDGEWAY_COVER("quota.removal_denied");
    AcceptVote(CommandResult::FromError(ErrorCode::kPermissionDenied).reply);
    return;
  }
  subtree.discovery.AddReply(reply);
  if (!subtree.discovery.IsFinished()) return CallNewShards(subtree);
  if (std::exchange(subtree.is_probing, false)) {
    RIDGEWAY_COVER("shard.subtree_probed");
    subtree.discovery = SubtreeDiscovery(subtree.root_hints, subtree.intent.skipped_shards());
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
