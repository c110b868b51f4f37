#include <CLI/CLI.hpp>

#include "simulation/combinations/combination_run.h"
#include "simulation/faults/seed_program.h"

int main(int argument_count, char** arguments) {
  using namespace ridgeway::simulation;
  CLI::App app(
      "Runs simulated clusters with random combinations of features, operator commands and faults. "
      "One seed reproduces a failure.");
  CombinationOptions options;
  app.add_option("--with", options.required_features, "Features that every seed has")
      ->check(CLI::IsMember(ListFeatureNames()));
  app.add_option("--without", options.excluded_features, "Features that no seed has")
      ->check(CLI::IsMember(ListFeatureNames()));
  app.add_flag("--trace", options.prints_trace, "Print each call, command, fault and commit");
  return RunSeedProgram(app, argument_count, arguments,
                        [&](uint64_t seed) { return RunCombination(seed, options); });
}
