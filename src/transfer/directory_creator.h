#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "ridgeway/async_client.h"
#include "transfer/import_tracker.h"
#include "transfer/importer.h"
#include "transfer/record_source.h"

namespace ridgeway {

// Creates the directories that import records declare or imply. For one thread at a time.
class DirectoryCreator {
 public:
  // `source`, `options` and `tracker` must outlive the result.
  static Result<std::unique_ptr<DirectoryCreator>> Open(const ClientConfig& config,
                                                        const RecordSource& source,
                                                        const ImportOptions& options,
                                                        ImportTracker& tracker);

  // Creates the directories of `records` and all missing ancestors, each depth concurrently.
  void CreateDirectories(const std::vector<EntryRecord>& records);

  const std::vector<std::string>& sealed_paths() const { return sealed_paths_; }

 private:
  struct Directory {
    std::string_view path;      // Points into `record`.
    const EntryRecord* record;  // The record of the directory itself, or of a descendant.
    std::optional<int64_t> mtime_ns;

    bool is_declared() const { return path.size() == record->path.size(); }
  };
  using DirectoriesByDepth = std::map<size_t, std::vector<Directory>>;

  DirectoryCreator(const RecordSource& source, const ImportOptions& options, ImportTracker& tracker)
      : source_(source), options_(options), tracker_(tracker) {}

  DirectoriesByDepth PlanDirectories(const std::vector<EntryRecord>& records);
  std::optional<int64_t> FindDeclaredTime(std::string_view path, const EntryRecord& descendant);
  void CreateConcurrently(const std::vector<Directory>& directories);
  void RecordResult(const Directory& directory, const Result<Entry>& entry);
  void UpdateDirectory(const EntryRecord& record, const Entry& entry);
  void FinishCall();

  const RecordSource& source_;
  const ImportOptions& options_;
  ImportTracker& tracker_;
  std::unique_ptr<ClientContext> context_;
  std::unique_ptr<AsyncClient> client_;
  absl::flat_hash_set<std::string> known_directories_;
  std::optional<DirectoryTimes> declared_times_;
  size_t pending_call_count_ = 0;
  std::vector<std::string> sealed_paths_;
};

}  // namespace ridgeway
