#include "deployment/host.h"

#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <set>

#include "admin/output.h"
#include "admin/parsing.h"
#include "admin/wait.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/host_resources.h"
#include "base/path.h"
#include "deployment/node_options_check.h"
#include "deployment/port_probe.h"
#include "runtime/linux/client/seed_survey.h"
#include "runtime/security/credentials.h"

namespace ridgeway {
namespace {

constexpr char kServiceAccountName[] = "ridgeway";
constexpr std::string_view kDefaultMetricsHost = "127.0.0.1";
constexpr uint32_t kMinCoreCountForTwoThreads = 4;

NodeSettings GetNodeSettings(const HostOptions& options, const HostAddresses& addresses,
                             uint32_t number, uint32_t node_count, uint32_t thread_count) {
  const std::string& advertise_host = addresses.advertise_host;
  const uint32_t port = GetListenPort(options.GetBasePort(), number);
  return {.credentials_file = std::filesystem::absolute(options.credentials_file),
          .listen_address = JoinHostAndPort(addresses.listen_host, port),
          .advertise_address = JoinHostAndPort(advertise_host, port),
          .metrics_address = JoinHostAndPort(
              options.metrics_host.empty() ? kDefaultMetricsHost : options.metrics_host, port + 1),
          .seeds = options.seeds.empty()
                       ? std::vector({JoinHostAndPort(advertise_host, options.GetBasePort())})
                       : options.seeds,
          .failure_domain = options.failure_domain,
          .nodes_per_host = node_count,
          .memory_limit_mib = options.memory_limit_mib,
          .thread_count = thread_count,
          .core_index = options.pins_nodes ? std::optional(GetFirstCoreIndex(number, thread_count))
                                           : std::nullopt};
}

// The systemd units run as this account, and could not write into node directories of root.
Status CheckServiceAccount(const std::string& directory) {
  struct stat attributes {};
  const passwd* account = getpwnam(kServiceAccountName);
  if (account == nullptr || account->pw_uid == geteuid() ||
      stat(directory.c_str(), &attributes) != 0 || attributes.st_uid != account->pw_uid) {
    return Status();
  }
  return Status(ErrorCode::kPermissionDenied,
                fmt::format("{0} belongs to the user {1}; run this command with sudo -u {1}",
                            QuoteText(directory), kServiceAccountName));
}

Status CheckNewNodeOptions(const HostOptions& options, uint32_t node_count) {
  if (options.credentials_file.empty()) return MakeArgumentError("new nodes need --credentials");
  if (options.seeds.empty() && !options.bootstrap) {
    return MakeArgumentError("new nodes need --seed, or --bootstrap on the first host");
  }
  RIDGEWAY_ASSIGN_OR_RETURN(credentials, LoadCredentials(options.credentials_file));
  if (const Role role = credentials.identity.principal.role; role != Role::kNode) {
    return MakeArgumentError("--credentials {} has the role {}; nodes need the role node",
                             QuoteText(options.credentials_file), GetRoleName(role));
  }
  RIDGEWAY_RETURN_IF_ERROR(CheckPortRange(options.GetBasePort(), node_count));
  return CheckSeedSyntax(options.seeds);
}

// Checks the ports of all new nodes first, so that the command can be repeated with other ones.
Status ConfigureNewNodes(const NodeSet& nodes, const HostOptions& options, uint32_t node_count) {
  std::map<uint32_t, NodeSettings> new_nodes;
  for (uint32_t number = 1; number <= node_count; ++number) {
    if (!nodes.GetNode(number).IsConfigured()) new_nodes[number];
  }
  if (new_nodes.empty()) return Status();
  RIDGEWAY_RETURN_IF_ERROR(CheckNewNodeOptions(options, node_count));
  RIDGEWAY_ASSIGN_OR_RETURN(addresses, ChooseHostAddresses(options.addresses, options.seeds));
  const uint32_t thread_count = options.thread_count.value_or(nodes.ChooseThreadCount(node_count));
  for (auto& [number, settings] : new_nodes) {
    settings = GetNodeSettings(options, addresses, number, node_count, thread_count);
    RIDGEWAY_RETURN_IF_ERROR(CheckAddressIsFree(settings.listen_address));
    RIDGEWAY_RETURN_IF_ERROR(CheckAddressIsFree(settings.metrics_address));
  }
  for (const auto& [number, settings] : new_nodes) {
    RIDGEWAY_RETURN_IF_ERROR(nodes.GetNode(number).Configure(settings));
  }
  return Status();
}

// A seed that does not resolve or accepts no connection passes, since hosts start in any order.
Status CheckSeedsHaveNoCluster(const std::vector<std::string>& seeds,
                               const std::string& credentials_file) {
  RIDGEWAY_ASSIGN_OR_RETURN(resolver, SeedResolver::Create(seeds));
  resolver->WaitForAllNames(/*timeout=*/30s);
  if (FlattenSeeds(resolver->GetAddresses()).empty()) return Status();
  RIDGEWAY_ASSIGN_OR_RETURN(credentials, LoadCredentials(credentials_file));
  RIDGEWAY_ASSIGN_OR_RETURN(context, TlsContext::Create(credentials));
  RIDGEWAY_ASSIGN_OR_RETURN(loop, LinuxEventLoop::Create());
  TicketFetcher fetcher(*loop, context, /*tickets_per_handshake=*/1);
  std::optional<SurveyResult> result;
  SeedSurvey survey(*loop, fetcher, resolver->GetAddresses(), {}, SeedSurvey::Mode::kAllAnswers,
                    [&result](const SurveyResult& answers) { result = answers; });
  while (!result) loop->RunOnce(1s);
  for (const auto& [seed, label] : result->labels) {
    if (label.cluster_id == ClusterLabel::kNoCluster) continue;
    return Status(
        ErrorCode::kExists,
        fmt::format("the seed {} already belongs to a cluster; omit --bootstrap to join it",
                    seed.ToString()));
  }
  if (result->unidentified_nodes.empty()) return Status();
  return Status(ErrorCode::kUnavailable,
                fmt::format("the seed {} may belong to a cluster: it accepts connections, but does "
                            "not answer, or refuses this release or these credentials; stop it, or "
                            "omit --bootstrap",
                            result->unidentified_nodes.front().ToString()));
}

// What the host's nodes will run with.
struct BootstrapSettings {
  std::vector<std::string> seeds;
  std::string credentials_file;
  std::string advertise_host;
  uint32_t base_port = 0;
};

// Node 1 is the one that is bootstrapped, and it keeps an existing node.toml despite `options`.
Result<BootstrapSettings> GetBootstrapSettings(const NodeDirectory& first_node,
                                               const HostOptions& options) {
  if (!first_node.IsConfigured()) {
    return BootstrapSettings{options.seeds, options.credentials_file,
                             options.addresses.advertise_host, options.GetBasePort()};
  }
  const std::filesystem::path path = first_node.GetConfigPath();
  RIDGEWAY_ASSIGN_OR_RETURN(seeds, ReadConfigStrings(path, "seeds"));
  RIDGEWAY_ASSIGN_OR_RETURN(credentials_file, ReadConfigString(path, "credentials_file"));
  RIDGEWAY_ASSIGN_OR_RETURN(advertise_address, ReadConfigString(path, "advertise_address"));
  RIDGEWAY_ASSIGN_OR_RETURN(listen_address, ReadConfigString(path, "listen_address"));
  const std::string& address = advertise_address.empty() ? listen_address : advertise_address;
  const size_t separator_index = address.rfind(':');
  const Result<uint32_t> port = ParseInteger<uint32_t>("port", address.substr(separator_index + 1));
  return BootstrapSettings{seeds, path.parent_path() / credentials_file,
                           address.substr(0, separator_index),
                           port.ok() ? *port : kDefaultBasePort};
}

// Keeps a command that is run on every host, or again on a reinstalled one, from starting a second
// cluster with the same credentials.
Status CheckBootstrapIsFirst(const NodeSet& nodes, const HostOptions& options,
                             uint32_t node_count) {
  RIDGEWAY_ASSIGN_OR_RETURN(settings, GetBootstrapSettings(nodes.GetNode(1), options));
  RIDGEWAY_RETURN_IF_ERROR(CheckSeedSyntax(options.seeds));
  // The seeds of `options` name a cluster too, even if no node will store them.
  for (const std::vector<std::string>& seeds : std::set{options.seeds, settings.seeds}) {
    if (seeds.empty()) continue;
    if (!IsLocalSeed(seeds[0], settings.advertise_host, settings.base_port, 2 * node_count)) {
      return MakeArgumentError(
          "--bootstrap is only for the host of the first --seed, and {} is not a node of this host",
          QuoteText(seeds[0]));
    }
    // ConfigureNewNodes refuses a new node without credentials.
    if (seeds.size() == 1 || settings.credentials_file.empty()) continue;
    RIDGEWAY_RETURN_IF_ERROR(
        CheckSeedsHaveNoCluster({seeds.begin() + 1, seeds.end()}, settings.credentials_file));
  }
  return Status();
}

Status CheckListening(const NodeSet& nodes) {
  for (const NodeDirectory& node : nodes.ListNodes()) {
    RIDGEWAY_ASSIGN_OR_RETURN(address, ReadConfigString(node.GetConfigPath(), "listen_address"));
    if (!IsAcceptingConnections(address)) {
      return node.DescribeFailure("does not listen on " + address);
    }
  }
  return Status();
}

uint32_t GetDefaultNodeCount(const HostOptions& options) {
  const uint32_t core_count = CountCoresWithinQuota();
  const bool has_two_threads =
      core_count >= kMinCoreCountForTwoThreads && !options.has_service_manager;
  return std::max<uint32_t>(core_count / options.thread_count.value_or(has_two_threads ? 2 : 1), 1);
}

// If the command has chosen the number of nodes, --initial-nodes counts cores. A cluster that
// waited for that many nodes of two threads would never get its shards.
uint32_t GetInitialNodeCount(const HostOptions& options, uint32_t node_count) {
  if (!options.initial_node_count) return node_count;
  if (options.node_count || options.thread_count) return *options.initial_node_count;
  const uint32_t core_count = std::max(CountCoresWithinQuota(), node_count);
  return std::max<uint64_t>(uint64_t{*options.initial_node_count} * node_count / core_count, 1);
}

}  // namespace

Result<NodeSet> ConfigureHost(const HostOptions& options) {
  RIDGEWAY_RETURN_IF_ERROR(CheckServiceAccount(options.directory));
  std::filesystem::create_directories(options.directory);
  RIDGEWAY_ASSIGN_OR_RETURN(nodes, NodeSet::Open(options.directory));
  const size_t existing_count = nodes.ListNodes().size();
  const uint32_t node_count =
      options.node_count.value_or(existing_count == 0 ? GetDefaultNodeCount(options) : 0);
  if (options.bootstrap && !nodes.IsBootstrapped()) {
    RIDGEWAY_RETURN_IF_ERROR(
        CheckBootstrapIsFirst(nodes, options, std::max<size_t>(node_count, existing_count)));
  }
  RIDGEWAY_RETURN_IF_ERROR(ConfigureNewNodes(nodes, options, node_count));
  if (options.bootstrap) {
    RIDGEWAY_RETURN_IF_ERROR(
        nodes.BootstrapOnce(GetInitialNodeCount(options, nodes.ListNodes().size()),
                            options.replica_count.value_or(kDefaultReplicaCount)));
  }
  return std::move(nodes);
}

Status CheckHostOptionsAreInEffect(const NodeSet& nodes, const HostOptions& options) {
  return CheckOptionsAreInEffect(nodes, {.credentials_file = options.credentials_file,
                                         .seeds = options.seeds,
                                         .listen_host = options.addresses.listen_host,
                                         .advertise_host = options.addresses.advertise_host,
                                         .metrics_host = options.metrics_host,
                                         .base_port = options.base_port.value_or(0),
                                         .failure_domain = options.failure_domain,
                                         .memory_limit_mib = options.memory_limit_mib,
                                         .thread_count = options.thread_count.value_or(0),
                                         .pins_nodes = options.pins_nodes,
                                         .replica_count = options.replica_count.value_or(0)});
}

Status StartHost(NodeSet& nodes, Duration timeout) {
  Status status;
  WaitUntil(
      [&] {
        status = nodes.StartNodes();
        if (!status.ok()) return true;
        status = CheckListening(nodes);
        return status.ok();
      },
      timeout);
  return status;
}

}  // namespace ridgeway
