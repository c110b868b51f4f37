#include "simulation/faults/seed_program.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <thread>
#include <vector>

#include "base/coverage.h"

namespace ridgeway::simulation {
namespace {

thread_local uint64_t running_seed = 0;

// Not async-signal-safe, which is acceptable in a test program that is about to die.
void ReportCrashedSeed(int signal_number) {
  fmt::print(stderr, "seed {} crashed\n", running_seed);
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

}  // namespace

int RunSeedProgram(CLI::App& app, int argument_count, char** arguments,
                   const std::function<SeedResult(uint64_t seed)>& run_seed) {
  uint64_t first_seed = 1;
  uint64_t seed_count = 100;
  uint64_t max_failure_count = 5;
  unsigned thread_count = std::thread::hardware_concurrency();
  bool prints_coverage = false;
  app.add_option("--first-seed", first_seed);
  app.add_option("--seeds", seed_count, "The number of consecutive seeds");
  app.add_option("--threads", thread_count)->check(CLI::PositiveNumber);
  app.add_option("--max-failures", max_failure_count, "Stop after this many failed seeds");
  app.add_flag("--coverage", prints_coverage, "Print how often each rare branch was reached");
  CLI11_PARSE(app, argument_count, arguments);
  std::signal(SIGABRT, ReportCrashedSeed);
  std::signal(SIGSEGV, ReportCrashedSeed);

  std::atomic<uint64_t> next_index = 0;
  std::atomic<uint64_t> passed_count = 0;
  std::atomic<uint64_t> failure_count = 0;
  std::atomic<uint64_t> operation_count = 0;
  const auto print_summary = [&] {
    if (prints_coverage) {
      for (const auto& [name, count] : GetCoverageCounts()) {
        fmt::print("{:12} {}\n", count, name);
      }
    }
    fmt::print("{} operations\nseeds: {} passed, {} failed\n", operation_count.load(),
               passed_count.load(), failure_count.load());
    std::fflush(stdout);
  };
  const auto run_seeds = [&] {
    for (uint64_t index = 0;
         failure_count < max_failure_count && (index = next_index++) < seed_count;) {
      running_seed = first_seed + index;
      const auto result = run_seed(running_seed);
      operation_count += result.operation_count;
      if (result.failure.empty()) {
        ++passed_count;
        continue;
      }
      fmt::print(stderr, "seed {}: {}\n", running_seed, result.failure);
      // The same bug may keep another thread's seed running without end, so no thread is joined.
      if (++failure_count == max_failure_count) {
        print_summary();
        std::_Exit(1);
      }
    }
  };
  std::vector<std::thread> threads(thread_count);
  for (std::thread& thread : threads) thread = std::thread(run_seeds);
  for (std::thread& thread : threads) thread.join();

  print_summary();
  return failure_count == 0 ? 0 : 1;
}

}  // namespace ridgeway::simulation
