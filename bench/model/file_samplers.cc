#include "bench/model/file_samplers.h"

#include "base/prefetch.h"

namespace ridgeway::bench {

FilePosition FileSampler::GenerateFile() {
  if (next_index_ == kGroupSize) {
    next_index_ = 0;
    group_ = GenerateGroup(model_);
    for (const FilePosition& file : group_) {
      const std::string_view path = model_.GetDirectoryPath(file.directory);
      PrefetchBytes(path.data(), path.size());
    }
  }
  return group_[next_index_++];
}

FileSampler::Group EpochFileSampler::GenerateGroup(const NamespaceModel& model) {
  std::array<uint64_t, kGroupSize> files{};
  for (uint64_t& file : files) file = epoch_.Generate();
  for (const uint64_t file : files) model.PrefetchDirectories(file);
  Group group;
  for (size_t index = 0; index < kGroupSize; ++index) group[index] = model.LocateFile(files[index]);
  return group;
}

FileSampler::Group ZipfFileSampler::GenerateGroup(const NamespaceModel& model) {
  Group group;
  for (FilePosition& file : group) {
    file.directory = directories_.Generate(random_);
    PrefetchLine(&model.directories()[file.directory]);
  }
  for (FilePosition& file : group) {
    file.ordinal = random_.GenerateBelow(model.directories()[file.directory].file_count);
  }
  return group;
}

}  // namespace ridgeway::bench
