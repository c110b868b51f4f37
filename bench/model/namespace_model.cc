#include "bench/model/namespace_model.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/check.h"
#include "base/prefetch.h"

namespace ridgeway::bench {
namespace {

constexpr uint8_t kDatasetDepth = 2;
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
  constexpr size_t kLevelCount = NamespaceModel::kMaxDirectoryDepth - kDatasetDepth;
  const size_t first_draw = random.GenerateBelow(kLevelCount);
  return std::min(first_draw, random.GenerateBelow(kLevelCount));
}

}  // namespace

NamespaceModel::NamespaceModel(uint64_t seed, uint64_t entry_count)
    : seed_(seed), root_path_(fmt::format("/bench-{}-{}", seed, entry_count)) {
  RIDGEWAY_CHECK(entry_count >= kMinEntryCount && entry_count <= kMaxEntryCount);
  Random random(seed);
  uint64_t total_percent = 0;
  for (size_t index = 0; index < kReleaseCount + kActivePercents.size(); ++index) {
    total_percent +=
        index < kReleaseCount ? kReleasePercent : kActivePercents[index - kReleaseCount];
    AddDataset(entry_count * total_percent / 100 - directories_.size() - file_count_, random);
  }
  directories_by_file_block_.push_back(directories_.size() - 1);
  paths_.shrink_to_fit();
}

void NamespaceModel::AddDataset(uint64_t entry_count, Random& random) {
  Region region{{directories_.size(), 0}, {file_count_, 0}};
  std::vector<std::vector<uint32_t>> directories_by_level;
  for (uint64_t remaining_count = entry_count; remaining_count > 0;) {
    size_t level = 0;
    std::string path = root_path_;
    if (!directories_by_level.empty()) {
      level = 1 + std::min(GenerateParentLevel(random), directories_by_level.size() - 1);
      const std::vector<uint32_t>& candidates = directories_by_level[level - 1];
      const uint32_t parent = candidates[random.GenerateBelow(candidates.size())];
      ++directories_[parent].subdirectory_count;
      path = GetDirectoryPath(parent);
    }
    if (level == directories_by_level.size()) directories_by_level.emplace_back();
    directories_by_level[level].push_back(directories_.size());
    const uint32_t file_count = GenerateFileCount(entry_count, remaining_count - 1, random);
    AddDirectory(std::move(path), kDatasetDepth + level, file_count);
    remaining_count -= 1 + file_count;
  }
  region.directories.end = directories_.size();
  region.files.end = file_count_;
  datasets_.push_back(region);
}

// `path` is the parent's path.
void NamespaceModel::AddDirectory(std::string path, uint8_t depth, uint32_t file_count) {
  const auto index = static_cast<uint32_t>(directories_.size());
  path += '/';
  AppendDirectoryName(seed_, index, path);
  // The least used style keeps the shares equal although a few directories hold most files.
  auto* const style_count = std::ranges::min_element(file_counts_by_style_);
  *style_count += file_count;
  directories_.push_back(
      {.first_file = file_count_,
       .path_offset = paths_.size(),
       .file_count = file_count,
       .path_length = static_cast<uint16_t>(path.size()),
       .depth = depth,
       .style = static_cast<NameStyle>(style_count - file_counts_by_style_.data())});
  paths_ += path;
  file_count_ += file_count;
  directories_by_file_block_.resize(((file_count_ - 1) >> kFileBlockBits) + 1, index);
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
