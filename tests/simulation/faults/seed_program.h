#pragma once

#include <functional>

#include "simulation/faults/seed_run.h"

namespace CLI {
class App;
}  // namespace CLI

namespace ridgeway::simulation {

// Adds the options that select seeds to `app`, parses the arguments, and calls `run_seed` for each
// seed, on several threads. Returns the exit status.
int RunSeedProgram(CLI::App& app, int argument_count, char** arguments,
                   const std::function<SeedResult(uint64_t seed)>& run_seed);

}  // namespace ridgeway::simulation
