#include "cli/backup/duplicate_trees.h"

#include <absl/container/flat_hash_set.h>

#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "cli/backup/restored_locations.h"
#include "cli/cut/cut_walker.h"
#include "cli/output.h"

namespace ridgeway {
namespace {

using LocationSet = absl::flat_hash_set<std::pair<uint32_t, uint64_t>>;

// Returns the source after it has passed all records to `visit_record`.
Result<std::unique_ptr<RestoreSource>> ReadRecords(
    const BackupReader& backup, const RestoreScope& scope,
    absl::FunctionRef<void(const EntryRecord&)> visit_record) {
  RIDGEWAY_ASSIGN_OR_RETURN(source, RestoreSource::Open(backup, scope));
  while (true) {
    RIDGEWAY_ASSIGN_OR_RETURN(record, source->ReadRecord());
    if (!record) return std::move(source);
    visit_record(*record);
  }
}

// Returns those of `locations` that the cluster has at another path. `locations` lacks the files of
// `skipped_trees`, so these do not count.
Result<LocationSet> FindMovedLocations(Session& session, const RestoredLocations& locations,
                                       const TrashedTreeKeys& skipped_trees) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_ASSIGN_OR_RETURN(trees, client->ListTrash());
  std::set<std::string> skipped_ids;
  for (const TrashedTree& tree : trees) {
    if (skipped_trees.contains({tree.path, tree.removed_at_ns})) skipped_ids.insert(tree.id);
  }
  LocationSet moved_locations;
  const auto visit_entry = [&](std::string_view directory, std::string_view name,
                               const Entry& entry) {
    const std::string path = JoinPath(directory, name);
    const std::optional<TrashPath> trashed = ParseTrashPath(path);
    if (trashed && skipped_ids.contains(FormatTrashId(trashed->id))) return Status();
    for (const Location& location : entry.locations) {
      if (locations.HasOnlyOtherOwners(location, path)) {
        moved_locations.emplace(location.server, location.object);
      }
    }
    return Status();
  };
  RIDGEWAY_ASSIGN_OR_RETURN(cut, ClusterCut::Begin(session));
  RIDGEWAY_RETURN_IF_ERROR(WalkCut(*cut, visit_entry));
  return moved_locations;
}

}  // namespace

Status SkipDuplicateTrees(Session& session, const BackupReader& backup, RestoreScope& scope) {
  const std::string& staging_path = scope.trash_staging_path;
  RestoredLocations locations;
  RIDGEWAY_ASSIGN_OR_RETURN(source, ReadRecords(backup, scope, [&](const EntryRecord& record) {
                              locations.AddFile(record);
                            }));
  const std::vector<StagedTree> trees = source->GetStagedTrees();
  if (trees.empty()) return Status();
  locations.Sort();
  RIDGEWAY_ASSIGN_OR_RETURN(moved_locations,
                            FindMovedLocations(session, locations, source->skipped_trees()));
  if (moved_locations.empty()) return Status();

  std::map<std::string, Location> moved_location_by_tree_id;
  const auto note_moved_location = [&](const EntryRecord& record) {
    const std::string_view id = GetStagedTreeId(record.path, staging_path);
    for (const Location& location : record.locations) {
      if (moved_locations.contains({location.server, location.object})) {
        moved_location_by_tree_id.emplace(id, location);
      }
    }
  };
  RIDGEWAY_RETURN_IF_ERROR(ReadRecords(backup, scope, note_moved_location).status());

  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  for (const StagedTree& tree : trees) {
    const auto moved = moved_location_by_tree_id.find(tree.id);
    if (moved == moved_location_by_tree_id.end()) continue;
    Status staged_status = client->Lookup(JoinPath(staging_path, tree.id)).status();
    if (staged_status.ok()) {
      return Status(
          ErrorCode::kExists,
          fmt::format(
              "another file has the location {}:{} of the staged tree {}; remove that tree with "
              "'ridgeway rm -r --permanent' while the garbage queue is off, and repeat the restore",
              moved->second.server, moved->second.object, JoinPath(staging_path, tree.id)));
    }
    if (staged_status.code() != ErrorCode::kNotFound) return staged_status;
    PrintMessage(fmt::format(
        "warning: skipping {} of the backup's trash, because another file now has its location "
        "{}:{}; --path {} restores it",
        QuoteText(tree.path), moved->second.server, moved->second.object,
        QuoteText(tree.trash_path)));
    scope.completed_trees.emplace(tree.path, tree.removed_at_ns);
  }
  return Status();
}

}  // namespace ridgeway
