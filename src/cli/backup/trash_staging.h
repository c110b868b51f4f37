#pragma once

#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "cli/session.h"

namespace ridgeway {

// The directory in which a restore builds the trees of the backup's trash, each under its id.
class TrashStaging {
 public:
  // With an empty `path`, the restore omits the trash, and `trees` is empty.
  TrashStaging(std::string path, std::vector<TrashedTree> trees)
      : path_(std::move(path)), trees_(std::move(trees)) {}

  // A trashed tree stays on its shard, and one shard may lack the memory for all of them.
  Status SpreadOverShards(Session& session) const;

  // Notes that the restore could not create `file_path`. Thread-safe.
  void AddMissingFile(std::string_view file_path);

  // Leaves out each tree that lacks a file, since no later attempt could add that in the trash.
  Status MoveTreesToTrash(Session& session);

 private:
  const std::string path_;
  std::vector<TrashedTree> trees_;
  std::mutex mutex_;
  std::set<std::string> incomplete_tree_ids_;
};

}  // namespace ridgeway
