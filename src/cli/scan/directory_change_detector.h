#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>
#include <string>

#include "client/scans/tree_scan.h"
#include "ridgeway/client.h"

namespace ridgeway {

// Finds the directories that are renamed or removed during a scan. One that moves to a part that
// the scan has passed leaves no trace in it, so an earlier pass records all directories, and the
// scan must meet each of them once, at the same path. Holds the path of each directory.
class DirectoryChangeDetector final : public ScanObserver {
 public:
  // The earlier pass. `root_id` is that of ScanRequest.
  Status RecordDirectories(Client& client, std::string_view root_path, EntryId root_id);

  void OnDirectoryFound(std::string_view path, EntryId id) override;
  void OnDirectoryMissing(std::string_view path) override { changed_paths_.emplace(path); }

  // Call it after the scan. Prints the topmost changed directories, and fails if there is one.
  Status ReportChanges();

 private:
  struct Directory {
    std::string path;
    bool is_scanned = false;
  };

  bool is_recording_ = false;
  absl::flat_hash_map<EntryId, Directory> directories_;
  std::set<std::string, std::less<>> changed_paths_;
};

// For the root of a scan whose loss the detector reports.
inline Status IgnoreMissingDirectory(const Status& status) {
  const bool is_missing =
      status.code() == ErrorCode::kNotFound || status.code() == ErrorCode::kNotDirectory;
  return is_missing ? Status() : status;
}

}  // namespace ridgeway
