#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <fstream>

#include "admin/errors.h"
#include "admin/output.h"
#include "base/check.h"
#include "bench/commands/commands.h"
#include "bench/generator/plan.h"
#include "bench/verify/cluster/history_file.h"
#include "bench/verify/cluster/rounds.h"
#include "deployment/node_set.h"

namespace ridgeway::bench {
namespace {

using verify::FaultKind;

struct VerifyArguments {
  verify::FaultTestOptions test;
  LocalClusterOptions cluster;
  double duration_s = 60;
  double max_write_delay_ms = 500;
  std::string history_path;
  std::string check_path;
};

std::atomic<bool> is_interrupted = false;

// Lets the round undo its fault, so that no node stays paused. A second signal ends the process.
void HandleInterrupt(int signal_number) {
  is_interrupted = true;
  std::signal(signal_number, SIG_DFL);
}

Status ParseFaults(const std::string& text, verify::FaultTestOptions& options) {
  for (const std::string& name : std::vector<std::string>(absl::StrSplit(text, ','))) {
    if (name == "repartition" || name == "all") options.load.repartitions = true;
    bool is_known = name == "repartition";
    for (size_t index = 0; index < verify::kFaultNames.size(); ++index) {
      if (name != "all" && name != verify::kFaultNames[index]) continue;
      is_known = true;
      const auto kind = static_cast<FaultKind>(index);
      if (std::ranges::count(options.faults, kind) == 0) options.faults.push_back(kind);
    }
    if (!is_known) {
      return MakeArgumentError("fault {} is not one of {}, repartition, all", QuoteExcerpt(name),
                               fmt::join(verify::kFaultNames, ", "));
    }
  }
  return Status();
}

Status CheckHistoryFile(const std::string& path, verify::Report& report) {
  std::ifstream input(path);
  if (!input) return MakeFileError("open", path, errno);
  return verify::ReadHistories(input, [&](const verify::History& history) {
    report.AddHistory(history);
    return Status();
  });
}

Status RunOnLocalCluster(Session& session, const LocalClusterOptions& cluster_options,
                         const verify::FaultTestOptions& options, verify::Report& report) {
  const bool has_partitions = std::ranges::count(options.faults, FaultKind::kPartition) > 0;
  RIDGEWAY_ASSIGN_OR_RETURN(cluster, verify::TargetCluster::Open(cluster_options, has_partitions));
  ClientConfig config = cluster->client_config();
  config.timeout = session.GetTimeout(config.timeout);
  return verify::RunFaultTest(options, config, cluster.get(), report);
}

Status RunRounds(Session& session, const VerifyArguments& arguments, verify::Report& report) {
  verify::FaultTestOptions options = arguments.test;
  options.duration = FromSeconds(arguments.duration_s);
  options.max_write_delay = FromSeconds(arguments.max_write_delay_ms / 1e3);
  options.is_interrupted = [] { return is_interrupted.load(); };
  if (arguments.cluster.directory.empty() && options.faults.size() > 1) {
    return session.ReportUsageError("every fault but repartition needs --directory");
  }
  // The write delay is checked in the rounds with no other fault.
  if (options.faults.size() > 1 && !options.load.repartitions) {
    std::erase(options.faults, FaultKind::kNone);
  }
  std::ofstream history_output;
  if (!arguments.history_path.empty()) {
    history_output.open(arguments.history_path);
    if (!history_output) return MakeFileError("create", arguments.history_path, errno);
    options.history_output = &history_output;
  }
  for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, HandleInterrupt);
  if (!arguments.cluster.directory.empty()) {
    return RunOnLocalCluster(session, arguments.cluster, options, report);
  }
  RIDGEWAY_ASSIGN_OR_RETURN(config, session.LoadConfig());
  // Fails at once for a wrong configuration or a missing admin role.
  if (options.load.repartitions) RIDGEWAY_RETURN_IF_ERROR(session.GetClusterStatus().status());
  return verify::RunFaultTest(options, config, nullptr, report);
}

Status RunVerify(Session& session, const VerifyArguments& arguments) {
  verify::Report report;
  Status status = arguments.check_path.empty() ? RunRounds(session, arguments, report)
                                               : CheckHistoryFile(arguments.check_path, report);
  if (status.ok() && is_interrupted) status = Status(ErrorCode::kUnavailable, "interrupted");
  if (!status.ok() && report.round_count == 0) return status;
  if (!status.ok()) report.AddFinding(verify::Verdict::kUndecided, "The test did not finish.\n");
  RIDGEWAY_RETURN_IF_ERROR(session.PrintResult(report.FormatJson(), report.FormatText()));
  if (!status.ok() || report.verdict == verify::Verdict::kPassed) return status;
  return Status(ErrorCode::kCorruption, "the history did not pass the check");
}

}  // namespace

void AddVerifyCommand(Command& root) {
  const auto arguments = std::make_shared<VerifyArguments>();
  verify::FaultTestOptions& test = arguments->test;
  Command command = root.AddCommand(
      "verify", "Record operations under faults, and check the guarantees", arguments, RunVerify);
  command
      .AddParsedList(
          "--faults", "LIST", [&test](const std::string& text) { return ParseFaults(text, test); },
          "Any of kill,pause,partition,empty_disk,kill_all,mixed,repartition; or all (default "
          "none)")
      .AddText("--directory", arguments->cluster.directory,
               "The local cluster to inject faults into. It is created or started if necessary")
      .AddInteger<uint32_t>("--nodes", arguments->cluster.node_count,
                            "Nodes of a new cluster (default 3)", Presence::kOptional,
                            {3, kMaxNodesPerHost})
      .AddInteger<uint32_t>("--base-port", arguments->cluster.base_port,
                            "The first port of a new cluster", Presence::kOptional, {1, UINT16_MAX})
      .AddInteger<uint64_t>("--clients", test.load.client_count, "Clients (default 32)",
                            Presence::kOptional, {1, 1000})
      .AddInteger<uint64_t>("--seed", test.seed, "Selects the operations and the faults")
      .AddText("--history", arguments->history_path, "Save the history in this JSON Lines file")
      .AddText("--check", arguments->check_path, "Only check this saved history");
  command.AddNumber("--duration", arguments->duration_s, "Seconds (default 60)", 0, kMaxDurationS);
  command.AddNumber("--rate", test.load.rate, "Operations a second (default 5000)", 10, 1e6);
  command.AddNumber("--max-write-delay", arguments->max_write_delay_ms,
                    "Milliseconds that a write may take during a migration (default 500)", 0, 1e6);
}

}  // namespace ridgeway::bench
