#include "backup/trash_staging.h"

#include <algorithm>

#include "admin/concurrent_calls.h"
#include "admin/output.h"
#include "backup/backup_quotas.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "client/trash.h"

namespace ridgeway {

TrashStaging::TrashStaging(std::string path, std::vector<StagedTree> trees,
                           const TrashedTreeKeys& completed_trees)
    : path_(std::move(path)), trees_(std::move(trees)) {
  for (const auto& [former_path, removed_at_ns] : completed_trees) {
    last_completed_removal_ns_ = std::max(last_completed_removal_ns_, removed_at_ns);
  }
}

Status TrashStaging::SpreadOverShards(Session& session) const {
  constexpr int kMaxFragmentCount = 64;
  if (trees_.size() < 2) return Status();
  RIDGEWAY_ASSIGN_OR_RETURN(cluster, session.GetClusterStatus());
  if (cluster.shards_size() < 2) return Status();
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_RETURN_IF_ERROR(client->Mkdir(path_, {.exist_ok = true}).status());
  pb::ControlRequest request;
  request.mutable_split()->set_path(path_);
  request.mutable_split()->set_fragment_count(std::min(cluster.shards_size(), kMaxFragmentCount));
  if (const Status status = session.SendRequest(request).status(); !status.ok()) {
    PrintMessage("warning: cannot spread the trash over the shards: " + status.message());
  }
  return Status();
}

void TrashStaging::AddMissingFile(std::string_view file_path) {
  const std::string_view id = GetStagedTreeId(file_path, path_);
  if (id.empty()) return;
  const std::lock_guard lock(mutex_);
  incomplete_tree_ids_.emplace(id);
}

Result<uint64_t> TrashStaging::CountEntries(Client& client, const StagedTree& tree) const {
  const Result<DiskUsage> usage = client.GetDiskUsage(JoinPath(path_, tree.id));
  if (usage.code() == ErrorCode::kNotFound) return uint64_t{0};
  RIDGEWAY_RETURN_IF_ERROR(usage.status());
  return 1 + usage->file_count + usage->directory_count;
}

Status TrashStaging::SkipPurgedTrees(Session& session) {
  RIDGEWAY_ASSIGN_OR_RETURN(cluster, session.GetClusterStatus());
  const auto is_half_full = [](const pb::NodeStatus& node) {
    return node.load().has_spare_memory_bytes() &&
           node.load().resident_bytes() > node.load().memory_limit_bytes() / 2;
  };
  if (std::ranges::none_of(cluster.nodes(), is_half_full)) return Status();
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  std::vector<StagedTree> trees;
  for (StagedTree& tree : trees_) {
    if (tree.removed_at_ns < last_completed_removal_ns_) {
      RIDGEWAY_ASSIGN_OR_RETURN(entry_count, CountEntries(*client, tree));
      if (entry_count == 0) continue;
    }
    trees.push_back(std::move(tree));
  }
  if (trees.size() < trees_.size()) {
    PrintMessage(
        fmt::format("warning: skipping {} trees of the backup's trash, for which the cluster might "
                    "purge newer ones; --path restores each",
                    trees_.size() - trees.size()));
  }
  trees_ = std::move(trees);
  return Status();
}

Status TrashStaging::MoveTreesToTrash(Session& session,
                                      const std::vector<StagedTree>& trees) const {
  std::vector<pb::Quota> quotas;
  for (const StagedTree& tree : trees)
    quotas.insert(quotas.end(), tree.quotas.begin(), tree.quotas.end());
  RIDGEWAY_RETURN_IF_ERROR(RestoreQuotas(session, quotas));
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  return RunConcurrentCalls(*client, trees.size(),
                            [&](AsyncClient& async_client, size_t index, StatusCallback done) {
                              RecreateTrashedTree(async_client, JoinPath(path_, trees[index].id),
                                                  trees[index], std::move(done));
                            });
}

Status TrashStaging::RestoreBatch(Session& session, std::vector<StagedTree> trees,
                                  TreeCreator create_trees) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  while (!trees.empty()) {
    std::set<std::string> ids;
    for (const StagedTree& tree : trees) {
      ids.insert(tree.id);
      incomplete_tree_ids_.erase(tree.id);
    }
    const Status status = create_trees(std::move(ids));
    if (status.code() != ErrorCode::kNoSpace) RIDGEWAY_RETURN_IF_ERROR(status);
    std::vector<StagedTree> complete_trees;
    bool has_absent_tree = false;
    for (StagedTree& tree : std::exchange(trees, {})) {
      RIDGEWAY_ASSIGN_OR_RETURN(entry_count, status.ok() ? Result<uint64_t>(tree.entry_count)
                                                         : CountEntries(*client, tree));
      has_absent_tree |= entry_count == 0;
      const bool is_complete =
          entry_count == tree.entry_count && !incomplete_tree_ids_.contains(tree.id);
      (is_complete && !has_absent_tree ? complete_trees : trees).push_back(std::move(tree));
    }
    if (status.ok()) return MoveTreesToTrash(session, complete_trees);
    if (complete_trees.empty()) {
      return AddContext(
          fmt::format(
              "the live entries are restored, but the backup's trash does not fit; add nodes and "
              "run the restore again with --merge before any client uses the cluster, or give the "
              "rest up with 'ridgeway rm -r --permanent {}' and restart the clients",
              path_),
          status);
    }
    // In the trash, they can make room for the others.
    RIDGEWAY_RETURN_IF_ERROR(MoveTreesToTrash(session, complete_trees));
  }
  return Status();
}

Status TrashStaging::RestoreTrees(Session& session, TreeCreator create_trees) {
  constexpr double kBatchFraction = 1.0 / 8;  // Each batch reads the backup again.
  if (path_.empty()) return Status();
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_RETURN_IF_ERROR(SkipPurgedTrees(session));
  RIDGEWAY_RETURN_IF_ERROR(SpreadOverShards(session));
  std::ranges::stable_sort(trees_, {}, &StagedTree::removed_at_ns);
  for (auto next = trees_.begin(); next != trees_.end();) {
    const auto first = next;
    for (double fraction = 0; next != trees_.end() && fraction < kBatchFraction; ++next) {
      fraction += next->backup_fraction;
    }
    RIDGEWAY_RETURN_IF_ERROR(RestoreBatch(session, {first, next}, create_trees));
  }
  if (!incomplete_tree_ids_.empty()) {
    return Status(ErrorCode::kNotEmpty,
                  fmt::format("{} trees of the backup's trash lack files, and stay in {} until a "
                              "restore with --merge completes them",
                              incomplete_tree_ids_.size(), QuoteText(path_)));
  }
  const Status status = client->Rmdir(path_);
  return status.code() == ErrorCode::kNotFound ? Status() : status;
}

}  // namespace ridgeway
