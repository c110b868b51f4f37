#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "transfer/record_source.h"

namespace ridgeway {

// No write changes the kind of an entry.
enum class EntryKind : uint8_t { kFile, kDirectory, kSymlink };

EntryKind GetEntryKind(const Entry& entry);
EntryKind GetEntryKind(const EntryRecord& record);

// Returns the first index of `location` in a list that InputIndex has sorted, and its count there.
std::pair<size_t, size_t> FindLocationRange(const std::deque<Location>& locations,
                                            const Location& location);

// What the whole input of an import has, from a pass before its first write. It takes 16 bytes for
// each location, twice that in a line with a version, and 40 to 60 for each indexed path.
class InputIndex {
 public:
  // Reads `source` to its end, and skips its bad lines. Indexes the paths at and below `root_path`,
  // if there is one.
  static InputIndex Build(RecordSource& source, std::optional<std::string_view> root_path);

  // The first bad line, or the first path that the input gives two kinds.
  const Status& status() const { return status_; }

  bool has_paths() const { return !kinds_.empty(); }
  bool has_locations() const { return !locations_.empty(); }
  bool has_shared_files() const { return has_shared_files_; }
  uint64_t record_count() const { return record_count_; }

  // Sorted, with repetitions.
  const std::deque<Location>& locations() const { return locations_; }

  // Sorted likewise. The first location of each record with an indexed path.
  const std::deque<Location>& first_locations() const { return first_locations_; }

  // The deepest directory above all live files with locations.
  std::string_view common_directory() const;

  // True if a record with locations has the path `path`, which is in the trash.
  bool UpdatesTrashedFile(std::string_view path) const {
    return trash_paths_.contains(ComputeDigest(path));
  }

  // Equal in each process for the same locations.
  uint64_t HashLocations() const;

  bool HasLocation(const Location& location) const;
  bool HasLocationWithoutVersion(const Location& location) const;

  // Returns the first index of `location` in locations().
  std::optional<size_t> FindLocationIndex(const Location& location) const;

  // Returns a LocationFilter with all locations.
  std::string MakeLocationFilter() const;

  // Returns those of `locations` that a record has.
  std::vector<Location> FindLocations(std::span<const Location> locations) const;

  // A directory counts if a record is below it.
  std::optional<EntryKind> FindKind(std::string_view path) const;

 private:
  using PathDigest = std::array<uint8_t, 16>;

  static PathDigest ComputeDigest(std::string_view path);
  void AddLocations(const EntryRecord& record);
  void AddPath(const EntryRecord& record, std::string_view root_path);

  Status status_;
  uint64_t record_count_ = 0;
  bool has_shared_files_ = false;
  absl::flat_hash_set<PathDigest> trash_paths_;
  std::deque<Location> locations_;  // Sorted. A vector would need more memory while it grows.
  std::deque<Location> versioned_locations_;  // Sorted. Of the records with a version.
  std::deque<Location> first_locations_;
  std::optional<std::string> common_directory_;
  absl::flat_hash_map<PathDigest, EntryKind> kinds_;
};

}  // namespace ridgeway
