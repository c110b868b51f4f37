#include "backup/duplicate_trees.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "admin/output.h"
#include "backup/restored_locations.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"

namespace ridgeway {
namespace {

struct MovedLocations {
  // By server and object. A live owner takes precedence over one in the trash.
  absl::flat_hash_map<std::pair<uint32_t, uint64_t>, size_t> directory_indexes;
  std::vector<std::string> owner_directories;
};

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

// Returns the files that have one of `locations`, with their paths in the backup. Without a
// `scope.path`, returns none, since `locations` has those paths.
Result<RestoredLocations> ReadOriginalOwners(const BackupReader& backup, const RestoreScope& scope,
                                             const RestoredLocations& locations) {
  RestoredLocations owners;
  if (IsRootPath(scope.path) && IsRootPath(scope.destination)) return owners;
  const auto is_restored = [&](const Location& location) { return locations.IsRestored(location); };
  const auto add_owner = [&](const EntryRecord& record) {
    if (std::ranges::any_of(record.locations, is_restored)) owners.AddFile(record);
  };
  const RestoreScope whole_backup;
  RIDGEWAY_RETURN_IF_ERROR(ReadRecords(backup, whole_backup, add_owner).status());
  owners.Sort();
  return owners;
}

// Observes the paths of `locations`, and returns those locations that the cluster has at another
// path. The files of `original_owners` and `skipped_trees` do not count, since the backup has them.
Result<MovedLocations> FindMovedLocations(Session& session, RestoredLocations& locations,
                                          const std::string& destination,
                                          const RestoredLocations& original_owners,
                                          const TrashedTreeKeys& skipped_trees) {
  MovedLocations moved;
  const auto visit_entry = [&](std::string_view path, const Entry& entry, bool is_skipped) {
    if (is_skipped) return Status();
    const std::string_view directory = GetParentPath(path);
    locations.ObservePath(path, entry);
    for (const Location& location : entry.locations) {
      if (!locations.IsInConflict(location, path, entry) || original_owners.IsOwner(location, path))
        continue;
      const std::pair key(location.server, location.object);
      if (IsTrashPath(path) && moved.directory_indexes.contains(key)) continue;
      if (moved.owner_directories.empty() || moved.owner_directories.back() != directory)
        moved.owner_directories.emplace_back(directory);
      moved.directory_indexes[key] = moved.owner_directories.size() - 1;
    }
    return Status();
  };
  RIDGEWAY_RETURN_IF_ERROR(
      WalkNamespace(session, locations, destination, skipped_trees, visit_entry));
  return moved;
}

Status MakeDuplicateError(std::string_view path, const Location& location,
                          std::string_view owner_directory) {
  return Status(
      ErrorCode::kExists,
      fmt::format(
          "the location {}:{} of {} now belongs to a file in {}, and --merge would give it a "
          "second owner; undo the rename, or pass --keep-going to restore the other files",
          location.server, location.object, QuoteText(path), QuoteText(owner_directory)));
}

Status SkipDuplicateTrees(Session& session, const std::vector<StagedTree>& trees,
                          const std::map<std::string, Location>& moved_location_by_tree_id,
                          RestoreScope& scope) {
  const std::string& staging_path = scope.trash_staging_path;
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

}  // namespace

Status ExcludeDuplicates(Session& session, const BackupReader& backup, bool keep_going,
                         RestoreScope& scope, RestoredLocations& locations) {
  RIDGEWAY_ASSIGN_OR_RETURN(source, ReadRecords(backup, scope, [&](const EntryRecord& record) {
                              locations.AddFile(record);
                            }));
  if (locations.empty()) return Status();
  locations.Sort();
  RIDGEWAY_ASSIGN_OR_RETURN(original_owners, ReadOriginalOwners(backup, scope, locations));
  RIDGEWAY_ASSIGN_OR_RETURN(moved, FindMovedLocations(session, locations, scope.destination,
                                                      original_owners, source->skipped_trees()));
  if (moved.directory_indexes.empty()) return Status();

  std::map<std::string, Location> moved_location_by_tree_id;
  Status duplicate_status;
  const auto note_moved_locations = [&](const EntryRecord& record) {
    const std::string_view tree_id = GetStagedTreeId(record.path, scope.trash_staging_path);
    for (const Location& location : record.locations) {
      const auto owner = moved.directory_indexes.find({location.server, location.object});
      if (owner == moved.directory_indexes.end()) continue;
      if (!tree_id.empty()) {
        moved_location_by_tree_id.emplace(tree_id, location);
        continue;
      }
      const std::string& owner_directory = moved.owner_directories[owner->second];
      const Result<bool> is_missing = locations.IsMissing(record);
      if (IsTrashPath(owner_directory) || !is_missing.ok() || !*is_missing) continue;
      if (keep_going) {
        locations.MarkDuplicate(record);
      } else if (duplicate_status.ok()) {
        duplicate_status = MakeDuplicateError(record.path, location, owner_directory);
      }
    }
  };
  RIDGEWAY_RETURN_IF_ERROR(ReadRecords(backup, scope, note_moved_locations).status());
  RIDGEWAY_RETURN_IF_ERROR(duplicate_status);
  return SkipDuplicateTrees(session, source->GetStagedTrees(), moved_location_by_tree_id, scope);
}

}  // namespace ridgeway
