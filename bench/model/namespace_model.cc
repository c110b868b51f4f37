#include "bench/model/namespace_model.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/check.h"
#include "base/prefetch.h"

namespace ridgeway::bench {
namespace {

constexpr uint64_t kUnsetPathOffset = UINT64_MAX;
constexpr uint64_t kReleasePercent = 5;
constexpr std::array<uint64_t, 3> kActivePercents = {10, 10, 30};

// Twice this must fit the seven digits of a numbered name.
constexpr uint64_t kMaxDirectoryFileCount = 4'000'000;
constexpr double kParetoExponent = 0.7;

// P(count >= x) = x ^ -kParetoExponent. One directory takes at most half of its dataset.
uint32_t GenerateFileCount(uint64_t dataset_entry_count, uint64_t available_count, Random& random) {
  const uint64_t limit =
      std::min({kMaxDirectoryFileCount, dataset_entry_count / 2, available_count});
  const double count = std::pow(random.GenerateFraction(), -1 / kParetoExponent);
  const auto file_count = static_cast<uint32_t>(std::min(count, static_cast<double>(limit)));
  // One remaining entry would be a directory without a file.
  return available_count - file_count == 1 ? file_count + 1 : file_count;
}

// Levels below the dataset's root, with linearly falling probability.
size_t GenerateParentLevel(Random& random) {
  constexpr size_t kLevelCount = NamespaceModel::kMaxDirectoryDepth - NamespaceModel::kDatasetDepth;
  const size_t first_draw = random.GenerateBelow(kLevelCount);
  return std::min(first_draw, random.GenerateBelow(kLevelCount));
}

}  // namespace

NamespaceModel::NamespaceModel(uint64_t seed, uint64_t entry_count)
    : seed_(seed), root_path_(fmt::format("/bench-{}-{}", seed, entry_count)) {
  RIDGEWAY_CHECK(entry_count >= kMinEntryCount && entry_count <= kMaxEntryCount);
  Random random(seed);
  std::vector<uint32_t> parents;
  uint64_t total_percent = 0;
  for (size_t index = 0; index < kReleaseCount + kActivePercents.size(); ++index) {
    total_percent +=
        index < kReleaseCount ? kReleasePercent : kActivePercents[index - kReleaseCount];
    AddDataset(entry_count * total_percent / 100 - directories_.size() - file_count_, random,
               parents);
  }
  directories_by_file_block_.push_back(directories_.size() - 1);
  StorePaths(parents);
}

void NamespaceModel::AddDataset(uint64_t entry_count, Random& random,
                                std::vector<uint32_t>& parents) {
  Region region{{directories_.size(), 0}, {file_count_, 0}};
  std::vector<std::vector<uint32_t>> directories_by_level;
  for (uint64_t remaining_count = entry_count; remaining_count > 0;) {
    size_t level = 0;
    uint32_t parent = kNoParent;
    if (!directories_by_level.empty()) {
      level = 1 + std::min(GenerateParentLevel(random), directories_by_level.size() - 1);
      const std::vector<uint32_t>& candidates = directories_by_level[level - 1];
      parent = candidates[random.GenerateBelow(candidates.size())];
      ++directories_[parent].subdirectory_count;
    }
    if (level == directories_by_level.size()) directories_by_level.emplace_back();
    directories_by_level[level].push_back(directories_.size());
    const uint32_t file_count = GenerateFileCount(entry_count, remaining_count - 1, random);
    parents.push_back(parent);
    AddDirectory(parent, kDatasetDepth + level, file_count);
    remaining_count -= 1 + file_count;
  }
  region.directories.end = directories_.size();
  region.files.end = file_count_;
  datasets_.push_back(region);
}

void NamespaceModel::AddDirectory(uint32_t parent, uint8_t depth, uint32_t file_count) {
  const auto index = static_cast<uint32_t>(directories_.size());
  std::string name;
  AppendDirectoryName(seed_, index, name);
  const size_t parent_length =
      parent == kNoParent ? root_path_.size() : directories_[parent].path_length;
  // The least used style keeps the shares equal although a few directories hold most files.
  auto* const style_count = std::ranges::min_element(file_counts_by_style_);
  *style_count += file_count;
  directories_.push_back(
      {.first_file = file_count_,
       .path_offset = kUnsetPathOffset,
       .file_count = file_count,
       .path_length = static_cast<uint16_t>(parent_length + 1 + name.size()),
       .depth = depth,
       .style = static_cast<NameStyle>(style_count - file_counts_by_style_.data())});
  file_count_ += file_count;
  directories_by_file_block_.resize(((file_count_ - 1) >> kFileBlockBits) + 1, index);
}

void NamespaceModel::StorePaths(const std::vector<uint32_t>& parents) {
  uint64_t total_bytes = 0;
  for (const Directory& record : directories_) {
    if (record.subdirectory_count == 0) total_bytes += record.path_length;
  }
  paths_.reserve(total_bytes);
  for (uint32_t index = 0; index < directories_.size(); ++index) {
    if (directories_[index].subdirectory_count == 0) AppendPath(index, parents, paths_.size());
  }
}

// Each ancestor without a stored path gets `offset` too.
void NamespaceModel::AppendPath(uint32_t directory, const std::vector<uint32_t>& parents,
                                uint64_t offset) {
  if (directory == kNoParent) {
    paths_ += root_path_;
  } else if (Directory& record = directories_[directory]; record.path_offset != kUnsetPathOffset) {
    paths_.append(paths_, record.path_offset, record.path_length);
  } else {
    AppendPath(parents[directory], parents, offset);
    paths_ += '/';
    AppendDirectoryName(seed_, directory, paths_);
    record.path_offset = offset;
  }
}

Region NamespaceModel::GetActiveRegion() const {
  const Region& first = datasets_[kReleaseCount];
  return {{first.directories.begin, directories_.size()}, {first.files.begin, file_count_}};
}

void NamespaceModel::PrefetchDirectories(uint64_t file) const {
  const uint64_t block = file >> kFileBlockBits;
  const uint32_t first = directories_by_file_block_[block];
  const uint32_t count = directories_by_file_block_[block + 1] - first + 1;
  PrefetchBytes(&directories_[first], count * sizeof(Directory));
}

FilePosition NamespaceModel::LocateFile(uint64_t file) const {
  const uint64_t block = file >> kFileBlockBits;
  const auto first = directories_.begin() + directories_by_file_block_[block];
  const auto last = directories_.begin() + directories_by_file_block_[block + 1];
  const auto directory =
      std::ranges::upper_bound(first + 1, last + 1, file, {}, &Directory::first_file) - 1;
  return {static_cast<uint32_t>(directory - directories_.begin()),
          static_cast<uint32_t>(file - directory->first_file)};
}

void NamespaceModel::FormatFilePath(FilePosition position, std::string& path) const {
  path = GetDirectoryPath(position.directory);
  path += '/';
  AppendFileName(directories_[position.directory].style, DeriveKey(seed_, position.directory),
                 position.ordinal, path);
}

}  // namespace ridgeway::bench
