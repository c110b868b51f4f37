#include "shard/transaction/namespace_preparation.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/coverage.h"
#include "namespace/directory_change.h"
#include "namespace/moved_entries.h"
#include "namespace/quota.h"
#include "protocol/quota_messages.h"
#include "shard/coordination/memory_reservation.h"
#include "shard/cut/scan_cuts.h"
#include "shard/state/apply_command.h"
#include "shard/state/quota_ceiling.h"

namespace ridgeway {
namespace {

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
  intent.set_is_version_5(true);
  return intent;
}

bool PinsAllShards(const pb::SubtreeIntent& intent) {
  return intent.action() == pb::SubtreeIntent::PIN && !IsSubtreePin(intent);
}

pb::SubtreeIntent MakeSourceSubtreeIntent(const Request& request, const pb::SourceIntent& source) {
  if (source.has_change()) {
    pb::SubtreeIntent intent = MakeSubtreeIntent(pb::SubtreeIntent::CHANGE, request.path);
    *intent.mutable_change() = source.change();
    return intent;
  }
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

// The bytes that `intent` adds to each of its routes. The cluster map has no routes of the trash.
uint64_t GetPrefixGrowth(const pb::SubtreeIntent& intent) {
  if (intent.action() != pb::SubtreeIntent::RENAME || IsTrashPath(intent.new_prefix())) return 0;
  const size_t old_bytes = IsTrashPath(intent.prefix()) ? 0 : intent.prefix().size();
  return intent.new_prefix().size() - std::min(intent.new_prefix().size(), old_bytes);
}

bool AreRestrictionsEqual(const RestrictionList& left, const RestrictionList& right) {
  const auto serialize = &pb::QuotaRestriction::SerializeAsString;
  return std::ranges::equal(left, right, {}, serialize, serialize);
}

}  // namespace

NamespacePreparation::NamespacePreparation(const ShardContext& context,
                                           const pb::Intent& source_intent, const Request& request,
                                           const Principal* principal, ProbeResults probe_results,
                                           SourceDelegator& delegator, ParticipantMonitor& monitor,
                                           DecideCallback decide)
    : Preparation(context, source_intent.transaction(), std::move(decide)),
      delegator_(delegator),
      monitor_(monitor),
      probe_results_(std::move(probe_results)),
      source_intent_id_(source_intent.id()),
      source_subtree_(MakeSourceSubtreeIntent(request, source_intent.source())) {
  GetIntentIds(context.state.shard()).push_back(source_intent_id_);
  if (source_subtree_.has_change()) {
    PrepareDirectoryChange();
    return;
  }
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
  if ((request.operation == Operation::kRemoveTree || request.operation == Operation::kRename) &&
      context.state.feature_version >= kQuotaDirectoryFeatureVersion) {
    source_subtree_.set_quota_path_bytes(
        FindNearestQuotaPath(name_space.partitions(), *source.parent.partition).size());
  }
  // Elsewhere the client could unseal the tree, and here it could create another.
  if (source.entry.attributes.GetSealId() &&
      std::ranges::count(protected_quota_paths_, request.path) > 0) {
    RIDGEWAY_COVER("seal.rename_denied");
    AcceptVote(CommandResult::FromError(ErrorCode::kPermissionDenied).reply);
    return;
  }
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
                                           bool yields_to_handovers, SourceDelegator& delegator,
                                           ParticipantMonitor& monitor, DecideCallback decide)
    : Preparation(context, id, std::move(decide)),
      delegator_(delegator),
      monitor_(monitor),
      yields_to_handovers_(yields_to_handovers) {
  const std::string& path = request.subtree_path();
  pb::SubtreeIntent pin = MakeSubtreeIntent(pb::SubtreeIntent::PIN, path.empty() ? "/" : path);
  pin.set_lifetime_ms(3 * monitor_.GetStepTimeout() / 1ms);
  if (request.has_scan_owner()) pin.set_scan_owner(request.scan_owner());
  pin.set_scan_token(request.scan_token());
  pin.set_keeps_no_image(request.keeps_no_image());
  pin.set_verifies_garbage(request.verifies_garbage());
  if (IsSubtreePin(pin)) {
    StartSubtree(std::move(pin),
                 ListScanRootHints(context.state.name_space, context.node.cluster, path));
    return;
  }
  RouteList hints;
  for (ShardId shard = kFirstShard; shard <= request.shard_count(); ++shard) {
    if (std::ranges::count(request.skipped_shards(), shard) > 0) continue;
    pb::Route& hint = *hints.Add();
    hint.set_directory_id(kRootId);
    hint.set_shard(shard);
  }
  pin.set_shard_count(request.shard_count());
  *pin.mutable_skipped_shards() = request.skipped_shards();
  StartSubtree(std::move(pin), hints);
}

void NamespacePreparation::PrepareDirectoryChange() {
  const Namespace& name_space = context_.state.name_space;
  const Entry directory = GetChangedDirectory(source_subtree_.change());
  source_id_ = directory.id;
  AppendReplyEntry(directory, replaced_entry_, name_space.GetVersionBase(directory.id));
  EntrySlot source;
  name_space.FindEntry(source_subtree_.prefix(), source);
  if (source.is_delegated()) return PrepareParticipants(source);
  if (TryReserveRouteMemory(context_.node, source.path.size())) {
    return DelegateSource(DelegationRequirement::kRequired);
  }
  AcceptVote(CommandResult::FromError(ErrorCode::kNoSpace).reply);
}

void NamespacePreparation::MeasureStream(DirectoryKey children_key) {
  stream_ = std::make_unique<DirectoryStream>(context_, children_key);
  stream_->MeasureDirectory([this](bool is_within_limit) {
    if (!is_within_limit) return DelegateSource(DelegationRequirement::kRequired);
    *destination_.mutable_stream() = stream_->size();
    if (destination_.has_moved_ceiling()) {
      (Usage::FromProto(destination_.moved_ceiling()) + stream_->usage())
          .CopyTo(*destination_.mutable_moved_ceiling());
    }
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
    if (!source_subtree_.has_change())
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
  ++open_step_count_;
  pending_destination_shard_ =
      caller_.FindFirstHop(GetEntryRouteKey(context_.node.hash_seed, destination_.path())).shard();
  caller_.CallOwner(destination_.path(), std::move(prepare), monitor_.GetStepTimeout(),
                    std::bind_front(&NamespacePreparation::OnDestinationReply, this));
  // A destination that has not been checked is the participant most likely to vote no, so the
  // subtree is locked only after its reply.
  if (destination_.hints().empty()) return;
  // To get an exact usage, a quota delays the destinations of the renames within it, and waits for
  // the other intents. So the subtree's intents must not exist during that delay.
  EntrySlot source;
  context_.state.name_space.FindEntry(destination_.source_path(), source);
  if (!source.parent.found() || source.parent.partition->quota) return;
  if (const auto restrictions = PredictInheritedRestrictions()) StartSourceSubtree(*restrictions);
}

// Returns nothing unless the entry that began the rename, or a probe, has checked the destination.
std::optional<RestrictionList> NamespacePreparation::PredictInheritedRestrictions() const {
  EntrySlot slot;
  context_.state.name_space.FindEntry(destination_.path(), slot);
  if (!slot.parent.found()) return probe_results_.inherited_restrictions;
  return ListInheritedRestrictions(context_.state, *slot.parent.partition,
                                   destination_.source_path());
}

void NamespacePreparation::StartSourceSubtree(const RestrictionList& inherited_restrictions) {
  is_source_subtree_started_ = true;
  *source_subtree_.mutable_inherited_restrictions() = inherited_restrictions;
  StartSubtree(source_subtree_, destination_.hints());
}

void NamespacePreparation::OnDestinationReply(ShardId shard, const pb::ShardReply& reply) {
  pending_destination_shard_ = 0;
  --open_step_count_;
  std::vector<uint64_t>& intent_ids = GetIntentIds(shard);
  if (reply.timed_out()) monitor_.RecordTimeout(shard);
  const auto error = static_cast<ErrorCode>(reply.error());
  if (destination_.has_stream()) {
    // A quota would refuse the delegated directory too.
    if (error == ErrorCode::kUnavailable && !reply.has_quota())
      return DelegateSource(DelegationRequirement::kOptional);
    if (error == ErrorCode::kNoSpace) return DelegateSource(DelegationRequirement::kRequired);
  } else if (error == ErrorCode::kNoSpace && destination_.hints().empty() &&
             GetMovedEntry(destination_.entries()).attributes.is_directory()) {
    RIDGEWAY_COVER("shard.small_directory_keeps_boundary");
    return DelegateSource(DelegationRequirement::kOptional, ErrorCode::kNoSpace);
  }
  if (!AcceptVote(reply)) return;
  intent_ids.push_back(reply.id());
  replaced_entry_ = reply.replaced_entry();
  const RestrictionList& restrictions = reply.quota().inherited_restrictions();
  if (is_source_subtree_started_ &&
      !AreRestrictionsEqual(restrictions, source_subtree_.inherited_restrictions())) {
    RIDGEWAY_COVER("quota.inherited_restrictions_mispredicted");
    return Refuse();
  }
  ++open_step_count_;
  if (!reply.boundary_hints().empty()) {
    StartSubtree(MakeSubtreeIntent(pb::SubtreeIntent::DESTROY_IF_EMPTY, destination_.path()),
                 reply.boundary_hints());
  }
  if (!destination_.hints().empty() && !is_source_subtree_started_)
    StartSourceSubtree(restrictions);
  if (destination_.has_stream()) {
    ++open_step_count_;
    stream_->Send(shard, reply, monitor_.GetStepTimeout(),
                  [this](bool succeeded) { succeeded ? FinishStep() : Refuse(); });
  }
  FinishStep();
}

void NamespacePreparation::StartSubtree(pb::SubtreeIntent intent, const RouteList& root_hints) {
  ++open_step_count_;
  const bool needs_probe =
      PinsAllShards(intent) || !monitor_.suspected_shards().empty() ||
      SubtreeDiscovery(root_hints).TakeNewShards().size() > kMaxUnprobedShardCount;
  subtrees_.push_back({std::move(intent), root_hints, SubtreeDiscovery(root_hints)});
  StartRound(subtrees_.back(), needs_probe ? Round::kProbe : Round::kPrepare);
}

// A suspected shard is skipped. It is not needed if the others hold the whole subtree.
void NamespacePreparation::StartRound(Subtree& subtree, Round round) {
  std::vector<ShardId> skipped_shards(subtree.intent.skipped_shards().begin(),
                                      subtree.intent.skipped_shards().end());
  for (const ShardId shard : monitor_.suspected_shards()) {
    // Only the coordinator names the directories of a subtree's cut, and each pin must be verified.
    const bool is_needed = PinsAllShards(subtree.intent) ||
                           (IsSubtreePin(subtree.intent) &&
                            (shard == context_.state.shard() || participants().contains(shard)));
    if (!is_needed) {
      skipped_shards.push_back(shard);
    } else if (std::ranges::count(skipped_shards, shard) == 0) {
      return Refuse();
    }
  }
  const SubtreeDiscovery previous =
      std::exchange(subtree.discovery, SubtreeDiscovery(subtree.root_hints, skipped_shards));
  for (const ShardId shard : previous.owners()) subtree.discovery.AddShard(shard);
  subtree.round = round;
  CallNewShards(subtree);
}

void NamespacePreparation::CallNewShards(Subtree& subtree) {
  if (subtree.discovery.IsFinished()) return FinishRound(subtree);
  pb::ShardRequest request;
  if (subtree.round == Round::kPrepare) {
    request = MakePrepareRequest();
    *request.mutable_command()->mutable_prepare()->mutable_subtree() = subtree.intent;
    request.set_yields_to_handovers(yields_to_handovers_);
  } else if (subtree.round == Round::kProbe && PinsAllShards(subtree.intent)) {
    // A cut locks every shard, so each must first show that it can commit. A read needs no disk.
    request.mutable_command()->mutable_resolve_batch();
  } else {
    request.set_probe_prefix(subtree.intent.prefix());
  }
  for (const ShardId shard : subtree.discovery.TakeNewShards()) {
    if (subtree.round == Round::kPrepare) GetIntentIds(shard);
    auto on_reply = [this, &subtree, shard](const auto& reply) {
      OnSubtreeReply(subtree, shard, reply);
    };
    SubtreeProbe* const probe = probe_results_.subtree_probe.get();
    if (subtree.round == Round::kProbe && probe != nullptr &&
        probe->HasCall(shard, subtree.intent.prefix())) {
      probe->TakeReply(shard, on_reply);
    } else {
      caller_.Call(shard, request, monitor_.GetStepTimeout(), on_reply);
    }
  }
}

void NamespacePreparation::OnSubtreeReply(Subtree& subtree, ShardId shard,
                                          const pb::ShardReply& reply) {
  if (reply.timed_out()) monitor_.RecordTimeout(shard);
  if (IsSubtreePin(subtree.intent) && reply.error() == static_cast<uint32_t>(ErrorCode::kNotFound))
    return AbortSubtreePin();
  if (!AcceptVote(reply)) return;
  if (subtree.round == Round::kPrepare) GetIntentIds(shard).push_back(reply.id());
  if (subtree.round == Round::kVerifyPins && GetIntentIds(shard) != std::vector{reply.id()})
    return Refuse();
  if (subtree.round == Round::kVerifyPins && reply.has_change_position())
    *change_cursor_.add_positions() = reply.change_position();
  if (HasLimit(reply.quota().limits()) &&
      std::ranges::count(protected_quota_paths_, reply.quota().path()) > 0) {
    RIDGEWAY_COVER("quota.removal_denied");
    AcceptVote(CommandResult::FromError(ErrorCode::kPermissionDenied).reply);
    return;
  }
  if (subtree.round == Round::kPrepare &&
      !TryReserveRouteMemory(context_.node,
                             reply.routes_size() * GetPrefixGrowth(subtree.intent))) {
    AcceptVote(CommandResult::FromError(ErrorCode::kNoSpace).reply);
    return;
  }
  // An update of a directory needs only its fragments, and no shard of a boundary below them.
  const bool includes_descendants =
      !subtree.intent.has_change() || subtree.intent.change().has_seal_id();
  subtree.discovery.AddReply(reply, includes_descendants);
  CallNewShards(subtree);
}

void NamespacePreparation::FinishRound(Subtree& subtree) {
  // A cut also serves to diagnose a damaged namespace, so its reader checks the tiling.
  const bool is_cut = subtree.intent.action() == pb::SubtreeIntent::PIN;
  const bool is_complete = PinsAllShards(subtree.intent) || subtree.round == Round::kVerifyPins ||
                           subtree.discovery.IsComplete();
  if (subtree.round == Round::kProbe && (is_complete || monitor_.suspected_shards().empty())) {
    RIDGEWAY_COVER("shard.subtree_probed");
    return StartRound(subtree, Round::kPrepare);
  }
  // The suspected shard may be a former owner that has not updated the hints.
  if (subtree.round == Round::kProbe && monitor_.TryStartSearch()) {
    for (ShardId shard = kFirstShard; shard <= context_.node.cluster.GetShardCount(); ++shard) {
      subtree.discovery.AddShard(shard);
    }
    return CallNewShards(subtree);
  }
  if (is_cut && !is_complete) return AbortSubtreePin();
  if (is_cut && subtree.round == Round::kPrepare) return StartRound(subtree, Round::kVerifyPins);
  is_complete ? FinishStep() : Refuse();
}

bool NamespacePreparation::AcceptVote(const pb::ShardReply& reply) {
  if (reply.outcome() == pb::ShardReply::FAILED) {
    pb::Decide decide;
    decide.set_error(reply.error());
    AbortParticipants(std::move(decide), {});
  } else if (reply.outcome() != pb::ShardReply::OK) {
    Refuse();
  }
  return !is_decided();
}

void NamespacePreparation::Refuse() {
  RIDGEWAY_COVER("shard.transaction_refused");
  pb::Decide decide;
  decide.set_refused(true);
  std::string cause = "a shard did not prepare in time";
  if (!monitor_.suspected_shards().empty()) {
    cause += fmt::format(" (shards that commit nothing: {})",
                         fmt::join(monitor_.suspected_shards(), ", "));
  }
  AbortParticipants(std::move(decide), Status(ErrorCode::kUnavailable, cause));
}

// A destination that is not told keeps its lock until its own status query.
void NamespacePreparation::AbortParticipants(pb::Decide decide, Status failure) {
  if (pending_destination_shard_ != 0) GetIntentIds(pending_destination_shard_);
  Abort(std::move(decide), std::move(failure));
}

void NamespacePreparation::AbortSubtreePin() {
  Abort({}, Status(ErrorCode::kNotFound, "the known shards do not hold the whole subtree"));
}

void NamespacePreparation::FinishStep() {
  if (--open_step_count_ > 0) return;
  pb::Decide decide;
  decide.set_entry(replaced_entry_);
  if (destination_.has_moved_ceiling()) {
    pb::CeilingTransfer& transfer = *decide.mutable_ceiling_transfer();
    transfer.set_source_path(destination_.source_path());
    transfer.set_destination_path(destination_.path());
    (Usage::FromProto(destination_.moved_ceiling()) - GetReplacedUsage(replaced_entry_))
        .CopyTo(*transfer.mutable_usage());
  }
  Commit(std::move(decide));
}

}  // namespace ridgeway
