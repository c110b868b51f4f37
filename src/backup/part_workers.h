#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "admin/progress_bar.h"
#include "backup/entry_counts.h"
#include "base/ids.h"
#include "protocol/backup_parts.pb.h"
#include "ridgeway/client_config.h"

namespace ridgeway {

// Creates the empty file `path`. Returns false if it exists.
Result<bool> TryClaimFile(const std::string& path);

// The threads of one host that write parts of a running backup. A claim file keeps two hosts from
// writing the same part, but each attempt has a file name of its own, so that would do no harm.
class PartWorkers {
 public:
  // All arguments must outlive it.
  PartWorkers(const ClientConfig& config, const std::string& directory, const pb::BackupPlan& plan,
              size_t thread_count);

  // Writes each part that no host has claimed.
  Status WriteUnclaimedParts();

  // Writes each part that is not published, since the host that has claimed it may have failed.
  Status WriteMissingParts();

  // Returns one file name for each shard whose part is published.
  Result<std::map<ShardId, std::string>> ListPublishedParts() const;

  // Of this host's parts.
  const BackupSummary& summary() const { return summary_; }
  Duration max_part_duration() const { return max_part_duration_; }

 private:
  using ShardPredicate = absl::FunctionRef<Result<bool>(ShardId)>;

  Status WriteParts(ShardPredicate should_write);
  Status WritePart(const pb::BeginScanReply::Shard& shard);
  std::string GetFileNamePrefix() const;

  const ClientConfig& config_;
  const std::string& directory_;
  const pb::BackupPlan& plan_;
  const size_t thread_count_;
  const absl::flat_hash_set<EntryId> boundary_ids_;
  ProgressBar progress_{"backup", 0};
  std::mutex mutex_;
  BackupSummary summary_;
  Duration max_part_duration_{};
};

// Adds the counts of a part to `counts`.
void AddPartCounts(const pb::BackupPartIndex& index, EntryCounts& counts);

}  // namespace ridgeway
