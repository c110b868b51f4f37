#include "cli/backup/trash_staging.h"

#include <algorithm>

#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "cli/concurrent_calls.h"
#include "cli/output.h"
#include "client/trash.h"

namespace ridgeway {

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
  if (path_.empty() || !HasPathPrefix(file_path, path_)) return;
  const std::string_view relative_path = GetRelativePath(file_path, path_);
  const std::lock_guard lock(mutex_);
  incomplete_tree_ids_.emplace(relative_path.substr(0, relative_path.find('/')));
}

Status TrashStaging::MoveTreesToTrash(Session& session) {
  if (path_.empty()) return Status();
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  std::erase_if(trees_,
                [&](const TrashedTree& tree) { return incomplete_tree_ids_.contains(tree.id); });
  RIDGEWAY_RETURN_IF_ERROR(RunConcurrentCalls(
      *client, trees_.size(), [&](AsyncClient& async_client, size_t index, StatusCallback done) {
        RecreateTrashedTree(async_client, JoinPath(path_, trees_[index].id), trees_[index],
                            std::move(done));
      }));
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
