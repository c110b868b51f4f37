#pragma once

#include <functional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "simulation/faults/seed_run.h"

namespace ridgeway::simulation {

class Actor;
class World;

struct CombinationOptions {
  std::set<std::string> required_features;
  std::set<std::string> excluded_features;
  bool prints_trace = false;
  // For a regression test. If set, it replaces the active phase, and only the checkers and the
  // required features run.
  std::function<void(World&, Actor&)> script;
};

std::vector<std::string> ListFeatureNames();

// Draws each registered feature independently, and runs the drawn ones together on one cluster,
// through the phases that feature.h describes. The first call makes a temporary directory the
// process's working directory.
SeedResult RunCombination(uint64_t seed, const CombinationOptions& options = {});

}  // namespace ridgeway::simulation
