#include "admin/json_string.h"
#include "admin/output.h"
#include "base/check.h"
#include "base/path.h"
#include "cli/commands/commands.h"
#include "deployment/host.h"
#include "deployment/local_cluster.h"

namespace ridgeway {
namespace {

constexpr Duration kStartTimeout = 120s;
constexpr Command::Range<uint32_t> kNodeCountRange{1, kMaxNodesPerHost};
constexpr Command::Range<uint32_t> kPortRange{1, UINT16_MAX};

// The limits of ridgewayd. A node.toml with another value would be kept, and fail every start.
constexpr Command::Range<uint32_t> kMemoryLimitRangeMib{16, 1 << 30};

struct StopArguments {
  std::string directory = HostOptions().directory;
  std::optional<uint32_t> node_number;
};

Status RunClusterStart(Session& session, const LocalClusterOptions& options) {
  RIDGEWAY_ASSIGN_OR_RETURN(summary, StartLocalCluster(options, session.GetTimeout(kStartTimeout)));
  return session.PrintResult(
      fmt::format(R"({{"config": {}, "node_count": {}, "started_node_count": {}, )"
                  R"("shard_count": {}}})",
                  FormatJsonString(summary.client_config_path), summary.node_count,
                  summary.started_node_count, summary.shard_count),
      fmt::format("Started {} of {} nodes; serving with {} shards. To use the cluster:\n"
                  "  export RIDGEWAY_CONFIG={}\n",
                  summary.started_node_count, summary.node_count, summary.shard_count,
                  QuoteText(summary.client_config_path)));
}

Status RunStop(Session& session, const StopArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(node_set, NodeSet::Open(arguments.directory));
  std::vector<NodeDirectory> nodes = node_set.ListNodes();
  std::erase_if(nodes, [&](const NodeDirectory& node) {
    return node.number() != arguments.node_number.value_or(node.number());
  });
  if (nodes.empty()) {
    return Status(ErrorCode::kNotFound,
                  fmt::format("{} has no node-{}/node.toml", QuoteText(arguments.directory),
                              arguments.node_number.value_or(1)));
  }
  RIDGEWAY_ASSIGN_OR_RETURN(count,
                            NodeSet::StopNodes(nodes, session.GetTimeout(NodeSet::kStopTimeout)));
  for (const NodeDirectory& node : nodes) RIDGEWAY_RETURN_IF_ERROR(node.CheckStopped());
  return session.PrintResult(
      fmt::format(R"({{"stopped_node_count": {}}})", count),
      count == 0 ? "No node was running.\n" : fmt::format("Stopped {} nodes.\n", count));
}

Status RunHostConfigure(Session& session, const HostOptions& options) {
  HostOptions service_options = options;
  service_options.has_service_manager = true;
  RIDGEWAY_ASSIGN_OR_RETURN(nodes, ConfigureHost(service_options));
  RIDGEWAY_RETURN_IF_ERROR(CheckHostOptionsAreInEffect(nodes, options));
  const size_t count = nodes.ListNodes().size();
  return session.PrintResult(fmt::format(R"({{"node_count": {}}})", count),
                             fmt::format("{0} nodes are configured. To run them under systemd:\n"
                                         "  systemctl enable --now ridgewayd@{{1..{0}}}\n",
                                         count));
}

Status RunHostStart(Session& session, const HostOptions& options) {
  RIDGEWAY_ASSIGN_OR_RETURN(nodes, ConfigureHost(options));
  // The nodes start nevertheless, since a boot script may repeat an outdated option.
  const Status options_status = CheckHostOptionsAreInEffect(nodes, options);
  if (options.accepts_copies) RIDGEWAY_RETURN_IF_ERROR(nodes.AcceptCopies());
  RIDGEWAY_RETURN_IF_ERROR(StartHost(nodes, session.GetTimeout(kStartTimeout)));
  RIDGEWAY_RETURN_IF_ERROR(options_status);
  const size_t count = nodes.ListNodes().size();
  return session.PrintResult(
      fmt::format(R"({{"node_count": {}, "started_node_count": {}}})", count,
                  nodes.GetSpawnedNodeCount()),
      fmt::format("Started {} of {} nodes. 'ridgeway status' shows when they have joined.\n",
                  nodes.GetSpawnedNodeCount(), count));
}

template <typename Options>
Command& AddStartOptions(Command& command, Options& options) {
  const auto parse_replica_count = [&options](const std::string& text) {
    if (text != "3" && text != "5")
      return MakeArgumentError("value {} is neither 3 nor 5", QuoteExcerpt(text));
    options.replica_count = text == "3" ? 3 : 5;
    return Status();
  };
  return command
      .AddInteger<uint32_t>("--base-port", options.base_port,
                            "Each node takes two ports from here; default: 7000",
                            Presence::kOptional, kPortRange)
      .AddParsed("--replicas", "3|5", parse_replica_count,
                 "Replicas of each shard in a new cluster; default: 3")
      .template AddInteger<uint32_t>(
          "--memory-limit-mib", options.memory_limit_mib,
          "For each new node; default: an equal share of 80% of the memory", Presence::kOptional,
          kMemoryLimitRangeMib)
      .template AddInteger<uint32_t>("--threads", options.thread_count,
                                     "For each new node; default: 2 if the cores suffice",
                                     Presence::kOptional, {1, 2})
      .AddFlag("--pin", options.pins_nodes,
               "Bind each thread of a new node to a core; for a dedicated host");
}

void AddAcceptCopyFlag(Command& command, bool& accepts_copies) {
  command.AddFlag(
      "--accept-copy", accepts_copies,
      "Declare that copied data directories have their nodes' latest state; restarts the nodes");
}

void AddStopCommand(Command& group, Presence directory_presence) {
  const auto arguments = std::make_shared<StopArguments>();
  group.AddCommand("stop", "Stop the nodes; their data stays", arguments, RunStop)
      .AddText("--directory", arguments->directory, "As given to start", directory_presence)
      .AddInteger<uint32_t>("--node", arguments->node_number, "Only the node in node-N/");
}

void AddClusterCommands(Command cluster) {
  const auto options = std::make_shared<LocalClusterOptions>();
  const auto add_command = [&](const std::string& name, const std::string& description) {
    return cluster.AddCommand(name, description, options, RunClusterStart)
        .AddText("--directory", options->directory, "Holds all of the cluster's files",
                 Presence::kRequired);
  };
  Command start = add_command("start", "Create a cluster, or start the nodes that are down");
  AddStartOptions(start, *options)
      .AddInteger<uint32_t>("--nodes", options->node_count,
                            "Default: 3, or the nodes of an existing cluster", Presence::kOptional,
                            kNodeCountRange);
  AddAcceptCopyFlag(start, options->accepts_copies);
  add_command("add", "Add nodes to the cluster")
      .AddInteger<uint32_t>("--nodes", options->added_node_count, "The number of new nodes",
                            Presence::kRequired, kNodeCountRange);
  AddStopCommand(cluster, Presence::kRequired);
}

void AddHostOptions(Command command, HostOptions& options) {
  command.AddText("--directory", options.directory, "Holds the data; default: /var/lib/ridgeway")
      .AddText("--credentials", options.credentials_file, "A credentials file with the node role")
      .AddTextList("--seed", options.seeds, "The HOST:PORT of a node of the cluster")
      .AddInteger<uint32_t>("--nodes", options.node_count,
                            "Default: the cores divided by --threads", Presence::kOptional,
                            kNodeCountRange)
      .AddText("--listen-host", options.addresses.listen_host, "Default: every interface")
      .AddText("--advertise-host", options.addresses.advertise_host,
               "How others reach this host; default: --listen-host, or the host name")
      .AddText("--metrics-host", options.metrics_host, "Default: 127.0.0.1")
      .AddText("--failure-domain", options.failure_domain, "Default: the host name")
      .AddFlag("--bootstrap", options.bootstrap,
               "Start a new cluster; only on the host of the first seed")
      .AddInteger<uint32_t>("--initial-nodes", options.initial_node_count,
                            "With --bootstrap: create the shards once this many nodes have joined",
                            Presence::kOptional, {.minimum = 1});
  AddStartOptions(command, options);
}

void AddHostCommands(Command host) {
  const auto options = std::make_shared<HostOptions>();
  Command start = host.AddCommand("start", "Configure this host's nodes and start them detached",
                                  options, RunHostStart);
  AddHostOptions(start, *options);
  AddAcceptCopyFlag(start, options->accepts_copies);
  AddHostOptions(host.AddCommand("configure", "Only configure them, for a service manager", options,
                                 RunHostConfigure),
                 *options);
  AddStopCommand(host, Presence::kOptional);
}

}  // namespace

void AddDeploymentCommands(Command& root) {
  AddClusterCommands(root.AddGroup("cluster", "Run a whole cluster on this host's loopback"));
  AddHostCommands(root.AddGroup("host", "Run this host's nodes of a cluster of several hosts"));
}

}  // namespace ridgeway
