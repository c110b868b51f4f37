#pragma once

#include <memory>
#include <string>

#include "admin/cut/cluster_cut.h"
#include "backup/backup_writer.h"
#include "backup/entry_counts.h"

namespace ridgeway {

// A backup in parts while it is written. It is a backup only once it has its manifest.
class BackupDirectory {
 public:
  // `path` must be absent or an empty directory.
  static Result<std::unique_ptr<BackupDirectory>> Create(std::string path);

  // Removes all files that the manifest does not name.
  ~BackupDirectory();

  // It needs the metadata and the quotas before WriteParts.
  BackupWriter& manifest() { return *manifest_; }

  // Writes the parts of `cut` that no other host writes, and then publishes the manifest.
  Result<BackupSummary> WriteParts(const ClientConfig& config, ClusterCut& cut,
                                   size_t thread_count);

 private:
  explicit BackupDirectory(std::string path) : path_(std::move(path)) {}

  Result<BackupSummary> PublishManifest(const pb::BackupPlan& plan,
                                        const std::map<ShardId, std::string>& file_names,
                                        std::set<EntryId> unreached_ids);

  const std::string path_;
  std::unique_ptr<BackupWriter> manifest_;
  std::set<std::string> published_names_;
};

// Writes parts of the backup that another host runs in `path`, and returns their summary. Waits up
// to `timeout` for that backup to begin.
Result<BackupSummary> JoinBackup(const ClientConfig& config, const std::string& path,
                                 size_t thread_count, Duration timeout);

}  // namespace ridgeway
