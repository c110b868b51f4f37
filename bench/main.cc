#include <CLI/CLI.hpp>

#include "bench/commands/commands.h"
#include "bench/generator/plan.h"
#include "cli/output.h"

namespace ridgeway::bench {
namespace {

constexpr int kUsageExitStatus = 2;

int ReportError(std::string_view message, bool is_usage_error) {
  PrintMessage(fmt::format("ridgeway-bench: {}{}", message,
                           is_usage_error ? "\nRun 'ridgeway-bench --help' for usage." : ""));
  return is_usage_error ? kUsageExitStatus : EXIT_FAILURE;
}

int RunProgram(int argument_count, const char* const* arguments) {
  CLI::App app("Measures a Ridgeway cluster, and checks every answer.", "ridgeway-bench");
  app.set_version_flag("--version", "ridgeway-bench " RIDGEWAY_VERSION);
  app.require_subcommand(1)->fallthrough();
  GlobalOptions options;
  std::optional<double> timeout_s;
  app.add_option("--config", options.config_path, "The client configuration file")
      ->envname("RIDGEWAY_CONFIG");
  Action action;
  Command root(app, action);
  root.AddFlag("--json", options.json, "Print only JSON on standard output");
  AddNumber(root, "--timeout", timeout_s, "Seconds that a client retries each operation", 1e-3,
            kMaxDurationS);
  AddRunCommands(root);
  AddFloorCommand(root);
  AddOperationsCommand(root);
  AddVerifyCommand(root);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return error.get_exit_code() == 0 ? app.exit(error) : ReportError(error.what(), true);
  }
  if (timeout_s) options.timeout = FromSeconds(*timeout_s);
  Session session(options);
  Status status = action(session);
  if (const Status flush_status = FlushOutput(); status.ok()) status = flush_status;
  return status.ok() ? EXIT_SUCCESS : ReportError(status.ToString(), session.has_usage_error());
}

}  // namespace
}  // namespace ridgeway::bench

int main(int argc, char** argv) { return ridgeway::bench::RunProgram(argc, argv); }
