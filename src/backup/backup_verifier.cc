#include "backup/backup_verifier.h"

#include <atomic>
#include <utility>
#include <vector>

#include "admin/environment.h"
#include "admin/progress_bar.h"
#include "base/check.h"
#include "base/errors.h"

namespace ridgeway {
namespace {

// The threads share the progress bar.
constexpr uint64_t kProgressIntervalCount = 4096;

// The first selection has all but the files of the others.
std::vector<BackupSelection> DivideSelection(const BackupSelection& whole, uint32_t count) {
  std::vector<BackupSelection> selections(count, whole);
  const ListPart& share = whole.file_share;
  for (uint32_t index = 0; index < count; ++index) {
    selections[index].file_share = {share.index + index * share.count, count * share.count};
    if (index > 0) selections[index].has_directories = selections[index].has_trash = false;
  }
  return selections;
}

// Returns early, without an error, once `has_failed` is set.
Result<EntryCounts> ReadAllRecords(RestoreSource& source, const RestoreScope& scope,
                                   RecordVisitor visit_record, ProgressBar& progress,
                                   const std::atomic<bool>& has_failed) {
  const std::string& staging_path = scope.trash_staging_path;
  EntryCounts counts;
  uint64_t reported_bytes = 0;
  for (uint64_t record_count = 1; !has_failed; ++record_count) {
    RIDGEWAY_ASSIGN_OR_RETURN(record, source.ReadRecord());
    if (!record) break;
    if (scope.requires_directory && record->type == EntryType::kFile &&
        record->path == scope.destination) {
      return Status(
          ErrorCode::kNotDirectory,
          fmt::format("{} is a file in the backup, but --path or --to ends in a slash; --to "
                      "is the file's new path, not a directory to restore it into",
                      QuoteText(scope.path)));
    }
    counts.AddEntry(record->type,
                    !staging_path.empty() && HasPathPrefix(record->path, staging_path));
    RIDGEWAY_RETURN_IF_ERROR(visit_record(*record));
    if (record_count % kProgressIntervalCount != 0) continue;
    progress.AddEntries(kProgressIntervalCount);
    const uint64_t previous_bytes = std::exchange(reported_bytes, source.consumed_bytes());
    progress.AddCompletedBytes(reported_bytes - previous_bytes);
  }
  return counts;
}

}  // namespace

Result<VerifiedScope> VerifyScope(const BackupReader& backup, const RestoreScope& scope,
                                  size_t thread_count, RecordVisitor visit_record) {
  const bool is_divisible = backup.parts() != nullptr && IsRootPath(scope.path) &&
                            scope.selection.has_files &&
                            scope.selection.file_share.count <= UINT32_MAX / thread_count;
  std::vector<std::unique_ptr<RestoreSource>> sources;
  uint64_t total_bytes = 0;
  for (const BackupSelection& selection :
       DivideSelection(scope.selection, is_divisible ? thread_count : 1)) {
    RIDGEWAY_ASSIGN_OR_RETURN(source, RestoreSource::Open(backup, scope, selection));
    total_bytes += source->size_bytes();
    sources.push_back(std::move(source));
  }
  ProgressBar progress("verify", total_bytes);
  std::atomic<bool> has_failed = false;
  std::vector<Result<EntryCounts>> results(sources.size(), EntryCounts());
  std::vector<std::function<void()>> stages;
  stages.reserve(sources.size());
  for (size_t index = 0; index < sources.size(); ++index) {
    stages.emplace_back([&, index] {
      results[index] = ReadAllRecords(*sources[index], scope, visit_record, progress, has_failed);
      if (!results[index].ok()) has_failed = true;
    });
  }
  GetEnvironment().RunPipeline(stages);
  for (const Result<EntryCounts>& result : results) RIDGEWAY_RETURN_IF_ERROR(result.status());
  VerifiedScope verified{std::move(sources.front()), *results.front()};
  for (size_t index = 1; index < sources.size(); ++index) {
    verified.counts.file_count += results[index]->file_count;
    verified.source->AddWeightOf(*sources[index]);
  }
  return verified;
}

}  // namespace ridgeway
