#include "backup/restore.h"

#include "admin/garbage/restore_guard.h"
#include "admin/garbage/shared_locations.h"
#include "admin/output.h"
#include "backup/backup_quotas.h"
#include "backup/backup_seals.h"
#include "backup/backup_verifier.h"
#include "backup/cluster_metadata.h"
#include "backup/duplicate_trees.h"
#include "backup/restore_source.h"
#include "backup/restored_locations.h"
#include "backup/trash_staging.h"
#include "base/attribute_block.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/injected_bug.h"
#include "protocol/frame.h"

namespace ridgeway {
namespace {

Result<RestoreScope> ParseScope(const RestoreRequest& request) {
  if (!request.path) return RestoreScope{.selection = request.step.GetSelection()};
  RIDGEWAY_ASSIGN_OR_RETURN(path, NormalizePath(*request.path));
  RIDGEWAY_ASSIGN_OR_RETURN(
      destination, NormalizePath(request.destination.value_or(std::string(GetOriginalPath(path)))));
  if (IsTrashPath(destination)) return MakeArgumentError("--to must not be in the trash");
  return RestoreScope{
      .path = path,
      .destination = destination,
      .requires_directory = HasDirectorySuffix(*request.path) ||
                            HasDirectorySuffix(request.destination.value_or(*request.path))};
}

// `source` has returned no record.
Status MakeMissingEntryError(const BackupReader& backup, const RestoreScope& scope,
                             const RestoreSource& source) {
  std::string trashed_path = source.trashed_scope_path();
  if (backup.parts() != nullptr && !IsTrashPath(scope.path)) {
    const RestoreScope trash_scope{.path = scope.path,
                                   .selection = {.has_directories = false, .has_files = false}};
    RIDGEWAY_ASSIGN_OR_RETURN(trash, RestoreSource::Open(backup, trash_scope));
    RIDGEWAY_RETURN_IF_ERROR(trash->ReadRecord().status());
    trashed_path = trash->trashed_scope_path();
  }
  return Status(ErrorCode::kNotFound,
                fmt::format("the backup has no entry {}{}", QuoteText(scope.path),
                            trashed_path.empty()
                                ? ""
                                : ", but its trash has: pass --path " + QuoteText(trashed_path)));
}

struct VerifiedBackup : VerifiedScope {
  SharedLocations shared;
};

// Calls VerifyScope with `visit_record`. With `compares_locations`, that pass takes one thread and
// also searches for shared locations, and a second one for their paths.
Result<VerifiedBackup> VerifyAndSearch(const BackupReader& backup, const RestoreScope& scope,
                                       bool compares_locations, size_t thread_count,
                                       RecordVisitor visit_record) {
  VerifiedBackup verified;
  const auto walk_owners = [&](OwnerVisitor visit_owner) -> Status {
    const bool is_first_pass = verified.source == nullptr;
    const auto visit = [&](const EntryRecord& record) {
      if (is_first_pass) RIDGEWAY_RETURN_IF_ERROR(visit_record(record));
      if (!compares_locations || IsBugInjected("restore_adds_second_owner")) return Status();
      return visit_owner(
          GetParentPath(record.path), GetBaseName(record.path), record.locations,
          AttributeFields::ParseValid(record.attribute_block).Has(AttributeFields::kShared));
    };
    RIDGEWAY_ASSIGN_OR_RETURN(
        pass, VerifyScope(backup, scope, compares_locations ? 1 : thread_count, visit));
    if (!IsRootPath(scope.path) && pass.counts.file_count + pass.counts.directory_count == 0)
      return MakeMissingEntryError(backup, scope, *pass.source);
    verified = {std::move(pass)};
    return {};
  };
  RIDGEWAY_ASSIGN_OR_RETURN(shared, FindSharedLocations(walk_owners));
  verified.shared = std::move(shared);
  return verified;
}

Result<EntryCounts> VerifyWithoutCluster(const BackupReader& backup, const RestoreScope& scope,
                                         bool has_queue, size_t thread_count) {
  const auto check_path = [](const EntryRecord& record) {
    if (record.path.size() <= kMaxScanPathBytes) return Status();
    return AddContext("only --keep-going restores the other entries",
                      MakePathLengthError(record.path, kMaxScanPathBytes));
  };
  RIDGEWAY_ASSIGN_OR_RETURN(verified,
                            VerifyAndSearch(backup, scope, has_queue, thread_count, check_path));
  const Status sharing = CheckNoLocationIsShared(
      verified.shared, "a restore of the whole backup leaves the delivery suspended");
  if (!sharing.ok()) PrintMessage("warning: " + sharing.message());
  return verified.counts;
}

Status CheckDestinationIsEmpty(Client& client, const std::string& destination) {
  const Result<Entry> entry = client.Lookup(destination);
  if (entry.code() == ErrorCode::kNotFound) return Status();
  RIDGEWAY_RETURN_IF_ERROR(entry.status());
  std::string existing_path = destination;
  if (entry->is_directory()) {
    RIDGEWAY_ASSIGN_OR_RETURN(page, client.List(destination, {.limit = 1})->ReadPage());
    if (page.empty()) return Status();
    existing_path = JoinPath(destination, page[0].name);
  }
  return Status(
      ErrorCode::kNotEmpty,
      fmt::format("the cluster already has the entry {}; pass --merge to add the backup's "
                  "entries to it, or to resume an interrupted restore",
                  QuoteText(existing_path)));
}

// Equal in each attempt, so that an interrupted restore resumes.
std::string GetTrashStagingPath(const pb::BackupMetadata& metadata) {
  return fmt::format("/.ridgeway-restored-trash-{:016x}", metadata.cluster_id());
}

Status IncludeTrash(Client& client, const pb::BackupMetadata& metadata, RestoreScope& scope) {
  RIDGEWAY_ASSIGN_OR_RETURN(trees, client.ListTrash());
  for (const TrashedTree& tree : trees)
    scope.completed_trees.emplace(tree.path, tree.removed_at_ns);
  scope.trash_staging_path = GetTrashStagingPath(metadata);
  return Status();
}

Status RecordRestoreEvent(Session& session, std::string_view file_path, const RestoreScope& scope) {
  pb::ControlRequest request;
  request.set_record_restore(
      fmt::format("{} of {} to {}", scope.path, file_path, scope.destination));
  return session.SendRequest(request).status();
}

// With --keep-going, the first entry that fails sets `skipped_entry_status`, unless that is an
// error.
Status CreateEntries(Session& session, const BackupReader& backup, const RestoreScope& scope,
                     TrashStaging& trash, RestoredLocations& locations,
                     const RestoreRequest& request, RestoreGuard& guard,
                     Status& skipped_entry_status) {
  ImportOptions options = request.import;
  RIDGEWAY_ASSIGN_OR_RETURN(config, session.LoadConfig());
  config.allow_long_paths = true;
  // A partial backup lacks the attributes of the directories on its skipped shards.
  const bool has_all_shards = !backup.metadata() || backup.metadata()->skipped_shards().empty();
  options.removes_absent_attributes = has_all_shards;
  if (scope.destination != scope.path) options.destination_path = scope.destination;
  options.acquire_fence = std::bind_front(&RestoreGuard::AcquireFence, &guard);
  options.on_write_result = [&](const EntryRecord& record, ErrorCode code) {
    const bool exists = code == ErrorCode::kOk || code == ErrorCode::kExists;
    if (code == ErrorCode::kOk) locations.MarkCreated(record);
    if (code == ErrorCode::kOutcomeUnknown) guard.RecordUnknownOutcome();
    if (!exists) trash.AddMissingFile(record.path);
  };
  std::vector<pb::Quota> root_quotas;  // Set last, since it would count the staged trash.
  std::vector<std::string> sealed_paths;
  const auto import_scope = [&](const RestoreScope& partial_scope) -> Status {
    RIDGEWAY_ASSIGN_OR_RETURN(source, RestoreSource::Open(backup, partial_scope));
    MissingEntrySource missing_entries(*source, locations);
    RIDGEWAY_ASSIGN_OR_RETURN(summary, ImportEntries(config, missing_entries, options));
    if (summary.has_stopped_early) return summary.status;
    if (skipped_entry_status.ok()) skipped_entry_status = summary.status;
    if (!request.step.is_last()) return Status();
    // With --to /, the root takes the place of a directory that may be sealed.
    std::ranges::remove_copy(summary.sealed_paths, std::back_inserter(sealed_paths), "/");
    std::vector<pb::Quota> quotas;
    for (pb::Quota& quota : source->GetQuotas()) {
      (IsRootPath(quota.path()) ? root_quotas : quotas).push_back(std::move(quota));
    }
    Status status = RestoreQuotas(session, quotas);
    // --keep-going has reported the file that is in the way of a quota's directory.
    if (summary.status.ok() || status.code() != ErrorCode::kNotDirectory) return status;
    PrintMessage(status.ToString());
    return Status();
  };
  BackupSelection live_selection = scope.selection;
  live_selection.has_trash = IsTrashPath(scope.path);
  const RestoreScope live_scope{
      .path = scope.path, .destination = scope.destination, .selection = live_selection};
  RIDGEWAY_RETURN_IF_ERROR(import_scope(live_scope));
  const Status trash_status = trash.RestoreTrees(session, [&](std::set<std::string> ids) {
    return import_scope(
        {.trash_staging_path = scope.trash_staging_path, .selected_tree_ids = std::move(ids)});
  });
  if (!trash_status.ok() && !root_quotas.empty()) {
    PrintMessage(fmt::format(
        "warning: the backup's quota of / ({}) is set only after the trash; if you give the trash "
        "up, set it with 'ridgeway quota set'",
        root_quotas.front().limits().ShortDebugString()));
  }
  RIDGEWAY_RETURN_IF_ERROR(trash_status);
  RIDGEWAY_RETURN_IF_ERROR(RestoreQuotas(session, root_quotas));
  const bool is_complete = skipped_entry_status.ok() && has_all_shards;
  if (is_complete && request.merge && !sealed_paths.empty()) {
    // Unlike the selection of a step, this one has all files.
    const BackupSelection all_entries{.has_trash = live_selection.has_trash};
    RIDGEWAY_ASSIGN_OR_RETURN(source, RestoreSource::Open(backup, live_scope, all_entries));
    RIDGEWAY_RETURN_IF_ERROR(OmitExtendedTrees(session, *source, sealed_paths));
  }
  return RestoreSeals(session, sealed_paths, is_complete);
}

// What a restore knows of the owners of its locations before its first create.
struct OwnerComparison {
  VerifiedBackup verified;
  RestoredLocations locations;
  bool expects_sharing = false;  // See RestoreGuard::RunUnderSuspension.
};

// Verifies the backup, and refuses a restore that would give a location a second owner.
Status CompareOwners(Session& session, const BackupReader& backup, const RestoreRequest& request,
                     const RestoreGuard& guard, bool has_foreign_owners, RestoreScope& scope,
                     OwnerComparison& comparison) {
  RestoredLocations& locations = comparison.locations;
  // --to asks for a copy, wherever the originals are now.
  if (has_foreign_owners && !guard.may_deliver() && request.merge &&
      scope.destination == GetOriginalPath(scope.path)) {
    RIDGEWAY_RETURN_IF_ERROR(
        ExcludeDuplicates(session, backup, request.import.keep_going, scope, locations));
  }
  const bool compares = has_foreign_owners && guard.may_deliver();
  const auto add_file = [&](const EntryRecord& record) {
    if (compares) locations.AddFile(record);
    return Status();
  };
  RIDGEWAY_ASSIGN_OR_RETURN(
      verified, VerifyAndSearch(backup, scope, compares, request.import.thread_count, add_file));
  locations.Sort();
  if (request.path && !request.accepts_freed_data) {
    RIDGEWAY_RETURN_IF_ERROR(
        CheckNoLocationIsShared(verified.shared,
                                "restore one of them with --path, or all after 'ridgeway garbage "
                                "disable', once the queue is empty"));
  }
  comparison.expects_sharing = !has_foreign_owners || !verified.shared.empty();
  if (compares) {
    RIDGEWAY_ASSIGN_OR_RETURN(
        has_restored_owner,
        locations.ObserveNamespace(session, scope.destination, verified.source->skipped_trees()));
    comparison.expects_sharing |= has_restored_owner;
  }
  comparison.verified = std::move(verified);
  return Status();
}

Result<EntryCounts> VerifyAndRestore(Session& session, const BackupReader& backup,
                                     const pb::BackupMetadata& metadata,
                                     const RestoreRequest& request, RestoreScope scope) {
  const RestoreStep& step = request.step;
  const bool has_steps = step.kind != RestoreStep::Kind::kAll;
  const bool is_whole_backup = !request.path;
  const bool completes_cluster = is_whole_backup && step.is_last();
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  if (!request.merge && step.is_first())
    RIDGEWAY_RETURN_IF_ERROR(CheckDestinationIsEmpty(*client, scope.destination));
  RIDGEWAY_ASSIGN_OR_RETURN(cluster, session.GetClusterStatus());
  const bool is_same_cluster = cluster.cluster_id() == metadata.cluster_id();
  // The backup's own cluster has restored or purged the trees that its trash now lacks.
  if (completes_cluster && !is_same_cluster)
    RIDGEWAY_RETURN_IF_ERROR(IncludeTrash(*client, metadata, scope));
  RestoreGuard guard(session, metadata, is_same_cluster, request.accepts_freed_data);
  RIDGEWAY_RETURN_IF_ERROR(guard.CheckBackupIsRestorable());
  RIDGEWAY_RETURN_IF_ERROR(guard.ObserveQueues(/*restores_settings=*/completes_cluster));
  if (has_steps && (is_same_cluster || (!step.is_last() && guard.may_deliver()))) {
    return MakeArgumentError(
        "--step needs a new cluster, whose garbage queue is off; its last step enables that");
  }
  Status skipped_entry_status;
  if (has_steps) {
    RIDGEWAY_ASSIGN_OR_RETURN(
        has_partial_step,
        CheckEarlierSteps(*client, backup.parts()->backup_id(), step, request.import.keep_going));
    if (has_partial_step)
      skipped_entry_status = Status(ErrorCode::kNotFound, "an earlier step has skipped entries");
  }
  // A list of the restored locations would take memory for each, and find nothing in a new cluster.
  const bool is_new_cluster = has_steps || (is_whole_backup && !is_same_cluster && !request.merge &&
                                            scope.completed_trees.empty() && !guard.has_backlog());
  OwnerComparison comparison;
  RIDGEWAY_RETURN_IF_ERROR(CompareOwners(session, backup, request, guard,
                                         /*has_foreign_owners=*/!is_new_cluster, scope,
                                         comparison));
  const RestoreSource& source = *comparison.verified.source;
  RestoredLocations& locations = comparison.locations;

  guard.SetBackupWalker([&](BackupFileVisitor visit) {
    const auto visit_record = [&](const EntryRecord& record) {
      return visit(record.path, record.locations);
    };
    return VerifyScope(backup, scope, request.import.thread_count, visit_record).status();
  });
  const auto restore_entries = [&]() -> Status {
    RIDGEWAY_RETURN_IF_ERROR(RecordRestoreEvent(session, backup.path(), scope));
    if (is_whole_backup && step.is_first())
      RIDGEWAY_RETURN_IF_ERROR(RestoreClusterMetadata(session, metadata));
    if (step.is_last()) RIDGEWAY_RETURN_IF_ERROR(guard.InheritDeliveries());
    if (completes_cluster) RIDGEWAY_RETURN_IF_ERROR(guard.RestoreSettings());
    TrashStaging trash(scope.trash_staging_path, source.GetStagedTrees(), source.skipped_trees());
    return AddContext("the restore is incomplete",
                      CreateEntries(session, backup, scope, trash, locations, request, guard,
                                    skipped_entry_status));
  };
  std::string restore_name = scope.path;
  if (scope.destination != scope.path) restore_name += '\0' + scope.destination;
  if (step.kind == RestoreStep::Kind::kFiles)
    restore_name += fmt::format("/{}/{}", step.share.index, step.share.count);
  const auto is_restored = [&](const Location& location) { return locations.IsRestored(location); };
  // Without may_deliver, CompareOwners has listed no locations.
  const LocationSelection restored = guard.may_deliver()
                                         ? LocationSelection{is_restored, locations.MakeFilter()}
                                         : LocationSelection();
  RIDGEWAY_RETURN_IF_ERROR(guard.RunUnderSuspension(
      restore_name, comparison.expects_sharing, restored,
      [&](const Location& location) { return locations.IsCreated(location); }, restore_entries));
  RIDGEWAY_RETURN_IF_ERROR(guard.CheckBackupHasNotExpired());
  if (completes_cluster && !is_same_cluster && skipped_entry_status.ok())
    RIDGEWAY_RETURN_IF_ERROR(CompleteRestore(session, metadata));
  if (has_steps)
    RIDGEWAY_RETURN_IF_ERROR(
        RecordStep(*client, backup.parts()->backup_id(), step, !skipped_entry_status.ok()));
  RIDGEWAY_RETURN_IF_ERROR(AddContext("the restore is incomplete", skipped_entry_status));
  return comparison.verified.counts;
}

}  // namespace

Result<EntryCounts> RestoreBackup(Session& session, const BackupReader& backup,
                                  const RestoreRequest& request) {
  RIDGEWAY_ASSIGN_OR_RETURN(scope, ParseScope(request));
  if (request.step.kind != RestoreStep::Kind::kAll && backup.parts() == nullptr)
    return MakeArgumentError("--step needs a backup in parts, and {} is a file",
                             QuoteText(backup.path()));
  const pb::BackupMetadata metadata = backup.metadata().value_or(pb::BackupMetadata());
  const bool is_whole_backup = !request.path;
  if (is_whole_backup && !backup.metadata()) {
    PrintMessage(
        "warning: a backup of release 0.1.0 has no revocations; repeat each 'ridgeway credentials "
        "revoke' in a new cluster");
  }
  if (!metadata.skipped_shards().empty()) {
    PrintMessage(fmt::format("warning: the backup lacks the entries of shards {}",
                             fmt::join(metadata.skipped_shards(), ", ")));
  }
  if (!request.verify_only) return VerifyAndRestore(session, backup, metadata, request, scope);
  if (is_whole_backup) scope.trash_staging_path = GetTrashStagingPath(metadata);
  return VerifyWithoutCluster(backup, scope, metadata.garbage().settings().enabled(),
                              request.import.thread_count);
}

}  // namespace ridgeway
