#include <fmt/format.h>

#include <set>

#include "base/check.h"
#include "base/coverage.h"
#include "base/injected_bug.h"
#include "base/path.h"
#include "shard/state/apply_command.h"

// Split, merge, and the update of a parent's hints.
namespace ridgeway {
namespace {

std::optional<Conflict> FindConflict(const ShardState& state, std::string_view prefix,
                                     const std::vector<Partition*>& partitions) {
  for (const Partition* partition : partitions) {
    if (auto conflict = FindHoldConflict(*partition)) return conflict;
  }
  return FindLockConflict(state, prefix, LockScope::kPath);
}

CommandResult DescribeFragments(const ShardState& state, EntryId directory_id) {
  CommandResult result;
  for (const Partition* partition : state.name_space.partitions().FindFragments(directory_id, {})) {
    *result.reply.add_routes() = partition->GetRoute(state.shard());
  }
  return result;
}

CommandResult MakeNotOwner(const ShardState& state, std::string_view subject) {
  return CommandResult::FromOutcome(
      pb::ShardReply::NOT_OWNER, fmt::format("shard {} does not own {}", state.shard(), subject));
}

// Makes `path` a boundary. On success, the reply's id is the directory's.
CommandResult SplitDirectory(ShardState& state, std::string_view path, bool keeps_export) {
  CommandResult result;
  for (const Partition* partition : state.name_space.partitions().FindBelow(path)) {
    if (partition->prefix != path) continue;
    result.reply.set_id(partition->directory_id);
    return result;
  }
  EntrySlot slot;
  if (!IsRootPath(path)) state.name_space.FindEntry(path, slot);
  if (!slot.parent.owned() || slot.is_delegated()) return MakeNotOwner(state, QuoteText(path));
  if (!slot.is_directory()) {
    return CommandResult::FromError(
        slot.exists ? ErrorCode::kNotDirectory : slot.GetMissingError(),
        fmt::format("path {} is not an existing directory", QuoteText(path)));
  }
  if (auto conflict = FindHoldConflict(*slot.parent.partition)) {
    return CommandResult::FromConflict(std::move(*conflict));
  }
  result.reply.set_id(DelegateDirectory(state.name_space, slot, keeps_export).directory_id);
  state.counters.set_splits(state.counters.splits() + 1);
  return result;
}

CommandResult RemoveBoundary(ShardState& state, Partition& partition) {
  const std::string path = partition.prefix;
  if (IsRootPath(path)) return DescribeFragments(state, kRootId);
  if (partition.HasQuotaLimits() && !IsBugInjected("merge_drops_quota")) {
    return CommandResult::FromError(ErrorCode::kInvalidArgument,
                                    "a directory with a quota cannot merge into its parent");
  }
  if (partition.IsSealRoot() && !IsBugInjected("merge_drops_seal")) {
    return CommandResult::FromError(ErrorCode::kInvalidArgument,
                                    "a sealed directory cannot merge into its parent");
  }
  EntrySlot slot;
  state.name_space.FindEntry(path, slot);
  if (!partition.range.IsFull() || !slot.is_delegated()) {
    return MakeNotOwner(state, fmt::format("all fragments and the parent of {}", QuoteText(path)));
  }
  if (auto conflict = FindHoldConflict(*slot.parent.partition)) {
    return CommandResult::FromConflict(std::move(*conflict));
  }
  MergeIntoParent(state.name_space, partition, slot);
  state.counters.set_merges(state.counters.merges() + 1);
  CommandResult result;
  *result.reply.add_routes() = slot.parent.partition->GetRoute(state.shard());
  return result;
}

// Joins the local fragments within the range of `fragment`, and begins their migration.
CommandResult ExportRange(ShardState& state, EntryId directory_id, const pb::Route& fragment,
                          bool is_held) {
  pb::MergeRequest merge;
  merge.set_directory_id(directory_id);
  merge.set_first_hash(fragment.first_hash());
  merge.set_last_hash(fragment.last_hash());
  CommandResult result = ApplyMerge(state, merge);
  if (result.reply.outcome() != pb::ShardReply::OK) return result;
  Partition* partition =
      state.name_space.partitions().FindByDirectory(directory_id, fragment.first_hash());
  if (partition != nullptr && partition->outgoing.transaction != 0) {
    return CommandResult::FromOutcome(pb::ShardReply::CONFLICT,
                                      "the fragment is migrating already");
  }
  pb::MigrateRequest migrate;
  migrate.set_directory_id(directory_id);
  migrate.set_first_hash(fragment.first_hash());
  migrate.set_last_hash(fragment.last_hash());
  migrate.set_destination(fragment.shard());
  result = ApplyBeginExport(state, migrate);
  if (Partition* exported = state.FindExportedPartition(result.reply.id())) {
    exported->outgoing.held = is_held;
  }
  return result;
}

bool ExceedsPartitionLimit(const PartitionTable& partitions, const pb::SplitRequest& request) {
  size_t added_count = request.cut_hashes_size();
  if (!request.is_version_5() || std::ranges::count(partitions.FindBelow(request.path()),
                                                    request.path(), &Partition::prefix) == 0) {
    ++added_count;
  }
  return added_count > 0 && partitions.size() + added_count > kMaxPartitionsPerShard;
}

}  // namespace

CommandResult ApplySplit(ShardState& state, const pb::SplitRequest& request) {
  if (IsTrashPath(request.path())) {
    return CommandResult::FromError(ErrorCode::kInvalidArgument, "the trash cannot be split");
  }
  if (auto conflict = FindLockConflict(state, request.path(), LockScope::kPath)) {
    return CommandResult::FromConflict(std::move(*conflict));
  }
  const PartitionTable& partitions = state.name_space.partitions();
  if (ExceedsPartitionLimit(partitions, request)) {
    return CommandResult::FromError(ErrorCode::kNoSpace,
                                    fmt::format("shard {} would exceed its limit of {} partitions",
                                                state.shard(), kMaxPartitionsPerShard));
  }
  CommandResult split = SplitDirectory(state, request.path(), request.is_version_5());
  if (split.reply.outcome() != pb::ShardReply::OK) return split;

  const EntryId directory_id = split.reply.id();
  if (request.keeps_boundary()) KeepBoundary(state.name_space, directory_id);
  bool was_cut = false;
  for (const NameHash hash : request.cut_hashes()) {
    Partition* partition = partitions.FindByDirectory(directory_id, hash);
    if (partition == nullptr || partition->range.first == hash) continue;
    if (auto conflict = FindHoldConflict(*partition)) {
      return CommandResult::FromConflict(std::move(*conflict));
    }
    CutPartition(state.name_space, *partition, hash);
    was_cut = true;
  }
  if (was_cut) state.counters.set_splits(state.counters.splits() + 1);
  return DescribeFragments(state, directory_id);
}

CommandResult ApplySplitAndExport(ShardState& state, const pb::SplitAndExport& request) {
  pb::SplitRequest split_request;
  split_request.set_path(request.path());
  split_request.set_keeps_boundary(true);
  split_request.set_is_version_5(request.is_version_5());
  std::set<NameHash> cut_hashes;
  for (const pb::Route& fragment : request.fragments()) {
    cut_hashes.insert({fragment.first_hash(), fragment.last_hash() + 1});
  }
  split_request.mutable_cut_hashes()->Add(cut_hashes.begin(), cut_hashes.end());
  CommandResult split = ApplySplit(state, split_request);
  if (split.reply.outcome() != pb::ShardReply::OK) return split;

  CommandResult result;
  for (const pb::Route& fragment : request.fragments()) {
    const pb::ShardReply begun =
        ExportRange(state, split.reply.routes(0).directory_id(), fragment, request.is_inline())
            .reply;
    result.reply.add_transaction_numbers(begun.id());
    if (begun.id() == 0) result.reply.set_message(begun.message());
  }
  return result;
}

CommandResult ApplyMerge(ShardState& state, const pb::MergeRequest& request) {
  const HashRange range{request.first_hash(), request.last_hash()};
  std::vector<Partition*> fragments =
      state.name_space.partitions().FindFragments(request.directory_id(), range);
  std::erase_if(fragments, [&](const Partition* fragment) {
    return fragment->range.first < range.first || fragment->range.last > range.last;
  });
  if (fragments.empty()) {
    return MakeNotOwner(state, fmt::format("a fragment of directory {}", request.directory_id()));
  }
  if (auto conflict = FindConflict(state, fragments[0]->prefix, fragments)) {
    return CommandResult::FromConflict(std::move(*conflict));
  }
  Partition* current = fragments[0];
  for (size_t index = 1; index < fragments.size(); ++index) {
    Partition* next = fragments[index];
    if (current->range.last + 1 == next->range.first) {
      next = &JoinFragments(state.name_space, *current, *next);
      state.counters.set_merges(state.counters.merges() + 1);
    }
    current = next;
  }
  return request.into_parent() ? RemoveBoundary(state, *current)
                               : DescribeFragments(state, request.directory_id());
}

CommandResult ApplyDelegateSource(ShardState& state, const pb::DelegateSource& request) {
  if (!state.intents.Contains(request.intent_id()) ||
      state.name_space.partitions().size() >= request.max_partition_count()) {
    return CommandResult::FromOutcome(pb::ShardReply::CONFLICT);
  }
  EntrySlot slot;
  state.name_space.FindEntry(state.intents.intents().at(request.intent_id()).source().path(), slot);
  RIDGEWAY_CHECK(slot.is_directory() && !slot.is_delegated());
  RIDGEWAY_COVER("shard.delegated_by_transaction");
  DelegateDirectory(state.name_space, slot, request.is_version_5()).created_by_rename = true;
  return {};
}

// In release 0.1.0, a boundary stayed created_by_rename after an operator had placed it, and only
// the balancer merged it. So the boundaries that precede this command are left to the balancer.
void ApplyEnableBoundaryMerging(ShardState& state) {
  if (std::exchange(state.is_boundary_merging_enabled, true)) return;
  for (const Partition* partition : state.name_space.partitions().FindBelow("/")) {
    KeepBoundary(state.name_space, partition->directory_id);
  }
}

CommandResult ApplyMergeRenamedDirectory(ShardState& state, EntryId directory_id) {
  Partition* partition = FindRenamedPartition(state.name_space, directory_id);
  if (partition == nullptr) return {};
  if (auto conflict = FindConflict(state, partition->prefix, {partition})) {
    return CommandResult::FromConflict(std::move(*conflict));
  }
  // A merge cancels the parent's migration, so a series of renames would starve that.
  const Resolution parent =
      state.name_space.Resolve(GetEntryRouteKey(state.name_space.hash_seed(), partition->prefix));
  if (parent.found() && parent.partition->outgoing.transaction != 0) {
    return CommandResult::FromOutcome(pb::ShardReply::CONFLICT);
  }
  RIDGEWAY_COVER("shard.rename_boundary_merged");
  return RemoveBoundary(state, *partition);
}

CommandResult ApplyUpdateHints(ShardState& state, const pb::UpdateHints& update) {
  const pb::Route& first = update.routes(0);
  EntrySlot slot;
  state.name_space.FindEntry(first.prefix(), slot);
  if (!slot.parent.owned()) return CommandResult::FromOutcome(pb::ShardReply::NOT_OWNER);
  // A rename or a migration may have copied the old hints, so the forwarding record must stay.
  if (auto conflict = FindConflict(state, first.prefix(), {slot.parent.partition})) {
    RIDGEWAY_COVER("shard.hint_update_meets_lock");
    return CommandResult::FromConflict(std::move(*conflict));
  }
  if (!slot.is_delegated() || slot.entry.attributes.id != first.directory_id()) {
    return CommandResult::FromError(ErrorCode::kNotFound);
  }
  FragmentMap& hints = slot.parent.partition->GetBoundary(slot.path).hints;
  for (const pb::Route& route : update.routes()) hints.Assign(ToFragment(route));
  return {};
}

}  // namespace ridgeway
