#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "base/standard_descriptors.h"
#include "node/daemon/async_log_sink.h"
#include "node/daemon/daemon.h"
#include "node/node_config.h"

namespace {

void ConfigureLogging(const std::string& level) {
  spdlog::set_default_logger(spdlog::create<ridgeway::AsyncLogSink>("ridgewayd", STDERR_FILENO));
  spdlog::set_pattern("time=%Y-%m-%dT%H:%M:%S.%fZ level=%l %v", spdlog::pattern_time_type::utc);
  spdlog::set_level(spdlog::level::from_str(level));
}

int ReportResult(const ridgeway::Status& status) {
  spdlog::default_logger()->flush();
  if (!status.ok()) fmt::print(stderr, "ridgewayd: {}\n", status.ToString());
  return ridgeway::GetExitStatus(status);
}

}  // namespace

int main(int argument_count, char** arguments) {
  ridgeway::ReserveStandardDescriptors();
  std::string config_path;
  bool bootstrap = false;
  bool accept_copy = false;
  uint32_t initial_node_count = 1;
  uint32_t replica_count = 3;

  CLI::App app("Runs one node of a Ridgeway cluster.", "ridgewayd");
  app.set_version_flag("--version", "ridgewayd " RIDGEWAY_VERSION);
  app.option_defaults()->disable_flag_override();  // As in RunCommandLine.
  app.add_option("--config", config_path, "The node's TOML configuration file")->required();
  CLI::Option* bootstrap_flag = app.add_flag(
      "--bootstrap", bootstrap, "Make the empty data directory a new cluster's first, and exit");
  app.add_flag("--accept-copy", accept_copy,
               "Declare that the copied data directory has the node's latest state, and exit")
      ->excludes(bootstrap_flag);
  app.add_option("--initial-nodes", initial_node_count,
                 "Create the first shards once this many nodes have joined")
      ->check(CLI::Range(1, 10'000))
      ->capture_default_str()
      ->needs(bootstrap_flag);
  app.add_option("--replicas", replica_count, "The number of replicas of each shard")
      ->check(CLI::IsMember({3, 5}))
      ->capture_default_str()
      ->needs(bootstrap_flag);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : ridgeway::kPermanentFailureExitStatus;
  }

  const ridgeway::Result<ridgeway::NodeConfig> config = ridgeway::LoadNodeConfig(config_path);
  if (!config.ok()) return ReportResult(config.status());
  try {
    ConfigureLogging(config->log_level);
    if (accept_copy) return ReportResult(ridgeway::AcceptDataDirectory(*config));
    return ReportResult(
        bootstrap ? ridgeway::BootstrapDataDirectory(*config, replica_count, initial_node_count)
                  : ridgeway::RunDaemon(*config));
  } catch (const std::system_error& error) {  // As at a limit on threads.
    return ReportResult(ridgeway::Status(ridgeway::ErrorCode::kUnavailable, error.what()));
  }
}
