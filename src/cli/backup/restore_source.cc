#include "cli/backup/restore_source.h"

#include "base/errors.h"

namespace ridgeway {

Result<std::unique_ptr<RestoreSource>> RestoreSource::Open(const BackupReader& backup,
                                                           const RestoreScope& scope) {
  RIDGEWAY_ASSIGN_OR_RETURN(reader, backup.Reopen());
  return std::unique_ptr<RestoreSource>(new RestoreSource(std::move(reader), scope));
}

Result<std::optional<EntryRecord>> RestoreSource::ReadRecord() {
  while (true) {
    Result<std::optional<EntryRecord>> record = reader_->ReadRecord();
    if (!record.ok() || !*record || TranslatePath(**record)) return record;
  }
}

bool RestoreSource::TranslatePath(EntryRecord& record) {
  if (IsTrashPath(record.path) && !IsTrashPath(scope_.path)) return TranslateTrashPath(record);
  if (!HasPathPrefix(record.path, scope_.path)) return false;
  if (scope_.destination != scope_.path) {
    record.path = JoinPath(scope_.destination, GetRelativePath(record.path, scope_.path));
  }
  return true;
}

bool RestoreSource::TranslateTrashPath(EntryRecord& record) {
  const std::optional<TrashPath> parsed = ParseTrashPath(record.path);
  if (parsed && parsed->original_path == scope_.path && parsed->IsInTree()) {
    trashed_scope_path_ = record.path;
  }
  if (scope_.trash_staging_path.empty() || !parsed) return false;
  if (parsed->tree_depth == 0) {
    trees_[parsed->id] = {.id = FormatTrashId(parsed->id),
                          .removed_at_ns = record.mtime_ns.value_or(0)};
  }
  const auto found = trees_.find(parsed->id);
  if (found == trees_.end()) return false;
  TrashedTree& tree = found->second;
  if (tree.trash_path.empty()) {
    if (!parsed->IsTreeRoot()) return false;
    tree.path = parsed->original_path;
    tree.removed_by = parsed->GetCredential();
    tree.trash_path = record.path;
    if (scope_.completed_trees.contains({tree.path, tree.removed_at_ns})) {
      skipped_trees_.emplace(tree.path, tree.removed_at_ns);
      trees_.erase(found);
      return false;
    }
  }
  if (!HasPathPrefix(record.path, tree.trash_path)) return false;
  record.path = JoinPath(JoinPath(scope_.trash_staging_path, tree.id),
                         GetRelativePath(record.path, tree.trash_path));
  return true;
}

std::vector<TrashedTree> RestoreSource::GetStagedTrees() const {
  std::vector<TrashedTree> trees;
  for (const auto& [id, tree] : trees_) {
    if (!tree.trash_path.empty()) trees.push_back(tree);
  }
  return trees;
}

std::vector<pb::Quota> RestoreSource::GetQuotas() {
  std::vector<pb::Quota> quotas;
  for (const pb::Quota& quota : reader_->quotas()) {
    EntryRecord directory{.path = quota.path()};
    if (TranslatePath(directory)) quotas.emplace_back(quota).set_path(directory.path);
  }
  return quotas;
}

}  // namespace ridgeway
