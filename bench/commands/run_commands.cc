#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>

#include <cerrno>
#include <random>
#include <set>

#include "admin/errors.h"
#include "base/check.h"
#include "base/descriptor.h"
#include "base/path.h"
#include "bench/commands/commands.h"
#include "bench/echo/echo_client.h"
#include "bench/replay/replay.h"
#include "bench/report/report.h"
#include "bench/run/files.h"
#include "bench/run/loader.h"
#include "bench/run/runner.h"
#include "bench/workloads/node_fault.h"
#include "bench/workloads/plans.h"
#include "bench/workloads/workloads.h"
#include "deployment/node_set.h"

namespace ridgeway::bench {
namespace {

constexpr uint64_t kMaxClientCount = 10'000'000;
constexpr double kMaxRate = 1e9;

struct RunArguments {
  RunOptions options;
  Placement placement;
  std::string output_path;
  LocalClusterOptions cluster;  // node-fault, like the next.
  bool uses_real_time_nodes = false;
  EchoLoad echo{.rate = 1000};
  std::vector<std::string> echo_baseline_paths;
};

struct ReplayArguments {
  std::string trace_path;
  double speed = 1;
  double round_trip_ms = 0;
  Placement placement;
};

struct MergeArguments {
  std::vector<std::string> result_paths;
  std::set<NodeId> affected_nodes;
  std::vector<std::string> echo_baseline_paths;
};

Status PrintReport(const Session& session, const RunResult& result,
                   const std::set<NodeId>& affected_nodes = {}) {
  RIDGEWAY_RETURN_IF_ERROR(session.PrintResult(FormatJsonReport(result, affected_nodes),
                                               FormatTextReport(result, affected_nodes)));
  return CheckRunResult(result);
}

Status CheckGeneratorIndex(Session& session, const Placement& placement, uint64_t generator_count) {
  if (placement.generator_index < generator_count) return Status();
  return session.ReportUsageError("--generator-index must be below --generator-count");
}

Status CheckRunArguments(Session& session, const RunArguments& arguments) {
  const RunOptions& options = arguments.options;
  if (options.generator_count > options.client_count) {
    return session.ReportUsageError("--generator-count must not exceed --clients");
  }
  if (options.workload != "blip" && options.variant != RunOptions().variant) {
    return session.ReportUsageError("--variant applies only to the blip workload");
  }
  if (options.workload != "isolation" &&
      (options.fault != RunOptions().fault || options.target != RunOptions().target)) {
    return session.ReportUsageError("--fault and --target apply only to the isolation workload");
  }
  if (options.workload == "node-fault") {
    if (arguments.cluster.directory.empty() || options.generator_count > 1) {
      return session.ReportUsageError("node-fault requires --directory, and runs on one machine");
    }
  } else if (!arguments.cluster.directory.empty() || !options.node_faults.empty()) {
    return session.ReportUsageError(
        "--directory and --faults apply only to the node-fault workload");
  }
  if (!arguments.echo_baseline_paths.empty() && arguments.echo.servers.empty()) {
    return session.ReportUsageError("--echo-baseline requires --echo-servers");
  }
  return CheckPlacement(session, arguments.placement, options.generator_count);
}

Result<RunResult> MergeResultFiles(const std::vector<std::string>& paths) {
  RunResult merged;
  for (const std::string& path : paths) {
    RIDGEWAY_ASSIGN_OR_RETURN(text, ReadFile(path));
    const Result<RunResult> result = DecodeRunResult(text);
    RIDGEWAY_RETURN_IF_ERROR(AddContext(QuoteText(path), result.status()));
    if (merged.plan.phases.empty()) merged = {.options = result->options, .plan = result->plan};
    RIDGEWAY_RETURN_IF_ERROR(AddContext(QuoteText(path), merged.Merge(*result)));
  }
  if (merged.generator_indexes.size() != merged.options.generator_count) {
    return MakeArgumentError("the run had {} generators, but the files hold {}",
                             merged.options.generator_count, merged.generator_indexes.size());
  }
  return merged;
}

// Returns an empty histogram if `paths` is empty.
Result<Histogram> LoadEchoBaseline(const std::vector<std::string>& paths, double rate) {
  if (paths.empty()) return Histogram();
  RIDGEWAY_ASSIGN_OR_RETURN(baseline, MergeResultFiles(paths));
  Histogram round_trips = baseline.measurements.SumWindows().echo.latency;
  if (baseline.options.workload != "echo" || baseline.options.rate != rate ||
      round_trips.count() == 0) {
    return MakeArgumentError("--echo-baseline needs the replies of `echo --rate {}`", rate);
  }
  return round_trips;
}

Status RunLoad(Session& session, const RunArguments& arguments) {
  RIDGEWAY_RETURN_IF_ERROR(
      CheckGeneratorIndex(session, arguments.placement, arguments.options.generator_count));
  RIDGEWAY_ASSIGN_OR_RETURN(config, session.LoadConfig());
  const NamespaceModel model(arguments.options.seed, arguments.options.entry_count);
  RIDGEWAY_RETURN_IF_ERROR(LoadNamespace(config, model, arguments.placement.generator_index,
                                         arguments.options.generator_count));
  return session.PrintResult(
      fmt::format(R"({{"root":"{}","files":{},"directories":{}}})", model.root_path(),
                  model.file_count(), model.directories().size()),
      model.root_path() + '\n');
}

Status RunWorkload(Session& session, const RunArguments& arguments) {
  RIDGEWAY_RETURN_IF_ERROR(CheckRunArguments(session, arguments));
  RunOptions options = arguments.options;
  std::unique_ptr<verify::TargetCluster> cluster;
  std::vector<SideTask> side_tasks;
  if (!arguments.echo.servers.empty()) {
    side_tasks.emplace_back(std::bind_front(MeasureEcho, arguments.echo));
  }
  RIDGEWAY_ASSIGN_OR_RETURN(echo_baseline,
                            LoadEchoBaseline(arguments.echo_baseline_paths, options.rate));
  if (options.workload == "node-fault") {
    RIDGEWAY_ASSIGN_OR_RETURN(
        opened, OpenNodeFaultCluster(arguments.cluster, arguments.uses_real_time_nodes));
    cluster = std::move(opened);
    options.duration_s = ToSeconds(MakePlan(options).duration());
    options.records_shard_latencies = true;
    side_tasks.emplace_back(std::bind_front(InjectNodeFaults, std::ref(*cluster)));
  }
  RIDGEWAY_ASSIGN_OR_RETURN(
      config, cluster ? Result<ClientConfig>(cluster->client_config()) : session.LoadConfig());
  config.timeout = session.GetTimeout(config.timeout);
  // A bad path must not cost a whole run.
  if (!arguments.output_path.empty())
    RIDGEWAY_RETURN_IF_ERROR(WriteFile(arguments.output_path, ""));
  options.run_key = GenerateRunKey(arguments.placement);
  const NamespaceModel model(options.seed, options.entry_count);
  RIDGEWAY_RETURN_IF_ERROR(
      LoadNamespace(config, model, arguments.placement.generator_index, options.generator_count));
  const auto create_workload = [&](Generator& generator) {
    return CreateWorkload(generator, model);
  };
  RIDGEWAY_ASSIGN_OR_RETURN(result,
                            RunGenerators(config, options, MakePlan(options), arguments.placement,
                                          create_workload, side_tasks));
  if (!arguments.output_path.empty()) {
    RIDGEWAY_RETURN_IF_ERROR(WriteFile(arguments.output_path, EncodeRunResult(result)));
  }
  result.echo_baseline = echo_baseline;
  return PrintReport(session, result);
}

Result<Trace> LoadTrace(const std::string& path) {
  const Descriptor file(open(path == "-" ? "/dev/stdin" : path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.IsOpen()) return MakeFileError("open", path, errno);
  Result<Trace> trace = ReadTrace(file.get());
  if (!trace.ok()) return AddContext(QuoteText(path), trace.status());
  return trace;
}

Status RunReplay(Session& session, const ReplayArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(trace, LoadTrace(arguments.trace_path));
  RIDGEWAY_ASSIGN_OR_RETURN(config, session.LoadConfig());
  const double duration_s =
      std::max(static_cast<double>(trace.last_at_us) / 1e6 / arguments.speed, 1e-3);
  if (duration_s > kMaxDurationS) {
    return MakeArgumentError(
        "the replay would take {:.0f} s, above the limit of {} s; at_us counts from the start of "
        "the trace",
        duration_s, kMaxDurationS);
  }
  const RunOptions options{.workload = "replay",
                           .entry_count = 0,
                           .client_count = trace.requests_by_client.size(),
                           .rate = static_cast<double>(trace.request_count) / duration_s,
                           .duration_s = duration_s,
                           .round_trip_ms = arguments.round_trip_ms};
  const auto create_replay = [&](Generator& generator) {
    return CreateReplay(generator, trace, arguments.speed);
  };
  RIDGEWAY_ASSIGN_OR_RETURN(result, RunGenerators(config, options, MakePlan(options),
                                                  arguments.placement, create_replay));
  return PrintReport(session, result);
}

Status ParseNodeIds(const std::string& text, std::set<NodeId>& nodes) {
  for (const std::string& item : std::vector<std::string>(absl::StrSplit(text, ','))) {
    NodeId node = kNoNode;
    if (!absl::SimpleAtoi(item, &node) || node == kNoNode) {
      return MakeArgumentError("{} is not a node id", QuoteExcerpt(item));
    }
    nodes.insert(node);
  }
  return Status();
}

Status RunMerge(Session& session, const MergeArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(merged, MergeResultFiles(arguments.result_paths));
  RIDGEWAY_ASSIGN_OR_RETURN(echo_baseline,
                            LoadEchoBaseline(arguments.echo_baseline_paths, merged.options.rate));
  if (echo_baseline.count() > 0 && merged.measurements.SumWindows().echo.latency.count() == 0) {
    return MakeArgumentError("--echo-baseline needs a run whose --echo-servers replied");
  }
  merged.echo_baseline = echo_baseline;
  if (!arguments.affected_nodes.empty() &&
      (!merged.options.records_shard_latencies || merged.cluster.placements.empty())) {
    return MakeArgumentError(
        "--affected-nodes needs a run with --shard-latencies and the admin role");
  }
  return PrintReport(session, merged, arguments.affected_nodes);
}

void AddNamespaceOptions(Command& command, RunArguments& arguments) {
  RunOptions& options = arguments.options;
  command
      .AddInteger<uint64_t>("--entries", options.entry_count,
                            "Files and directories in the namespace (default 1000000)",
                            Presence::kOptional,
                            {NamespaceModel::kMinEntryCount, NamespaceModel::kMaxEntryCount})
      .AddInteger<uint64_t>("--seed", options.seed, "Seeds the namespace and traffic (default 1)");
  AddGeneratorOptions(command, arguments.placement, options.generator_count);
}

void AddEchoBaselineOption(Command& command, std::vector<std::string>& paths) {
  command.AddParsed(
      "--echo-baseline", "LIST",
      [&paths](const std::string& text) {
        paths = absl::StrSplit(text, ',');
        return Status();
      },
      "Judge each window against its echo: the files from `echo --output` at the same rate, "
      "separated by commas");
}

void AddMeasurementOptions(Command& command, Placement& placement, double& round_trip_ms) {
  command.AddInteger<uint64_t>("--processes", placement.process_count,
                               "Generator processes (default: from the cores and the rate)",
                               Presence::kOptional, {1, 1024});
  command.AddFlag("--pin", placement.pins_processes,
                  "Bind each generator process to one core, from the last core down");
  command.AddNumber("--round-trip-ms", round_trip_ms,
                    "The round trip of a network slower than loopback; raises the SLO limits", 0,
                    1000);
}

Status ParseNodeFaults(const std::string& text, RunOptions& options) {
  options.node_faults = absl::StrSplit(text, ',');
  for (const std::string& name : options.node_faults) {
    if (std::ranges::count(kNodeFaultNames, name) != 0) continue;
    return MakeArgumentError("fault {} is not one of {}", QuoteExcerpt(name),
                             fmt::join(kNodeFaultNames, ", "));
  }
  return Status();
}

void AddNodeFaultOptions(Command& command, RunArguments& arguments) {
  command
      .AddParsed(
          "--faults", "LIST",
          [&arguments](const std::string& text) {
            return ParseNodeFaults(text, arguments.options);
          },
          fmt::format("node-fault: any of {} (default: all)", fmt::join(kNodeFaultNames, ",")))
      .AddText("--directory", arguments.cluster.directory,
               "node-fault: where it creates its cluster")
      .AddInteger<uint32_t>("--nodes", arguments.cluster.node_count,
                            "node-fault: nodes (default 3)", Presence::kOptional,
                            {3, kMaxNodesPerHost})
      .AddInteger<uint32_t>("--threads", arguments.cluster.thread_count,
                            "node-fault: threads of each node", Presence::kOptional, {1, 2})
      .AddFlag("--pin-nodes", arguments.cluster.pins_nodes,
               "node-fault: bind each thread of a node to one core, from the first core up")
      .AddFlag("--real-time-nodes", arguments.uses_real_time_nodes,
               "node-fault: run the nodes with a real-time policy");
}

void AddRunCommand(Command& root) {
  const auto arguments = std::make_shared<RunArguments>();
  RunOptions& options = arguments->options;
  Command command = root.AddCommand(
      "run", "Load the namespace if it is not there, run a workload, and check every answer",
      arguments, RunWorkload);
  command.AddChoice("workload", options.workload, GetWorkloadNames(), "The workload",
                    Presence::kRequired);
  AddNamespaceOptions(command, *arguments);
  command.AddInteger<uint64_t>("--clients", options.client_count,
                               "Independent clients (default 1000)", Presence::kOptional,
                               {1, kMaxClientCount});
  command.AddNumber("--rate", options.rate,
                    "Operations per second; for checkpoint, creates per second (default 10000)", 1,
                    kMaxRate);
  command.AddNumber("--duration", options.duration_s, "Seconds (default 30)", 0.1, kMaxDurationS);
  command.AddNumber("--background-rate", options.background_rate,
                    "checkpoint: operations per second beside the burst (default: --rate)", 1,
                    kMaxRate);
  command.AddNumber(
      "--overload-rate", options.overload_rate,
      "isolation: lookups per second of one file of the target (default: 10 times --rate)", 1,
      kMaxRate);
  command.AddChoice("--variant", options.variant, GetBlipVariants(), "blip: what follows the cut")
      .AddChoice("--fault", options.fault,
                 {kIsolationFaultNames.begin(), kIsolationFaultNames.end()},
                 "isolation: what happens to the target")
      .AddChoice("--target", options.target, {"shard", "root", "controller"},
                 "isolation: an ordinary shard, the root's shard or the controller")
      .AddInteger<uint64_t>("--batch-size", options.batch_size,
                            "lookup-batch: paths in a call (default 256)", Presence::kOptional,
                            {1, 65'536})
      .AddInteger<uint64_t>("--list-limit", options.list_limit,
                            "list: entries to read, or 0 for all (default 100)")
      .AddFlag("--shard-latencies", options.records_shard_latencies,
               "Record latencies for each shard, for `merge --affected-nodes`")
      .AddText("--output", arguments->output_path, "Also write a result file for `merge`");
  AddStartTimeOption(command, arguments->placement);
  command.AddParsedList(
      "--echo-servers", "LIST",
      [&echo = arguments->echo](const std::string& text) {
        return ParseEchoServers(text, echo.servers);
      },
      "Also measure a bare UDP echo: the HOST:PORT of each echo-server, separated by commas");
  command.AddNumber("--echo-rate", arguments->echo.rate,
                    "Echo requests per second from this machine (default 1000)", 1, 1e5);
  AddEchoBaselineOption(command, arguments->echo_baseline_paths);
  AddNodeFaultOptions(command, *arguments);
  AddMeasurementOptions(command, arguments->placement, options.round_trip_ms);
}

}  // namespace

void AddGeneratorOptions(Command& command, Placement& placement, uint64_t& generator_count) {
  command
      .AddInteger<uint64_t>("--generator-count", generator_count,
                            "Machines that share the work (default 1)", Presence::kOptional,
                            {1, kMaxClientCount})
      .AddInteger<uint64_t>("--generator-index", placement.generator_index,
                            "This machine's index, from 0");
}

void AddStartTimeOption(Command& command, Placement& placement) {
  command.AddNumber("--start-time", placement.start_time_s,
                    "The Unix time, in seconds, at which every machine starts", 0, 9e9);
}

Status CheckPlacement(Session& session, const Placement& placement, uint64_t generator_count) {
  if (generator_count > 1 && !placement.start_time_s) {
    return session.ReportUsageError("--generator-count above 1 requires --start-time");
  }
  return CheckGeneratorIndex(session, placement, generator_count);
}

// The machines of one run have only its start time in common.
uint64_t GenerateRunKey(const Placement& placement) {
  if (placement.start_time_s) return MixBits(FromSeconds(*placement.start_time_s).count());
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

void AddRunCommands(Command& root) {
  AddRunCommand(root);

  const auto load_arguments = std::make_shared<RunArguments>();
  Command load = root.AddCommand("load", "Only load the namespace", load_arguments, RunLoad);
  AddNamespaceOptions(load, *load_arguments);

  const auto replay_arguments = std::make_shared<ReplayArguments>();
  Command replay =
      root.AddCommand("replay", "Send the requests of a trace", replay_arguments, RunReplay);
  replay.AddText("trace", replay_arguments->trace_path,
                 "A JSON Lines file, or - for standard input", Presence::kRequired);
  replay.AddNumber("--speed", replay_arguments->speed, "Divides the trace's times (default 1)",
                   1e-6, 1e12);
  AddMeasurementOptions(replay, replay_arguments->placement, replay_arguments->round_trip_ms);

  const auto merge_arguments = std::make_shared<MergeArguments>();
  Command merge = root.AddCommand("merge", "Report on the result files of several machines",
                                  merge_arguments, RunMerge);
  AddEchoBaselineOption(merge, merge_arguments->echo_baseline_paths);
  merge
      .AddTextList("results", merge_arguments->result_paths, "A file from `run --output`",
                   Presence::kRequired)
      .AddParsedList(
          "--affected-nodes", "LIST",
          [merge_arguments](const std::string& text) {
            return ParseNodeIds(text, merge_arguments->affected_nodes);
          },
          "Node ids, such as 3,4: report the shards with and without a replica on them");
}

}  // namespace ridgeway::bench
