#pragma once

#include <absl/functional/function_ref.h>

#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "admin/session.h"
#include "backup/restore_source.h"

namespace ridgeway {

// The directory in which a restore builds the trees of the backup's trash, each under its id.
class TrashStaging {
 public:
  // Creates the entries of the trees with `ids`.
  using TreeCreator = absl::FunctionRef<Status(std::set<std::string> ids)>;

  // With an empty `path`, the restore omits the trash, and `trees` is empty.
  // `completed_trees` are those of the backup that an earlier attempt has left in the trash.
  TrashStaging(std::string path, std::vector<StagedTree> trees,
               const TrashedTreeKeys& completed_trees);

  // Builds the trees and moves them to the trash, in batches and oldest first. The cluster cannot
  // purge a tree before that, and the backup's trash may have taken all free memory.
  Status RestoreTrees(Session& session, TreeCreator create_trees);

  // Notes that the restore could not create `file_path`. Its tree then stays in the directory,
  // since no later attempt could add the file in the trash. Thread-safe.
  void AddMissingFile(std::string_view file_path);

 private:
  // A trashed tree stays on its shard, and one shard may lack the memory for all of them.
  Status SpreadOverShards(Session& session) const;

  Status RestoreBatch(Session& session, std::vector<StagedTree> trees, TreeCreator create_trees);
  Status MoveTreesToTrash(Session& session, const std::vector<StagedTree>& trees) const;
  Result<uint64_t> CountEntries(Client& client, const StagedTree& tree) const;

  // A tree moves to the trash only when all older ones have been begun. So an older one that is now
  // absent was probably purged. If memory is short, creating it again could purge a newer one.
  Status SkipPurgedTrees(Session& session);

  const std::string path_;
  std::vector<StagedTree> trees_;
  int64_t last_completed_removal_ns_ = 0;
  std::mutex mutex_;
  std::set<std::string> incomplete_tree_ids_;
};

}  // namespace ridgeway
