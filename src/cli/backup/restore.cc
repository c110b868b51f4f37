#include "cli/backup/restore.h"

#include "base/check.h"
#include "base/errors.h"
#include "cli/backup/backup_quotas.h"
#include "cli/backup/cluster_metadata.h"
#include "cli/backup/restore_source.h"
#include "cli/backup/restored_locations.h"
#include "cli/concurrent_calls.h"
#include "cli/garbage/restore_guard.h"
#include "cli/output.h"
#include "cli/progress_bar.h"
#include "client/trash.h"

namespace ridgeway {
namespace {

Result<RestoreScope> ParseScope(const RestoreRequest& request) {
  if (!request.path) return RestoreScope();
  RIDGEWAY_ASSIGN_OR_RETURN(path, NormalizePath(*request.path));
  RIDGEWAY_ASSIGN_OR_RETURN(
      destination, NormalizePath(request.destination.value_or(std::string(GetOriginalPath(path)))));
  if (IsTrashPath(destination)) return MakeArgumentError("--to must not be in the trash");
  return RestoreScope{.path = path, .destination = destination};
}

// Reads the whole file. `locations` may be null.
Result<EntryCounts> VerifyBackup(const BackupReader& backup, const RestoreScope& scope,
                                 RestoredLocations* locations) {
  RIDGEWAY_ASSIGN_OR_RETURN(source, RestoreSource::Open(backup, scope));
  ProgressBar progress("verify", source->size_bytes());
  const std::string& staging_path = scope.trash_staging_path;
  EntryCounts counts;
  while (true) {
    RIDGEWAY_ASSIGN_OR_RETURN(record, source->ReadRecord());
    if (!record) break;
    counts.AddEntry(record->type,
                    !staging_path.empty() && HasPathPrefix(record->path, staging_path));
    if (locations != nullptr) locations->AddFile(*record);
    progress.AddEntries(1);
    progress.SetCompletedBytes(source->consumed_bytes());
  }
  if (IsRootPath(scope.path) || counts.file_count + counts.directory_count > 0) return counts;
  const std::string& trashed_path = source->trashed_scope_path();
  return Status(ErrorCode::kNotFound,
                fmt::format("the backup has no entry {}{}", QuoteText(scope.path),
                            trashed_path.empty()
                                ? ""
                                : ", but its trash has: pass --path " + QuoteText(trashed_path)));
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

// The backup's own cluster has restored or purged the trees that its trash now lacks.
Status IncludeTrash(Session& session, const pb::BackupMetadata& metadata, RestoreScope& scope) {
  RIDGEWAY_ASSIGN_OR_RETURN(status, session.GetClusterStatus());
  if (status.cluster_id() == metadata.cluster_id()) return Status();
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_ASSIGN_OR_RETURN(trees, client->ListTrash());
  for (const TrashedTree& tree : trees)
    scope.completed_trees.emplace(tree.path, tree.removed_at_ns);
  scope.trash_staging_path = GetTrashStagingPath(metadata);
  return Status();
}

// Without the garbage queue, a location may have two owners, and the trash is not in the way.
Status ReportTrashedCopy(Client& client, const RestoreScope& scope) {
  RIDGEWAY_ASSIGN_OR_RETURN(trees, client.ListTrash());
  const auto copy = std::ranges::find_if(trees, [&](const TrashedTree& tree) {
    return (HasPathPrefix(tree.path, scope.path) || HasPathPrefix(scope.path, tree.path)) &&
           !scope.completed_trees.contains({tree.path, tree.removed_at_ns});
  });
  if (copy == trees.end()) return Status();
  PrintMessage(
      fmt::format("warning: {} in the trash (id {}) may have the same locations as restored files; "
                  "purge it before you enable the garbage queue",
                  QuoteText(copy->path), copy->id));
  return Status();
}

// Verifies the backup, and makes sure that no collector frees the data of a restored file.
Result<EntryCounts> ClaimLocations(Session& session, const BackupReader& backup,
                                   const pb::BackupMetadata& metadata, const RestoreScope& scope,
                                   bool accepts_freed_data, RestoredLocations& locations) {
  RIDGEWAY_RETURN_IF_ERROR(CheckBackupIsRestorable(session, metadata, accepts_freed_data));
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
  // A disabled queue still delivers its backlog.
  const bool may_deliver = std::ranges::any_of(queues, [](const pb::GarbageReply& queue) {
    return queue.header().settings().enabled() || queue.header().location_count() > 0 ||
           queue.has_unqueued_trees();
  });
  RIDGEWAY_ASSIGN_OR_RETURN(counts,
                            VerifyBackup(backup, scope, may_deliver ? &locations : nullptr));
  locations.Sort();
  RIDGEWAY_RETURN_IF_ERROR(may_deliver ? locations.ObserveNamespace(session)
                                       : ReportTrashedCopy(*client, scope));
  RIDGEWAY_RETURN_IF_ERROR(CancelQueuedLocations(
      session, metadata, [&](const Location& location) { return locations.IsRestored(location); },
      accepts_freed_data));
  return counts;
}

Status RecordRestoreEvent(Session& session, std::string_view file_path, const RestoreScope& scope) {
  pb::ControlRequest request;
  request.set_record_restore(
      fmt::format("{} of {} to {}", scope.path, file_path, scope.destination));
  return session.SendRequest(request).status();
}

Status MoveStagedTreesToTrash(Client& client, const std::string& staging_path,
                              const std::vector<TrashedTree>& trees) {
  RIDGEWAY_RETURN_IF_ERROR(RunConcurrentCalls(
      client, trees.size(), [&](AsyncClient& async_client, size_t index, StatusCallback done) {
        RecreateTrashedTree(async_client, JoinPath(staging_path, trees[index].id), trees[index],
                            std::move(done));
      }));
  const Status status = client.Rmdir(staging_path);
  return status.code() == ErrorCode::kNotFound ? Status() : status;
}

Status CreateEntries(Session& session, const BackupReader& backup, const RestoreScope& scope,
                     const RestoredLocations& locations, const ImportOptions& options) {
  RIDGEWAY_ASSIGN_OR_RETURN(source, RestoreSource::Open(backup, scope));
  RIDGEWAY_ASSIGN_OR_RETURN(config, session.LoadConfig());
  config.allow_long_paths = true;
  MissingEntrySource missing_entries(*source, locations);
  RIDGEWAY_ASSIGN_OR_RETURN(summary, ImportEntries(config, missing_entries, options));
  RIDGEWAY_RETURN_IF_ERROR(summary.status);
  RIDGEWAY_RETURN_IF_ERROR(RestoreQuotas(session, source->GetQuotas()));
  if (scope.trash_staging_path.empty()) return Status();
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  return MoveStagedTreesToTrash(*client, scope.trash_staging_path, source->GetStagedTrees());
}

}  // namespace

Result<EntryCounts> RestoreBackup(Session& session, const BackupReader& backup,
                                  const RestoreRequest& request) {
  RIDGEWAY_ASSIGN_OR_RETURN(scope, ParseScope(request));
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
  if (request.verify_only) {
    if (is_whole_backup) scope.trash_staging_path = GetTrashStagingPath(metadata);
    return VerifyBackup(backup, scope, nullptr);
  }

  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  if (!request.merge) RIDGEWAY_RETURN_IF_ERROR(CheckDestinationIsEmpty(*client, scope.destination));
  if (is_whole_backup) RIDGEWAY_RETURN_IF_ERROR(IncludeTrash(session, metadata, scope));
  RestoredLocations locations;
  RIDGEWAY_ASSIGN_OR_RETURN(counts, ClaimLocations(session, backup, metadata, scope,
                                                   request.accepts_freed_data, locations));
  RIDGEWAY_RETURN_IF_ERROR(RecordRestoreEvent(session, backup.path(), scope));
  if (is_whole_backup) {
    RIDGEWAY_RETURN_IF_ERROR(RestoreClusterMetadata(session, metadata));
    RIDGEWAY_RETURN_IF_ERROR(RestoreGarbageSettings(session, metadata));
  }
  RIDGEWAY_RETURN_IF_ERROR(
      AddContext("the restore is incomplete",
                 CreateEntries(session, backup, scope, locations, request.import)));
  return counts;
}

}  // namespace ridgeway
