#include "simulation/combinations/path_generator.h"

#include "base/path.h"

namespace ridgeway::simulation {
namespace {

constexpr uint64_t kFileNameCount = 12;
constexpr uint64_t kDirectoryNameCount = 3;
constexpr int kMaxParentDepth = 2;

}  // namespace

std::vector<const std::string*> PathGenerator::ListPaths(bool lists_directories) const {
  std::vector<const std::string*> paths;
  world_.observer().VisitEntries([&](const ShardView&, EntryId, const EntryView& entry) {
    if (entry.is_directory == lists_directories && entry.path.starts_with("/t")) {
      paths.push_back(&entry.path);
    }
  });
  return paths;
}

std::string PathGenerator::SelectFile() {
  const std::vector<const std::string*> paths = ListPaths(/*lists_directories=*/false);
  return paths.empty() ? GenerateFilePath() : *paths[random_.GenerateBelow(paths.size())];
}

std::string PathGenerator::SelectDirectory() {
  const std::vector<const std::string*> paths = ListPaths(/*lists_directories=*/true);
  return paths.empty() ? GetTopDirectory(0) : *paths[random_.GenerateBelow(paths.size())];
}

std::string PathGenerator::SelectSubdirectory() {
  std::string path = SelectDirectory();
  if (!IsRootPath(GetParentPath(path)) || random_.GenerateBool(0.02)) return path;
  return fmt::format("{}/d{}", path, random_.GenerateBelow(kDirectoryNameCount));
}

std::string PathGenerator::GenerateFilePath() {
  const std::string parent = SelectDirectory();
  return fmt::format("{}/f{}", parent, random_.GenerateBelow(kFileNameCount));
}

std::string PathGenerator::GenerateDirectoryPath() {
  if (random_.GenerateBool(0.1)) return GetTopDirectory(random_.GenerateBelow(kTopDirectoryCount));
  std::string parent = SelectDirectory();
  while (std::ranges::count(parent, '/') > kMaxParentDepth)
    parent.resize(FindLastSeparator(parent));
  return fmt::format("{}/d{}", parent, random_.GenerateBelow(kDirectoryNameCount));
}

}  // namespace ridgeway::simulation
