#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "bench/model/attributes.h"
#include "bench/model/index_range.h"
#include "bench/model/names.h"
#include "bench/model/random.h"

namespace ridgeway::bench {

// Consecutive directories with all their files, such as one dataset.
struct Region {
  IndexRange directories;
  IndexRange files;
};

// A name in a directory. Ordinals from the directory's file count to twice that count are names
// that never exist.
struct FilePosition {
  uint32_t directory = 0;
  uint32_t ordinal = 0;
};

// The benchmark's namespace, a pure function of the seed and the entry count. Only directories are
// stored (about 0.3 bytes for each entry); a file's name and attributes are computed.
//
// The root holds the datasets: kReleaseCount of 5% each, then three that make up the other half.
// A directory precedes its subdirectories, and has at least one file. Immutable.
class NamespaceModel {
 public:
  static constexpr uint64_t kMinEntryCount = 100;
  static constexpr uint64_t kMaxEntryCount = 10'000'000'000;
  static constexpr size_t kReleaseCount = 10;
  static constexpr uint8_t kDatasetDepth = 2;
  static constexpr uint32_t kMaxDirectoryDepth = 11;

  struct Directory {
    uint64_t first_file = 0;
    uint64_t path_offset = 0;
    uint32_t file_count = 0;
    uint32_t subdirectory_count = 0;
    uint16_t path_length = 0;
    uint8_t depth = 0;
    NameStyle style = NameStyle::kNumbered;
  };

  // `entry_count` counts the files and directories below the root.
  NamespaceModel(uint64_t seed, uint64_t entry_count);

  uint64_t seed() const { return seed_; }
  uint64_t file_count() const { return file_count_; }
  const std::vector<Directory>& directories() const { return directories_; }

  // Differs for each seed and entry count, so namespaces coexist in a cluster.
  const std::string& root_path() const { return root_path_; }

  Region GetWholeRegion() const { return {{0, directories_.size()}, {0, file_count_}}; }

  // Dataset `index` modulo kReleaseCount. Its first file is its manifest.
  Region GetReleaseRegion(size_t index) const { return datasets_[index % kReleaseCount]; }

  // The datasets that are not releases.
  Region GetActiveRegion() const;

  std::string_view GetDirectoryPath(uint64_t directory) const {
    const Directory& record = directories_[directory];
    return {paths_.data() + record.path_offset, record.path_length};
  }

  FilePosition LocateFile(uint64_t file) const;

  // Starts to load the records that LocateFile(file) searches.
  void PrefetchDirectories(uint64_t file) const;

  // Replaces the contents of `path`, and reuses its capacity.
  void FormatFilePath(FilePosition position, std::string& path) const;

  uint64_t GetAttributeKey(std::string_view path) const { return HashPath(seed_, path); }

 private:
  static constexpr int kFileBlockBits = 10;

  static constexpr uint32_t kNoParent = UINT32_MAX;  // Of a dataset's root.

  // `parents` has the index of each directory's parent.
  void AddDataset(uint64_t entry_count, Random& random, std::vector<uint32_t>& parents);
  void AddDirectory(uint32_t parent, uint8_t depth, uint32_t file_count);
  void StorePaths(const std::vector<uint32_t>& parents);
  void AppendPath(uint32_t directory, const std::vector<uint32_t>& parents, uint64_t offset);

  uint64_t seed_;
  std::string root_path_;
  uint64_t file_count_ = 0;
  std::array<uint64_t, kNameStyleCount> file_counts_by_style_{};
  std::vector<Directory> directories_;
  std::string paths_;  // Of the leaves. Any other path is a prefix of one of them.
  std::vector<Region> datasets_;
  std::vector<uint32_t> directories_by_file_block_;  // The directory of each block's first file.
};

}  // namespace ridgeway::bench
