#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cli/transfer/import_tracker.h"
#include "cli/transfer/record_source.h"
#include "ridgeway/async_client.h"

namespace ridgeway {

// Creates the directories that import records declare or imply. For one thread at a time.
class DirectoryCreator {
 public:
  // `source` and `tracker` must outlive the result.
  static Result<std::unique_ptr<DirectoryCreator>> Open(const ClientConfig& config,
                                                        const RecordSource& source,
                                                        ImportTracker& tracker);

  // Creates the directories of `records` and all missing ancestors, each depth concurrently.
  void CreateDirectories(const std::vector<EntryRecord>& records);

 private:
  struct Directory {
    std::string_view path;      // Points into `record`.
    const EntryRecord* record;  // The record of the directory itself, or of a descendant.
    std::optional<int64_t> mtime_ns;
  };
  using DirectoriesByDepth = std::map<size_t, std::vector<Directory>>;

  DirectoryCreator(const RecordSource& source, ImportTracker& tracker)
      : source_(source), tracker_(tracker) {}

  DirectoriesByDepth PlanDirectories(const std::vector<EntryRecord>& records);
  std::optional<int64_t> FindDeclaredTime(std::string_view path, const EntryRecord& descendant);
  void CreateConcurrently(const std::vector<Directory>& directories);
  void RecordResult(const Directory& directory, const Result<Entry>& entry);

  const RecordSource& source_;
  ImportTracker& tracker_;
  std::unique_ptr<ClientContext> context_;
  std::unique_ptr<AsyncClient> client_;
  absl::flat_hash_set<std::string> known_directories_;
  std::optional<DirectoryTimes> declared_times_;
};

}  // namespace ridgeway
