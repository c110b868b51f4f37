#pragma once

#include <string>
#include <vector>

#include "simulation/combinations/world.h"

namespace ridgeway::simulation {

inline constexpr size_t kTopDirectoryCount = 4;

inline std::string GetTopDirectory(size_t index) { return fmt::format("/t{}", index); }

inline bool IsInLostAndFound(std::string_view path) { return path.starts_with("/lost+found"); }

// Chooses paths that exist, so that most calls succeed, and few names, so that calls collide.
class PathGenerator {
 public:
  // Its paths are in and below the top directories.
  explicit PathGenerator(World& world) : world_(world), random_(world.simulator().GetRandom()) {}

  // Each returns a path that does not exist if there is no such entry.
  std::string SelectFile();
  std::string SelectDirectory();
  std::string SelectSubdirectory();  // Seldom a top directory.

  std::string GenerateFilePath();
  std::string GenerateDirectoryPath();

 private:
  std::vector<const std::string*> ListPaths(bool lists_directories) const;

  World& world_;
  Random& random_;
};

}  // namespace ridgeway::simulation
