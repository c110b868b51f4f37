#include "backup/part_workers.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>

#include <filesystem>

#include "admin/cut/cut_walker.h"
#include "admin/environment.h"
#include "admin/errors.h"
#include "backup/part_file.h"
#include "backup/record_encoder.h"
#include "base/check.h"

namespace ridgeway {
namespace {

Status AppendPages(CutWalker& walker, PartFileWriter& file, ProgressBar& progress,
                   pb::BackupPartIndex& index) {
  RecordEncoder directories;
  RecordEncoder files;
  EntryCounts counts;
  uint64_t page_entry_count = 0;
  const auto add_entry = [&](std::string_view directory, std::string_view name,
                             const Entry& entry) {
    (entry.is_directory() ? directories : files).AddEntry(directory, name, entry);
    counts.AddChild(directory, name, entry.type);
    ++page_entry_count;
    return Status();
  };
  while (true) {
    RIDGEWAY_ASSIGN_OR_RETURN(page, walker.ReadPage());
    if (!page) break;
    RIDGEWAY_RETURN_IF_ERROR(walker.VisitPage(*page, {add_entry}));
    if (page_entry_count == 0) continue;
    progress.AddEntries(std::exchange(page_entry_count, 0));
    pb::BackupPartIndex::Page& item = *index.add_pages();
    item.set_directory(std::move(page->directory));
    item.set_first_hash(page->hashes.first);
    item.set_last_hash(page->hashes.last);
    for (RecordEncoder* encoder : {&directories, &files}) {
      if (encoder->block().empty()) continue;
      RIDGEWAY_ASSIGN_OR_RETURN(frame, file.AppendFrame(encoder->block()));
      *(encoder == &files ? item.mutable_files() : item.mutable_directories()) = std::move(frame);
      encoder->StartBlock(/*is_independent=*/true);
    }
  }
  const std::vector<EntryId>& reached_ids = walker.reached_boundary_ids();
  index.mutable_reached_boundary_ids()->Add(reached_ids.begin(), reached_ids.end());
  index.set_file_count(counts.file_count);
  index.set_directory_count(counts.directory_count);
  index.set_trash_file_count(counts.trash_file_count);
  index.set_long_path_count(counts.long_path_count);
  return Status();
}

}  // namespace

void AddPartCounts(const pb::BackupPartIndex& index, EntryCounts& counts) {
  counts.file_count += index.file_count();
  counts.directory_count += index.directory_count();
  counts.trash_file_count += index.trash_file_count();
  counts.long_path_count += index.long_path_count();
}

Result<bool> TryClaimFile(const std::string& path) {
  const Descriptor file(open(path.c_str(), O_CREAT | O_EXCL | O_WRONLY | O_CLOEXEC, 0600));
  if (file.IsOpen() || errno == EEXIST) return file.IsOpen();
  return MakeFileError("create", path, errno);
}

PartWorkers::PartWorkers(const ClientConfig& config, const std::string& directory,
                         const pb::BackupPlan& plan, size_t thread_count)
    : config_(config),
      directory_(directory),
      plan_(plan),
      thread_count_(thread_count),
      boundary_ids_(plan.boundary_ids().begin(), plan.boundary_ids().end()) {}

std::string PartWorkers::GetFileNamePrefix() const {
  return fmt::format("part-{:08x}-", plan_.backup_id());
}

Status PartWorkers::WriteUnclaimedParts() {
  return WriteParts([&](ShardId shard) {
    return TryClaimFile(fmt::format("{}/claim-{:08x}-{}", directory_, plan_.backup_id(), shard));
  });
}

Status PartWorkers::WriteMissingParts() {
  return WriteParts([&](ShardId shard) -> Result<bool> {
    RIDGEWAY_ASSIGN_OR_RETURN(parts, ListPublishedParts());
    return !parts.contains(shard);
  });
}

Result<std::map<ShardId, std::string>> PartWorkers::ListPublishedParts() const {
  const std::string prefix = GetFileNamePrefix();
  std::map<ShardId, std::string> parts;
  std::error_code error;
  for (std::filesystem::directory_iterator item(directory_, error), end; !error && item != end;
       item.increment(error)) {
    const std::string name = item->path().filename();
    ShardId shard = 0;
    // A temporary file has a dot.
    if (name.starts_with(prefix) && name.find('.') == std::string::npos &&
        absl::SimpleAtoi(name.substr(prefix.size(), name.rfind('-') - prefix.size()), &shard)) {
      parts.emplace(shard, name);
    }
  }
  if (error) return MakeFileError("list", directory_, error.value());
  return parts;
}

Status PartWorkers::WriteParts(ShardPredicate should_write) {
  int next_index = 0;
  Status first_error;
  const auto write_parts = [&]() -> Status {
    while (true) {
      std::unique_lock lock(mutex_);
      if (!first_error.ok() || next_index == plan_.cut().shards_size()) return Status();
      const pb::BeginScanReply::Shard& shard = plan_.cut().shards(next_index++);
      lock.unlock();
      RIDGEWAY_ASSIGN_OR_RETURN(is_selected, should_write(shard.location().group()));
      if (is_selected) RIDGEWAY_RETURN_IF_ERROR(WritePart(shard));
    }
  };
  const auto run_worker = [&] {
    Status status = write_parts();
    const std::lock_guard lock(mutex_);
    if (first_error.ok()) first_error = std::move(status);
  };
  GetEnvironment().RunPipeline(std::vector<std::function<void()>>(thread_count_, run_worker));
  return first_error;
}

Status PartWorkers::WritePart(const pb::BeginScanReply::Shard& shard) {
  const TimePoint start_time = GetEnvironment().Now();
  PinnedCut pinned;
  *pinned.shards.add_shards() = shard;
  RIDGEWAY_ASSIGN_OR_RETURN(
      cut, ClusterCut::Open(config_, std::move(pinned), ClusterCut::AwaitedReplicas::kMajority,
                            ClusterCut::Role::kPartReader));
  RIDGEWAY_RETURN_IF_ERROR(cut->CheckShardsAreReadable());
  if (cut->hash_seed() != plan_.hash_seed())
    return MakeArgumentError("the backup in {} is of another cluster", QuoteText(directory_));
  CutWalker walker(*cut, /*filter=*/{});
  for (const pb::Route& route : cut->shards().front().partitions)
    walker.StartPartition(route, boundary_ids_);
  RIDGEWAY_ASSIGN_OR_RETURN(
      file, PartFileWriter::Create(fmt::format(
                "{}/{}{}-{:08x}", directory_, GetFileNamePrefix(), shard.location().group(),
                static_cast<uint32_t>(GetEnvironment().GenerateRandom()))));
  pb::BackupPartIndex index;
  RIDGEWAY_RETURN_IF_ERROR(AppendPages(walker, file, progress_, index));
  RIDGEWAY_RETURN_IF_ERROR(file.Publish(index));
  const std::lock_guard lock(mutex_);
  AddPartCounts(index, summary_.counts);
  summary_.size_bytes += file.size_bytes();
  max_part_duration_ = std::max(max_part_duration_, GetEnvironment().Now() - start_time);
  return Status();
}

}  // namespace ridgeway
