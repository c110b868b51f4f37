#include "cli/scan/directory_change_detector.h"

#include "base/path.h"
#include "cli/output.h"
#include "client/blocking_driver.h"

namespace ridgeway {

Status DirectoryChangeDetector::RecordDirectories(Client& client, std::string_view root_path,
                                                  EntryId root_id) {
  is_recording_ = true;
  const auto usage =
      client.driver().Await<Result<DiskUsage>>([&](AsyncClient& async_client, const auto& done) {
        CountDiskUsage(async_client.core(), root_path,
                       {.filter = WalkFilter::kDirectories, .root_id = root_id, .observer = this},
                       done);
      });
  is_recording_ = false;
  return usage.status();
}

void DirectoryChangeDetector::OnDirectoryFound(std::string_view path, EntryId id) {
  Directory& directory = directories_[id];
  if (directory.path.empty()) directory.path = path;
  if (directory.is_scanned || directory.path != path) changed_paths_.insert(directory.path);
  directory.is_scanned = !is_recording_;
}

Status DirectoryChangeDetector::ReportChanges() {
  for (auto& [id, directory] : directories_) {
    if (!directory.is_scanned) changed_paths_.insert(std::move(directory.path));
  }
  directories_.clear();
  size_t count = 0;
  for (const std::string& path : changed_paths_) {
    if (changed_paths_.contains(GetParentPath(path))) continue;
    PrintMessage(
        fmt::format("directory {} was renamed or removed during the scan", QuoteText(path)));
    ++count;
  }
  if (changed_paths_.empty()) return Status();
  return Status(
      ErrorCode::kNotFound,
      fmt::format("the result may omit or repeat the entries below {} directories that were "
                  "renamed or removed; run the command again",
                  count));
}

}  // namespace ridgeway
