#include "simulation/environment/disk_image.h"

#include <algorithm>
#include <array>
#include <utility>

namespace ridgeway::simulation {
namespace {

void WriteAt(uint64_t offset, std::string_view data, std::string& contents) {
  if (contents.size() < offset + data.size()) contents.resize(offset + data.size());
  std::ranges::copy(data, contents.data() + offset);
}

// The extremes find different bugs than a fair coin does.
double GenerateSurvivalProbability(Random& random) {
  constexpr std::array kProbabilities = {0.0, 0.5, 0.9, 1.0};
  return kProbabilities[random.GenerateBelow(kProbabilities.size())];
}

void ApplyChange(const DiskImage::DirectoryChange& change, DiskImage::Directory& directory) {
  if (!change.removed_name.empty()) directory.erase(change.removed_name);
  if (change.added_name.empty()) return;
  // An earlier rename of this inode may have been lost, and a file has only one name.
  std::erase_if(directory, [&](const auto& link) { return link.second == change.inode_number; });
  directory[change.added_name] = change.inode_number;
}

}  // namespace

void Inode::Write(uint64_t offset, std::string_view data) {
  WriteAt(offset, data, contents_);
  unsynced_changes_.push_back({offset, std::string(data), false});
}

void Inode::Truncate(uint64_t size_bytes) {
  contents_.resize(size_bytes);
  unsynced_changes_.push_back({size_bytes, {}, true});
}

void Inode::Sync() {
  for (const Change& change : unsynced_changes_) {
    if (change.is_truncation) synced_contents_.resize(change.offset);
    WriteAt(change.offset, change.data, synced_contents_);
  }
  unsynced_changes_.clear();
}

void Inode::FailSync() {
  std::erase_if(unsynced_changes_, [](const Change& change) { return !change.is_truncation; });
  has_failed_sync_ = true;
}

void Inode::FlipBit(uint64_t offset, int bit_index) {
  for (std::string* contents : {&contents_, &synced_contents_}) {
    if (offset >= contents->size()) continue;
    (*contents)[offset] = static_cast<char>((*contents)[offset] ^ (1 << bit_index));
  }
}

void Inode::LosePower(Random& random, size_t block_bytes) {
  if (!std::exchange(has_failed_sync_, false) && unsynced_changes_.empty()) return;
  constexpr double kTearProbability = 0.05;
  const double survival_probability = GenerateSurvivalProbability(random);
  for (const Change& change : unsynced_changes_) {
    if (change.is_truncation && random.GenerateBool(survival_probability)) {
      synced_contents_.resize(change.offset);
    }
    for (size_t start = 0; start < change.data.size();) {
      const uint64_t offset = change.offset + start;
      std::string_view block =
          std::string_view(change.data).substr(start, block_bytes - offset % block_bytes);
      start += block.size();
      if (!random.GenerateBool(survival_probability)) continue;
      if (random.GenerateBool(kTearProbability))
        block = block.substr(0, random.GenerateBelow(block.size()));
      WriteAt(offset, block, synced_contents_);
    }
  }
  unsynced_changes_.clear();
  contents_ = synced_contents_;
}

void DiskImage::ChangeDirectory(DirectoryChange change) {
  ApplyChange(change, directory);
  unsynced_changes.push_back(std::move(change));
}

void DiskImage::SyncDirectory() {
  synced_directory = directory;
  unsynced_changes.clear();
}

void DiskImage::LosePower(Random& random, size_t block_bytes) {
  const double survival_probability = GenerateSurvivalProbability(random);
  for (const DirectoryChange& change : unsynced_changes) {
    if (random.GenerateBool(survival_probability)) ApplyChange(change, synced_directory);
  }
  unsynced_changes.clear();
  directory = synced_directory;
  for (auto& [inode_number, inode] : inodes) inode.LosePower(random, block_bytes);
}

bool DiskImage::IsLinked(uint64_t inode_number) const {
  const auto is_link = [&](const auto& link) { return link.second == inode_number; };
  return std::ranges::any_of(directory, is_link) ||
         std::ranges::any_of(synced_directory, is_link) ||
         std::ranges::count(unsynced_changes, inode_number, &DirectoryChange::inode_number) > 0;
}

}  // namespace ridgeway::simulation
