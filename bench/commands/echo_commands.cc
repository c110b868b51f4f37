#include <absl/strings/str_split.h>

#include "base/check.h"
#include "base/host_resources.h"
#include "bench/commands/commands.h"
#include "bench/echo/echo_client.h"
#include "bench/echo/echo_server.h"
#include "bench/report/report.h"
#include "bench/run/files.h"
#include "bench/run/runner.h"
#include "bench/workloads/plans.h"
#include "runtime/linux/net/resolver.h"

namespace ridgeway::bench {
namespace {

constexpr uint64_t kMaxThreadCount = 1024;

struct ServerArguments {
  std::string address;
  uint64_t thread_count = CountCores();
  double duration_s = kMaxDurationS;
};

struct EchoArguments {
  RunOptions options{.workload = "echo"};
  Placement placement;
  EchoLoad load{.thread_count = CountCores()};
  std::string servers;
  std::string output_path;
};

Status RunServer(Session& session, const ServerArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(addresses, ResolveAddress(arguments.address));
  RIDGEWAY_ASSIGN_OR_RETURN(reply_count, RunEchoServer(addresses.front(), arguments.thread_count,
                                                       FromSeconds(arguments.duration_s)));
  return session.PrintResult(fmt::format(R"({{"replies":{}}})", reply_count),
                             fmt::format("{} replies\n", reply_count));
}

Status RunEcho(Session& session, const EchoArguments& arguments) {
  RunOptions options = arguments.options;
  RIDGEWAY_RETURN_IF_ERROR(CheckPlacement(session, arguments.placement, options.generator_count));
  options.run_key = GenerateRunKey(arguments.placement);
  RunResult result = RunResult::CreateEmpty(options, MakePlan(options));
  result.generator_indexes = {arguments.placement.generator_index};
  EchoLoad load = arguments.load;
  RIDGEWAY_RETURN_IF_ERROR(ParseEchoServers(arguments.servers, load.servers));
  load.rate = options.rate / static_cast<double>(options.generator_count);
  RaiseFileLimit();
  RIDGEWAY_ASSIGN_OR_RETURN(start_time, ChooseStartTime(arguments.placement.start_time_s));
  RIDGEWAY_RETURN_IF_ERROR(MeasureEcho(load, start_time, result));
  RIDGEWAY_RETURN_IF_ERROR(session.PrintResult(FormatJsonReport(result), FormatTextReport(result)));
  return arguments.output_path.empty() ? Status()
                                       : WriteFile(arguments.output_path, EncodeRunResult(result));
}

}  // namespace

Status ParseEchoServers(const std::string& text, std::vector<Address>& servers) {
  for (const std::string& name : std::vector<std::string>(absl::StrSplit(text, ','))) {
    RIDGEWAY_ASSIGN_OR_RETURN(addresses, ResolveAddress(name));
    servers.push_back(addresses.front());
  }
  return Status();
}

void AddEchoCommands(Command& root) {
  const auto server_arguments = std::make_shared<ServerArguments>();
  Command server = root.AddCommand("echo-server", "Return UDP datagrams to their senders",
                                   server_arguments, RunServer);
  server
      .AddText("address", server_arguments->address, "HOST:PORT to listen on", Presence::kRequired)
      .AddInteger<uint64_t>("--threads", server_arguments->thread_count,
                            "Threads (default: one for each core)", Presence::kOptional,
                            {1, kMaxThreadCount});
  server.AddNumber("--duration", server_arguments->duration_s,
                   "Seconds until it exits (default 86400)", 0.1, kMaxDurationS);

  const auto arguments = std::make_shared<EchoArguments>();
  Command echo =
      root.AddCommand("echo", "Measure a bare UDP echo alone, at a given rate", arguments, RunEcho);
  echo.AddText("servers", arguments->servers,
               "The HOST:PORT of each echo-server, separated by commas", Presence::kRequired)
      .AddInteger<uint64_t>("--threads", arguments->load.thread_count,
                            "Threads (default: one for each core)", Presence::kOptional,
                            {1, kMaxThreadCount})
      .AddText("--output", arguments->output_path,
               "Also write a result file for `merge` and --echo-baseline");
  echo.AddNumber("--rate", arguments->options.rate,
                 "Requests per second, of all machines (default 10000)", 1, 1e8);
  echo.AddNumber("--duration", arguments->options.duration_s, "Seconds (default 30)", 0.1,
                 kMaxDurationS);
  AddGeneratorOptions(echo, arguments->placement, arguments->options.generator_count);
  AddStartTimeOption(echo, arguments->placement);
}

}  // namespace ridgeway::bench
