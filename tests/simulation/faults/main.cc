#include <CLI/CLI.hpp>

#include "simulation/faults/seed_program.h"

int main(int argument_count, char** arguments) {
  using namespace ridgeway::simulation;
  CLI::App app("Runs whole simulated clusters under random faults. One seed reproduces a failure.");
  return RunSeedProgram(app, argument_count, arguments,
                        [](uint64_t seed) { return RunSeed(seed); });
}
