#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "backup/backup_reader.h"
#include "base/trash_path.h"
#include "ridgeway/operations.h"

namespace ridgeway {

// The former path and the removal time of each tree, which a restore keeps.
using TrashedTreeKeys = std::set<std::pair<std::string, int64_t>>;

// Which entries of a backup a restore creates, and where.
struct RestoreScope {
  std::string path = "/";  // In the backup. The trash is not below "/".
  std::string destination = "/";
  bool requires_directory = false;  // One of the two was given with a trailing slash.

  // If not empty, each tree of the backup's trash is created below this directory, under its id.
  std::string trash_staging_path;
  // The trees in the cluster's trash. An earlier attempt has completed those that the backup has.
  TrashedTreeKeys completed_trees;
  // If not empty, the scope has only the trees with these ids, and no live entry.
  std::set<std::string> selected_tree_ids;

  BackupSelection selection;  // Of a backup in parts. Its path is ignored.
};

struct StagedTree : TrashedTree {
  uint64_t entry_count = 0;    // With its root.
  double backup_fraction = 0;  // Its share of the backup's entries and locations.
  std::vector<pb::Quota> quotas;
};

// Returns the id of the tree below `staging_path` that contains `path`, or an empty string.
std::string_view GetStagedTreeId(std::string_view path, std::string_view staging_path);

// The records of a backup that are in a RestoreScope, with the paths that they get.
class RestoreSource final : public RecordSource {
 public:
  // `scope` must outlive the source.
  static Result<std::unique_ptr<RestoreSource>> Open(const BackupReader& backup,
                                                     const RestoreScope& scope) {
    return Open(backup, scope, scope.selection);
  }
  // `selection` replaces that of `scope`.
  static Result<std::unique_ptr<RestoreSource>> Open(const BackupReader& backup,
                                                     const RestoreScope& scope,
                                                     BackupSelection selection);

  Result<std::optional<EntryRecord>> ReadRecord() override;
  uint64_t record_line_number() const override { return reader_->record_line_number(); }
  std::optional<uint64_t> failed_line_count() const override {
    return reader_->failed_line_count();
  }
  uint64_t consumed_bytes() const override { return reader_->consumed_bytes(); }
  uint64_t size_bytes() const override { return reader_->size_bytes(); }
  DirectoryTimes ScanDirectoryTimes() const override { return {}; }

  // Counts the records of `other`, which has read other files of the backup, toward the fractions.
  void AddWeightOf(const RestoreSource& other) { total_weight_ += other.total_weight_; }

  // The trees below `trash_staging_path`. Requires that all records were read.
  std::vector<StagedTree> GetStagedTrees() const;

  // Those of RestoreScope::completed_trees that the records have had so far.
  const TrashedTreeKeys& skipped_trees() const { return skipped_trees_; }

  // The quotas outside the staged trees, with the paths that they get. Requires that all records
  // were read.
  std::vector<pb::Quota> GetQuotas();

  // A path in the backup's trash that was RestoreScope::path before its removal, if one was read.
  const std::string& trashed_scope_path() const { return trashed_scope_path_; }

 private:
  RestoreSource(std::unique_ptr<BackupReader> reader, const RestoreScope& scope)
      : reader_(std::move(reader)), scope_(scope) {}

  // Each replaces the path of `record`, or returns false if it is outside the scope.
  bool TranslatePath(EntryRecord& record);
  bool TranslateTrashPath(EntryRecord& record);

  std::string GetStagedPath(const StagedTree& tree, std::string_view trash_path) const;

  const std::unique_ptr<BackupReader> reader_;
  const RestoreScope& scope_;
  std::map<TrashId, StagedTree> trees_;  // Their fractions are not yet divided by `total_weight_`.
  double total_weight_ = 0;
  TrashedTreeKeys skipped_trees_;
  std::string trashed_scope_path_;
};

}  // namespace ridgeway
