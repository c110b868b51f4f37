#include "cli/transfer/directory_creator.h"

#include <algorithm>

#include "base/errors.h"
#include "base/path.h"

namespace ridgeway {
namespace {

// The set only saves requests, so it may be cleared at any time.
constexpr size_t kMaxKnownDirectoryCount = 4'000'000;

}  // namespace

Result<std::unique_ptr<DirectoryCreator>> DirectoryCreator::Open(const ClientConfig& config,
                                                                 const RecordSource& source,
                                                                 ImportTracker& tracker) {
  RIDGEWAY_ASSIGN_OR_RETURN(context, ClientContext::Create());
  RIDGEWAY_ASSIGN_OR_RETURN(client, AsyncClient::Open(*context, config));
  std::unique_ptr<DirectoryCreator> creator(new DirectoryCreator(source, tracker));
  creator->context_ = std::move(context);
  creator->client_ = std::move(client);
  return creator;
}

void DirectoryCreator::CreateDirectories(const std::vector<EntryRecord>& records) {
  if (known_directories_.size() > kMaxKnownDirectoryCount) known_directories_.clear();
  for (const auto& [depth, directories] : PlanDirectories(records)) {
    if (!tracker_.should_abort()) CreateConcurrently(directories);
  }
}

DirectoryCreator::DirectoriesByDepth DirectoryCreator::PlanDirectories(
    const std::vector<EntryRecord>& records) {
  DirectoriesByDepth plan;
  // Declared directories come first, because a directory's mtime_ns cannot be set afterwards.
  for (const EntryRecord& record : records) {
    if (record.type != EntryType::kDirectory || record.if_version) continue;
    known_directories_.insert(record.path);
    plan[std::ranges::count(record.path, '/')].push_back({record.path, &record, record.mtime_ns});
  }
  for (const EntryRecord& record : records) {
    if (record.if_version) continue;
    for (std::string_view path = GetParentPath(record.path);
         !IsRootPath(path) &&
         known_directories_.emplace(absl::string_view(path.data(), path.size())).second;
         path = GetParentPath(path)) {
      plan[std::ranges::count(path, '/')].push_back(
          {path, &record, FindDeclaredTime(path, record)});
    }
  }
  return plan;
}

std::optional<int64_t> DirectoryCreator::FindDeclaredTime(std::string_view path,
                                                          const EntryRecord& descendant) {
  // The directory's record may come later. Only input that has times pays for the extra pass.
  if (!declared_times_) {
    if (!descendant.mtime_ns) return std::nullopt;
    declared_times_ = source_.ScanDirectoryTimes();
  }
  const auto match = declared_times_->find(absl::string_view(path.data(), path.size()));
  return match == declared_times_->end() ? std::nullopt : std::optional(match->second);
}

void DirectoryCreator::CreateConcurrently(const std::vector<Directory>& directories) {
  size_t pending_count = directories.size();
  for (const Directory& directory : directories) {
    client_->Mkdir(directory.path, {.exist_ok = true, .mtime_ns = directory.mtime_ns},
                   [this, &directory, &pending_count](const Result<Entry>& result) {
                     RecordResult(directory, result);
                     if (--pending_count == 0) context_->Stop();
                   });
  }
  context_->Run();
}

void DirectoryCreator::RecordResult(const Directory& directory, const Result<Entry>& entry) {
  const bool is_declared = directory.path.size() == directory.record->path.size();
  if (entry.ok()) {
    if (!is_declared) return;
    ++tracker_.directory_count;
    if (directory.mtime_ns && *directory.mtime_ns != entry->mtime_ns) {
      tracker_.AddUnappliedDirectoryTime(*directory.record);
    }
    return;
  }
  const Status& status = entry.status();
  // Each descendant reports these itself. An ancestor may also lie outside the client's grants.
  if (!is_declared &&
      (status.code() == ErrorCode::kPermissionDenied || status.code() == ErrorCode::kExists ||
       status.code() == ErrorCode::kNotDirectory || status.code() == ErrorCode::kNotFound)) {
    return;
  }
  tracker_.AddRecordFailure(*directory.record, status);
}

}  // namespace ridgeway
