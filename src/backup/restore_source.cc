#include "backup/restore_source.h"

#include "base/errors.h"

namespace ridgeway {
namespace {

double GetWeight(const EntryRecord& record) {
  return 1 + static_cast<double>(record.locations.size());
}

}  // namespace

std::string_view GetStagedTreeId(std::string_view path, std::string_view staging_path) {
  if (staging_path.empty() || !HasPathPrefix(path, staging_path)) return {};
  const std::string_view relative_path = GetRelativePath(path, staging_path);
  return relative_path.substr(0, relative_path.find('/'));
}

Result<std::unique_ptr<RestoreSource>> RestoreSource::Open(const BackupReader& backup,
                                                           const RestoreScope& scope,
                                                           BackupSelection selection) {
  // Without a live entry to restore, the source reads the trash, whatever its path.
  if (!scope.selected_tree_ids.empty()) selection.has_directories = selection.has_files = false;
  if (selection.has_directories || selection.has_files) selection.path = scope.path;
  RIDGEWAY_ASSIGN_OR_RETURN(reader, backup.Reopen(selection));
  return std::unique_ptr<RestoreSource>(new RestoreSource(std::move(reader), scope));
}

Result<std::optional<EntryRecord>> RestoreSource::ReadRecord() {
  while (true) {
    Result<std::optional<EntryRecord>> record = reader_->ReadRecord();
    if (!record.ok() || !*record || TranslatePath(**record)) return record;
  }
}

bool RestoreSource::TranslatePath(EntryRecord& record) {
  total_weight_ += GetWeight(record);
  if (IsTrashPath(record.path) && !IsTrashPath(scope_.path)) return TranslateTrashPath(record);
  if (!scope_.selected_tree_ids.empty() || !HasPathPrefix(record.path, scope_.path)) return false;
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
    const std::string id = FormatTrashId(parsed->id);
    if (!scope_.selected_tree_ids.empty() && !scope_.selected_tree_ids.contains(id)) return false;
    int64_t removed_at_ns = record.mtime_ns.value_or(0);
    // A partial backup has no time for a directory of a skipped shard, but the id contains it.
    if (removed_at_ns == 0 && parsed->id.number <= INT64_MAX / 1000) {
      removed_at_ns = static_cast<int64_t>(parsed->id.number) * 1000;
    }
    trees_[parsed->id] = {{.id = id, .removed_at_ns = removed_at_ns}};
  }
  const auto found = trees_.find(parsed->id);
  if (found == trees_.end()) return false;
  StagedTree& tree = found->second;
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
  ++tree.entry_count;
  tree.backup_fraction += GetWeight(record);
  record.path = GetStagedPath(tree, record.path);
  return true;
}

std::string RestoreSource::GetStagedPath(const StagedTree& tree,
                                         std::string_view trash_path) const {
  return JoinPath(JoinPath(scope_.trash_staging_path, tree.id),
                  GetRelativePath(trash_path, tree.trash_path));
}

std::vector<StagedTree> RestoreSource::GetStagedTrees() const {
  std::map<TrashId, StagedTree> trees_by_id = trees_;
  for (const pb::Quota& quota : reader_->quotas()) {
    const std::optional<TrashPath> parsed = ParseTrashPath(quota.path());
    const auto found = parsed ? trees_by_id.find(parsed->id) : trees_by_id.end();
    if (found == trees_by_id.end() || !parsed->IsInTree()) continue;
    found->second.quotas.emplace_back(quota).set_path(GetStagedPath(found->second, quota.path()));
  }
  std::vector<StagedTree> trees;
  for (auto& [id, tree] : trees_by_id) {
    if (!tree.trash_path.empty())
      trees.emplace_back(std::move(tree)).backup_fraction /= total_weight_;
  }
  return trees;
}

std::vector<pb::Quota> RestoreSource::GetQuotas() {
  std::vector<pb::Quota> quotas;
  for (const pb::Quota& quota : reader_->quotas()) {
    if (IsTrashPath(quota.path()) && !IsTrashPath(scope_.path)) continue;
    EntryRecord directory{.path = quota.path()};
    if (TranslatePath(directory)) quotas.emplace_back(quota).set_path(directory.path);
  }
  return quotas;
}

}  // namespace ridgeway
