#include "backup/backup_directory.h"

#include <sys/stat.h>

#include <filesystem>
#include <fstream>

#include "admin/cut/keep_alive.h"
#include "admin/environment.h"
#include "admin/errors.h"
#include "admin/wait.h"
#include "backup/part_file.h"
#include "backup/part_workers.h"
#include "base/check.h"
#include "base/trash_path.h"

namespace ridgeway {
namespace {

constexpr std::string_view kPlanFileName = "plan";
constexpr std::string_view kLockFileName = "claim-manifest";
constexpr Duration kMinForeignPartTimeout = 2s;

std::string GetFilePath(const std::string& directory, std::string_view file_name) {
  return fmt::format("{}/{}", directory, file_name);
}

Status MakeDamageError(EntryId directory_id, std::string_view problem) {
  return Status(ErrorCode::kCorruption,
                fmt::format("directory {} {}; run 'ridgeway admin check'", directory_id, problem));
}

Result<pb::BackupPlan> MakePlan(ClusterCut& cut) {
  pb::BackupPlan plan;
  plan.set_backup_id(GetEnvironment().GenerateRandom());
  plan.set_hash_seed(cut.hash_seed());
  *plan.mutable_cut() = cut.pinned().shards;
  std::map<EntryId, uint64_t> hash_counts = {{kRootId, 0}};
  for (const ClusterCut::Shard& shard : cut.shards()) {
    for (const pb::Route& route : shard.partitions)
      hash_counts[route.directory_id()] += uint64_t{route.last_hash()} - route.first_hash() + 1;
  }
  for (const auto& [id, hash_count] : hash_counts) {
    if (hash_count != uint64_t{kMaxNameHash} + 1)
      return MakeDamageError(id, "has a gap or an overlap in its fragments");
    plan.add_boundary_ids(id);
  }
  return plan;
}

}  // namespace

Result<std::unique_ptr<BackupDirectory>> BackupDirectory::Create(std::string path) {
  if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST)
    return MakeFileError("create", path, errno);
  std::error_code error;
  const bool is_empty =
      std::filesystem::is_directory(path, error) && std::filesystem::is_empty(path, error);
  if (error) return MakeFileError("open", path, error.value());
  RIDGEWAY_ASSIGN_OR_RETURN(is_claimed,
                            is_empty ? TryClaimFile(GetFilePath(path, kLockFileName)) : false);
  if (!is_claimed) {
    return Status(ErrorCode::kExists,
                  fmt::format("{} exists and is not an empty directory; a backup in parts "
                              "replaces nothing",
                              QuoteText(path)));
  }
  std::unique_ptr<BackupDirectory> directory(new BackupDirectory(std::move(path)));
  RIDGEWAY_RETURN_IF_ERROR(SyncParentDirectory(std::filesystem::canonical(directory->path_)));
  RIDGEWAY_ASSIGN_OR_RETURN(manifest,
                            BackupWriter::Create(GetFilePath(directory->path_, kManifestFileName)));
  directory->manifest_ = std::move(manifest);
  return directory;
}

BackupDirectory::~BackupDirectory() {
  std::error_code error;
  std::vector<std::filesystem::path> paths;
  for (std::filesystem::directory_iterator item(path_, error), end; !error && item != end;
       item.increment(error)) {
    const std::string name = item->path().filename();
    if (!published_names_.contains(name) &&
        (name == kPlanFileName || name.starts_with("part-") || name.starts_with("claim-"))) {
      paths.push_back(item->path());
    }
  }
  for (const std::filesystem::path& path : paths) std::filesystem::remove(path, error);
}

Result<BackupSummary> BackupDirectory::WriteParts(const ClientConfig& config, ClusterCut& cut,
                                                  size_t thread_count) {
  RIDGEWAY_ASSIGN_OR_RETURN(new_plan, MakePlan(cut));
  const pb::BackupPlan& plan = new_plan;
  RIDGEWAY_RETURN_IF_ERROR(
      WriteFileAtomically(GetFilePath(path_, kPlanFileName), plan.SerializeAsString(), 0600));
  PartWorkers workers(config, path_, plan, thread_count);
  const auto has_all_parts = [&] {
    const auto parts = workers.ListPublishedParts();
    return !parts.ok() || parts->size() == cut.shards().size();
  };
  RIDGEWAY_RETURN_IF_ERROR(RunWithKeepAlive(cut, [&](std::mutex& /*cut_mutex*/) {
    RIDGEWAY_RETURN_IF_ERROR(workers.WriteUnclaimedParts());
    const Duration timeout = std::max(kMinForeignPartTimeout, workers.max_part_duration());
    return WaitUntil(has_all_parts, timeout) ? Status() : workers.WriteMissingParts();
  }));
  RIDGEWAY_ASSIGN_OR_RETURN(file_names, workers.ListPublishedParts());
  std::set<EntryId> unreached_ids(plan.boundary_ids().begin(), plan.boundary_ids().end());
  unreached_ids.erase(kRootId);
  for (const ClusterCut::Shard& shard : cut.shards()) unreached_ids.erase(GetTrashRootId(shard.id));
  return PublishManifest(plan, file_names, std::move(unreached_ids));
}

Result<BackupSummary> BackupDirectory::PublishManifest(
    const pb::BackupPlan& plan, const std::map<ShardId, std::string>& file_names,
    std::set<EntryId> unreached_ids) {
  pb::BackupPartList list;
  list.set_backup_id(plan.backup_id());
  list.set_hash_seed(plan.hash_seed());
  BackupSummary summary;
  for (const pb::BeginScanReply::Shard& shard : plan.cut().shards()) {
    const auto file_name = file_names.find(shard.location().group());
    if (file_name == file_names.end()) {
      return Status(ErrorCode::kIoError, fmt::format("the part of shard {} has left {}",
                                                     shard.location().group(), QuoteText(path_)));
    }
    RIDGEWAY_ASSIGN_OR_RETURN(part, DescribePartFile(path_, file_name->second));
    RIDGEWAY_ASSIGN_OR_RETURN(index, ReadPartIndex(path_, part));
    for (const EntryId id : index.reached_boundary_ids()) unreached_ids.erase(id);
    AddPartCounts(index, summary.counts);
    summary.size_bytes += part.size_bytes();
    *list.add_parts() = std::move(part);
  }
  if (!unreached_ids.empty())
    return MakeDamageError(*unreached_ids.begin(), "has a partition, but no entry");
  RIDGEWAY_RETURN_IF_ERROR(manifest_->AddParts(list));
  // Publish can fail after the manifest has its name.
  for (const auto& part : list.parts()) published_names_.insert(part.file_name());
  RIDGEWAY_RETURN_IF_ERROR(manifest_->Publish());
  return summary;
}

Result<BackupSummary> JoinBackup(const ClientConfig& config, const std::string& path,
                                 size_t thread_count, Duration timeout) {
  pb::BackupPlan plan;
  const auto is_complete = [&] {
    std::error_code error;
    return std::filesystem::exists(GetFilePath(path, kManifestFileName), error);
  };
  const auto has_begun = [&] {
    std::ifstream file(GetFilePath(path, kPlanFileName), std::ios::binary);
    return (file.is_open() && plan.ParseFromIstream(&file)) || is_complete();
  };
  if (!WaitUntil(has_begun, timeout)) {
    return Status(ErrorCode::kNotFound,
                  fmt::format("no backup runs in {}; start one with 'ridgeway backup --parts'",
                              QuoteText(path)));
  }
  if (is_complete()) return BackupSummary();
  PartWorkers workers(config, path, plan, thread_count);
  // The other host may have written this one's last part itself, and released the cut.
  if (Status status = workers.WriteUnclaimedParts(); !status.ok() && !is_complete()) return status;
  return workers.summary();
}

}  // namespace ridgeway
