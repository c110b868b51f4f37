#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <map>

#include "base/coverage.h"
#include "simulation/bursts/burst_run.h"

namespace ridgeway::simulation {
namespace {

void PrintLatencies(const BurstResult& result, Duration begin, Duration end) {
  fmt::print("{:5.2f} to {:5.2f} s", ToSeconds(begin), ToSeconds(end));
  for (size_t index = 0; index < kBurstClassNames.size(); ++index) {
    const LatencySummary summary = result.Summarize(static_cast<BurstClass>(index), begin, end);
    if (summary.count == 0) continue;
    fmt::print(" | {} {:.1f} / {:.1f} / {} ms, {} of {} failed", kBurstClassNames[index],
               ToSeconds(summary.p50) * 1000, ToSeconds(summary.p99) * 1000, summary.max / 1ms,
               summary.failed_count, summary.count);
  }
  fmt::print("\n");
}

int Main(int argument_count, char** arguments) {
  BurstOptions options{.prints_timeline = true};
  bool prints_coverage = false;
  CLI::App app("Simulates a burst on slow nodes. Loads are multiples of one node's capacity.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.seed);
  app.add_option("--nodes", options.node_count)->check(CLI::Range(3, 1000));
  app.add_option("--threads", options.thread_count, "Of each node; 0 is one that always batches")
      ->check(CLI::Range(0, 2));
  app.add_option("--clients", options.client_count)->check(CLI::PositiveNumber);
  app.add_option("--capacity", options.node_capacity, "Lookups a second that one node serves")
      ->check(CLI::PositiveNumber);
  app.add_option("--round-trip-ms", options.round_trip_ms)->check(CLI::PositiveNumber);
  app.add_option("--stall-ms", options.max_stall_ms, "The longest stall of a node or its network");
  app.add_option("--delayed-share", options.delayed_share, "Messages that take several round trips")
      ->check(CLI::Range(0.0, 1.0));
  const std::map<std::string, BurstLoss> losses = {{"none", BurstLoss::kNone},
                                                   {"node", BurstLoss::kNode},
                                                   {"shard", BurstLoss::kShard},
                                                   {"clients", BurstLoss::kClients}};
  app.add_option("--loss", options.loss, "Whose messages are dropped during the burst")
      ->transform(CLI::CheckedTransformer(losses));
  app.add_option("--lost-share", options.lost_share, "Client requests that the burst drops")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--background", options.background_load, "Mixed load on each node");
  app.add_option("--checkpoint", options.checkpoint_load, "Writes into one new directory");
  app.add_option("--hot-read", options.hot_read_load, "Lookups in one directory");
  app.add_option("--hot-read-move-seconds", options.hot_read_move_s, "Moves them to another shard");
  app.add_option("--surge", options.surge_load, "More mixed load on each node");
  app.add_option("--starved-nodes", options.starved_node_count, "Paused repeatedly in the burst");
  app.add_flag("--starve-clients", options.starves_clients, "Pause the clients repeatedly too");
  app.add_option("--pause-ms", options.mean_pause_ms, "The mean pause of a starved process")
      ->check(CLI::PositiveNumber);
  app.add_option("--run-ms", options.mean_run_ms, "The mean time between its pauses")
      ->check(CLI::PositiveNumber);
  app.add_option("--burst-seconds", options.burst_s);
  app.add_option("--recovery-seconds", options.recovery_s);
  app.add_flag("--start-idle", options.starts_idle, "Start the background load with the burst");
  app.add_flag("--coverage", prints_coverage, "Print how often each rare branch was reached");
  CLI11_PARSE(app, argument_count, arguments);
  if (options.starved_node_count > options.node_count) {
    return app.exit(CLI::ValidationError("--starved-nodes", "exceeds --nodes"));
  }

  const BurstResult result = RunBurst(options);
  fmt::print("p50 / p99 / slowest, by the start of the request:\n");
  const Duration end = FromSeconds(options.burst_s + options.recovery_s);
  for (Duration begin = -500ms; begin < end; begin += 250ms) {
    PrintLatencies(result, begin, begin + 250ms);
  }
  PrintLatencies(result, 0s, end);
  fmt::print(
      "{:.3f} attempts and {:.3f} timeouts for each request; drained {} ms after the burst\n",
      static_cast<double>(result.attempt_count) / static_cast<double>(result.samples.size()),
      static_cast<double>(result.timeout_count) / static_cast<double>(result.samples.size()),
      result.GetDrainTime(FromSeconds(options.burst_s)) / 1ms);
  fmt::print("{:.0f} answers/s during the burst\n",
             result.GetGoodput(0s, FromSeconds(options.burst_s)));
  if (result.first_plan_delay) {
    fmt::print("first read plan after {} ms\n", *result.first_plan_delay / 1ms);
  }
  for (const auto& [name, count] : GetCoverageCounts()) {
    if (prints_coverage && count > 0) fmt::print("{:12} {}\n", count, name);
  }
  return 0;
}

}  // namespace
}  // namespace ridgeway::simulation

// NOLINTNEXTLINE(bugprone-exception-escape)
int main(int argument_count, char** arguments) {
  return ridgeway::simulation::Main(argument_count, arguments);
}
