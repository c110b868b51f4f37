#pragma once

#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {

// Creates a file that takes about 8 KiB of memory, because its locations do not compress.
inline void CreateLargeFile(Scenario& test, const std::string& path) {
  CreateOptions options;
  while (options.locations.size() < 900) {
    options.locations.push_back({1, test.simulator().GetRandom().Generate()});
  }
  const Future future = test.StartOnLoop([=](AsyncClient& client, const auto& done) {
    client.Create(path, options, [done](const auto& result) { done(result.code()); });
  });
  EXPECT_EQ(test.Wait(future), ErrorCode::kOk) << path;
}

inline void CreateLargeFiles(Scenario& test, const std::string& directory, size_t file_count) {
  for (size_t index = 0; index < file_count; ++index) {
    CreateLargeFile(test, directory + "/" + std::to_string(index));
  }
}

}  // namespace ridgeway::simulation
