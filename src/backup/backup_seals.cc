#include "backup/backup_seals.h"

#include <algorithm>
#include <map>
#include <set>

#include "admin/concurrent_calls.h"
#include "admin/output.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/ids.h"
#include "base/path.h"
#include "transfer/directory_spreader.h"

namespace ridgeway {
namespace {

constexpr Duration kMigrationTimeout = 10min;

// Each seal takes a partition, and a shard makes new ones for seals only up to a limit. A migrated
// directory has its own.
Status MigrateAndSeal(Session& session, Client& client, const std::vector<std::string>& paths) {
  RIDGEWAY_ASSIGN_OR_RETURN(cluster, session.GetClusterStatus());
  std::map<ShardId, uint64_t> partition_counts;
  for (const pb::GroupStatus& shard : cluster.shards())
    partition_counts[shard.id()] = shard.summary().partition_count();
  for (const std::string& path : paths) {
    auto& [shard, partition_count] = *std::ranges::min_element(
        partition_counts, {}, [](const auto& item) { return item.second; });
    pb::ControlRequest request;
    request.mutable_migrate()->set_path(path);
    request.mutable_migrate()->set_destination(shard);
    Status status = session.SendRequest(request, kMigrationTimeout).status();
    if (status.ok()) status = client.SealTree(path).status();
    RIDGEWAY_RETURN_IF_ERROR(AddContext("cannot seal " + QuoteText(path), status));
    ++partition_count;
  }
  return Status();
}

}  // namespace

Status OmitExtendedTrees(Session& session, RecordSource& source, std::vector<std::string>& paths) {
  std::map<std::string, uint64_t, std::less<>> entry_counts;
  for (const std::string& path : paths) entry_counts[path] = 0;
  while (true) {
    RIDGEWAY_ASSIGN_OR_RETURN(record, source.ReadRecord());
    if (!record) break;
    for (std::string_view path = record->path; !IsRootPath(path);) {
      path = GetParentPath(path);
      if (const auto found = entry_counts.find(path); found != entry_counts.end()) ++found->second;
    }
  }
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.OpenLongPathClient());
  std::set<std::string> extended_paths;
  const auto count_entries = [&](AsyncClient& async_client, size_t index, StatusCallback done) {
    async_client.GetDiskUsage(paths[index], [&, index, done = std::move(done)](const auto& usage) {
      if (usage.ok() && usage->file_count + usage->directory_count > entry_counts[paths[index]])
        extended_paths.insert(paths[index]);
      // No other client can have added an entry below a path that is too long.
      done(usage.code() == ErrorCode::kNameTooLong ? Status() : usage.status());
    });
  };
  RIDGEWAY_RETURN_IF_ERROR(RunConcurrentCalls(*client, paths.size(), count_entries));
  for (const std::string& path : extended_paths) {
    if (const Result<Entry> entry = client->Lookup(path); entry.ok() && entry->GetSealId())
      continue;
    PrintMessage(
        fmt::format("warning: {} is not sealed, because it has entries that the backup lacks",
                    QuoteText(path)));
  }
  std::erase_if(paths, [&](const std::string& path) { return extended_paths.contains(path); });
  return Status();
}

Status RestoreSeals(Session& session, const std::vector<std::string>& paths, bool is_complete) {
  if (paths.empty()) return Status();
  if (!is_complete) {
    PrintMessage(
        fmt::format("warning: entries may be missing, so {} trees are not sealed, such as {}",
                    paths.size(), QuoteText(paths.front())));
    return Status();
  }
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.OpenLongPathClient());
  DirectorySpreader(*client).SpreadParentDirectories(paths);
  std::vector<std::string> refused_paths;
  const auto seal = [&](AsyncClient& async_client, size_t index, StatusCallback done) {
    async_client.SealTree(paths[index], [&, index, done = std::move(done)](const auto& seal_id) {
      if (seal_id.code() != ErrorCode::kNoSpace) return done(seal_id.status());
      refused_paths.push_back(paths[index]);
      done(Status());
    });
  };
  RIDGEWAY_RETURN_IF_ERROR(RunConcurrentCalls(*client, paths.size(), seal));
  return refused_paths.empty() ? Status() : MigrateAndSeal(session, *client, refused_paths);
}

}  // namespace ridgeway
