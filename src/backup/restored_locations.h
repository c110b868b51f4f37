#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <deque>
#include <vector>

#include "admin/session.h"
#include "backup/restore_source.h"
#include "transfer/record_source.h"

namespace ridgeway {

class RestoredLocations;

// Visits the entries of a new cut that are at or below `destination` or have one of `locations`,
// and some others. Passes each path, and whether it is in one of `trashed_trees`.
Status WalkNamespace(
    Session& session, const RestoredLocations& locations, const std::string& destination,
    const TrashedTreeKeys& trashed_trees,
    absl::FunctionRef<Status(std::string_view path, const Entry&, bool is_in_tree)> visit);

// The files with locations that a restore may create, at 9 bytes each and 24 for each location.
class RestoredLocations {
 public:
  void AddFile(const EntryRecord& record);

  bool empty() const { return owners_.empty(); }

  // Call it after the last AddFile, and before the methods below.
  void Sort();

  // Returns a LocationFilter.
  std::string MakeFilter() const;

  // Calls ObserveEntry for the entries of the cluster. Returns true, instead of failing, if another
  // owner is in one of `restored_trees`, since the backup then has both files.
  Result<bool> ObserveNamespace(Session& session, const std::string& destination,
                                const TrashedTreeKeys& restored_trees);

  // Notes that `path` exists.
  void ObservePath(std::string_view path, const Entry& entry);

  // Calls ObservePath. Fails with exists if `entry` has a location that the restore gives only to
  // other paths. See IsInConflict.
  Status ObserveEntry(std::string_view path, const Entry& entry);

  // Returns true if the file at `path` has `location`.
  bool IsOwner(const Location& location, std::string_view path) const;

  // Returns true if one of the files has `location`, but the file at `path` does not, and neither
  // that file nor the cluster's `entry` at `path` is shared.
  bool IsInConflict(const Location& location, std::string_view path, const Entry& entry) const;

  // Returns true if a file whose path was not observed has `location`.
  bool IsRestored(const Location& location) const;

  // Notes that the file exists now. Thread-safe.
  void MarkCreated(const EntryRecord& record);

  // Returns true if a file that MarkCreated has noted has `location`.
  bool IsCreated(const Location& location) const;

  // Makes IsMissing fail for a file whose location the cluster has at another path.
  void MarkDuplicate(const EntryRecord& record);

  // Returns false if the file was observed as `record` describes it, and fails with exists if
  // anything else was at its path. Creating it after a concurrent delete or rename would give it
  // locations that are queued as garbage, or that have another owner.
  Result<bool> IsMissing(const EntryRecord& record) const;

 private:
  struct Owner {
    uint64_t object = 0;
    uint32_t server = 0;
    bool is_shared = false;
    uint64_t path_hash = 0;

    auto operator<=>(const Owner&) const = default;  // NOLINT(modernize-use-nullptr)
  };

  // Returns true if `matches` accepts a file that has `location`.
  bool HasOwner(const Location& location, absl::FunctionRef<bool(const Owner&)> matches) const;

  // Returns the size of `path_hashes_` if that lacks `path_hash`.
  size_t FindFileIndex(uint64_t path_hash) const;

  // A vector would need three times the memory while it grows.
  std::deque<Owner> owners_;
  std::deque<uint64_t> path_hashes_;
  std::vector<std::atomic<bool>> is_created_;  // By index in `path_hashes_`.
  absl::flat_hash_map<uint64_t, uint64_t> observed_attribute_hashes_;  // By path hash.
  absl::flat_hash_set<uint64_t> duplicate_path_hashes_;
};

// The records of another source for which RestoredLocations::IsMissing holds.
class MissingEntrySource final : public RecordSource {
 public:
  MissingEntrySource(RecordSource& source, const RestoredLocations& locations)
      : source_(source), locations_(locations) {}

  Result<std::optional<EntryRecord>> ReadRecord() override;
  uint64_t record_line_number() const override { return source_.record_line_number(); }
  std::optional<uint64_t> failed_line_count() const override { return source_.failed_line_count(); }
  uint64_t consumed_bytes() const override { return source_.consumed_bytes(); }
  uint64_t size_bytes() const override { return source_.size_bytes(); }
  DirectoryTimes ScanDirectoryTimes() const override { return source_.ScanDirectoryTimes(); }

 private:
  RecordSource& source_;
  const RestoredLocations& locations_;
};

}  // namespace ridgeway
