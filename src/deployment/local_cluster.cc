#include "deployment/local_cluster.h"

#include <algorithm>

#include "admin/output.h"
#include "admin/session.h"
#include "admin/wait.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "deployment/node_options_check.h"
#include "deployment/node_set.h"
#include "deployment/port_probe.h"
#include "deployment/removed_nodes.h"
#include "deployment/text_file.h"
#include "runtime/security/certificate_authority.h"

namespace ridgeway {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kDefaultNodeCount = 3;
constexpr uint32_t kMaxSeedCount = 16;
constexpr std::string_view kLoopbackHost = "127.0.0.1";
// A cluster under load may keep moving replicas, so settling is awaited only this long.
constexpr Duration kMaxSettlingTime = 30s;

// With all nodes up, a copy that its peers can verify recovers much sooner.
constexpr Duration kCopyRecoveryTimeout = 3s;

// Enough for about 200 nodes to join one by one.
constexpr Duration kJoinOrderingTimeout = 10s;

std::vector<std::string> GetSeeds(uint16_t base_port, uint32_t node_count) {
  std::vector<std::string> seeds;
  for (uint32_t number = 1; number <= std::min(node_count, kMaxSeedCount); ++number) {
    seeds.push_back(JoinHostAndPort(kLoopbackHost, GetListenPort(base_port, number)));
  }
  return seeds;
}

Status CreateCredentials(const fs::path& directory) {
  fs::create_directories(directory);
  fs::permissions(directory, fs::perms::owner_all);
  RIDGEWAY_ASSIGN_OR_RETURN(authority, CertificateAuthority::Create());
  RIDGEWAY_RETURN_IF_ERROR(authority.Save(directory / "ca.pem"));
  for (const Role role : {Role::kNode, Role::kAdmin}) {
    const std::string name(GetRoleName(role));
    RIDGEWAY_ASSIGN_OR_RETURN(credentials, authority.Issue({.name = name, .role = role}));
    RIDGEWAY_RETURN_IF_ERROR(SaveCredentials(credentials, directory / (name + ".pem")));
  }
  return Status();
}

// Writes nothing if a port is in use, so that the command can be repeated with another base port.
Status InitializeCluster(const fs::path& directory, uint16_t base_port, uint32_t node_count) {
  RIDGEWAY_RETURN_IF_ERROR(CheckPortRange(base_port, node_count));
  for (const std::string_view name : {"client.toml", "credentials/ca.pem", "node-1"}) {
    if (fs::exists(directory / name)) {
      return MakeArgumentError("{} has {} but no cluster.toml; choose another --directory",
                               QuoteText(directory.native()), name);
    }
  }
  for (uint32_t port = base_port; port < GetListenPort(base_port, node_count + 1); ++port) {
    const Status status = CheckAddressIsFree(JoinHostAndPort(kLoopbackHost, port));
    if (!status.ok()) return Status(status.code(), status.message() + "; pass another --base-port");
  }
  RIDGEWAY_RETURN_IF_ERROR(CreateCredentials(directory / "credentials"));
  return WriteTextFile(directory / "cluster.toml",
                       fmt::format("format_version = 1\nbase_port = {}\n", base_port));
}

// Makes added nodes seeds too, since the first ones may be removed. Keeps a file that was edited.
Status UpdateClientConfig(const fs::path& path, uint16_t base_port, uint32_t node_count) {
  const auto format_config = [base_port](uint32_t seed_count) {
    return FormatClientConfig(GetSeeds(base_port, seed_count), "credentials/admin.pem");
  };
  const std::string contents = ReadFileTail(path);
  bool is_outdated = !fs::exists(path);
  for (uint32_t count = 1; count < std::min(node_count, kMaxSeedCount); ++count) {
    is_outdated |= contents == format_config(count);
  }
  return is_outdated ? WriteTextFile(path, format_config(node_count)) : Status();
}

// Configures the nodes from `first_number` to `last_number` that do not exist yet.
Status ConfigureNodes(const NodeSet& nodes, const LocalClusterOptions& options,
                      uint32_t first_number, uint32_t last_number) {
  RIDGEWAY_ASSIGN_OR_RETURN(base_port, ReadConfigPort(nodes.path() / "cluster.toml", "base_port"));
  if (options.base_port.value_or(base_port) != base_port) {
    return MakeArgumentError("the cluster in {} has --base-port {}, which cannot be changed",
                             QuoteText(nodes.path().native()), base_port);
  }
  RIDGEWAY_RETURN_IF_ERROR(CheckPortRange(base_port, last_number));
  const std::vector<std::string> seeds = GetSeeds(base_port, last_number);
  const uint32_t thread_count = options.thread_count.value_or(nodes.ChooseThreadCount(last_number));
  for (uint32_t number = first_number; number <= last_number; ++number) {
    const uint32_t port = GetListenPort(base_port, number);
    RIDGEWAY_RETURN_IF_ERROR(nodes.GetNode(number).Configure(
        {.credentials_file = "../credentials/node.pem",
         .listen_address = JoinHostAndPort(kLoopbackHost, port),
         .metrics_address = JoinHostAndPort(kLoopbackHost, port + 1),
         .seeds = seeds,
         .failure_domain = fmt::format("local-{}", number),
         .nodes_per_host = last_number,
         .memory_limit_mib = options.memory_limit_mib,
         .thread_count = thread_count,
         .core_index = options.pins_nodes ? std::optional(GetFirstCoreIndex(number, thread_count))
                                          : std::nullopt}));
  }
  return UpdateClientConfig(nodes.path() / "client.toml", base_port, last_number);
}

Status PrepareCluster(const NodeSet& nodes, const LocalClusterOptions& options) {
  const std::vector<NodeDirectory> existing_nodes = nodes.ListNodes();
  const uint32_t highest_number = existing_nodes.empty() ? 0 : existing_nodes.back().number();
  const uint32_t last_number = options.node_count.value_or(
      highest_number == 0 ? kDefaultNodeCount : highest_number + options.added_node_count);
  if (!fs::exists(nodes.path() / "cluster.toml")) {
    if (options.added_node_count > 0) {
      return MakeArgumentError("{} has no cluster", QuoteText(nodes.path().native()));
    }
    RIDGEWAY_RETURN_IF_ERROR(
        InitializeCluster(nodes.path(), options.base_port.value_or(kDefaultBasePort), last_number));
  }
  // Without --nodes, a node whose directory was deleted stays deleted.
  RIDGEWAY_RETURN_IF_ERROR(
      ConfigureNodes(nodes, options, options.node_count ? 1 : highest_number + 1, last_number));
  RIDGEWAY_RETURN_IF_ERROR(
      nodes.BootstrapOnce(last_number, options.replica_count.value_or(kDefaultReplicaCount)));
  if (std::ranges::any_of(nodes.ListNodes(), &NodeDirectory::HasData)) return Status();
  return MakeArgumentError("every data directory in {} is empty; delete it to start a new cluster",
                           QuoteText(nodes.path().native()));
}

// Fails with the first condition that does not hold yet.
Status CheckServing(const pb::StatusReply& status, const std::vector<NodeDirectory>& nodes) {
  for (const NodeDirectory& node : nodes) {
    // The process id distinguishes the running node from an earlier one at its address.
    const auto is_this_node = [pid = node.FindProcess()](const pb::NodeStatus& member) {
      return member.state() != pb::NODE_STATE_DOWN &&
             static_cast<pid_t>(member.process().pid()) == pid;
    };
    if (std::ranges::none_of(status.nodes(), is_this_node)) {
      return node.DescribeFailure("has not joined");
    }
  }
  if (!status.serving()) {
    std::string message = "a shard has no leader";
    for (const std::string& warning : status.warnings()) message += "; " + warning;
    return Status(ErrorCode::kUnavailable, std::move(message));
  }
  if (status.shards_size() >= std::ssize(nodes)) return Status();
  return Status(ErrorCode::kUnavailable, fmt::format("there are {} shards for {} nodes",
                                                     status.shards_size(), nodes.size()));
}

// True if a copy is unverified although all `node_count` nodes that could verify it are up.
bool NeedsAcceptance(const pb::StatusReply& status, size_t node_count) {
  const auto down_count =
      std::ranges::count(status.nodes(), pb::NODE_STATE_DOWN, &pb::NodeStatus::state);
  return std::cmp_greater_equal(status.nodes_size() - down_count, node_count) &&
         std::ranges::any_of(status.nodes(), &pb::NodeStatus::is_blocked_as_copy);
}

// Starts the nodes, and returns the number of shards.
Result<size_t> WaitUntilServing(NodeSet& nodes, bool orders_joins, Duration timeout) {
  Session session({.config_path = nodes.path() / "client.toml", .timeout = 1s});
  RIDGEWAY_RETURN_IF_ERROR(session.GetClient().status());
  std::vector<NodeDirectory> members = nodes.ListNodes();
  Status start_status;
  Status serving_status;
  pb::StatusReply cluster_status;
  TimePoint copy_deadline = std::chrono::steady_clock::now() + kCopyRecoveryTimeout;
  const auto poll_cluster = [&] {
    start_status = nodes.StartNodes(orders_joins ? kJoinOrderingTimeout : 0s);
    if (!start_status.ok()) return true;
    const Result<pb::StatusReply> reply = session.GetClusterStatus();
    cluster_status = reply.ok() ? *reply : pb::StatusReply();
    ExcludeRemovedNodes(session, cluster_status, members);
    serving_status = reply.ok() ? CheckServing(*reply, members) : reply.status();
    const TimePoint now = std::chrono::steady_clock::now();
    if (!NeedsAcceptance(cluster_status, members.size())) {
      copy_deadline = now + kCopyRecoveryTimeout;
    } else if (now >= copy_deadline) {
      start_status = Status(ErrorCode::kUnavailable,
                            "the data directories are unverified copies; if they have the "
                            "cluster's latest state, repeat the command with --accept-copy");
      return true;
    }
    return serving_status.ok();
  };
  const bool is_serving = WaitUntil(poll_cluster, timeout);
  RIDGEWAY_RETURN_IF_ERROR(start_status);
  if (!is_serving) {
    return AddContext(fmt::format("the cluster is not serving after {} s", ToSeconds(timeout)),
                      serving_status);
  }
  const size_t shard_count = cluster_status.shards_size();
  if (!WaitUntil([&] { return cluster_status.settled() || (poll_cluster() && !start_status.ok()); },
                 std::min(timeout, kMaxSettlingTime))) {
    PrintMessage("warning: the cluster is serving but has not settled; see 'ridgeway status'");
  }
  RIDGEWAY_RETURN_IF_ERROR(start_status);
  return shard_count;
}

}  // namespace

Result<LocalClusterSummary> StartLocalCluster(const LocalClusterOptions& options,
                                              Duration timeout) {
  if (options.added_node_count == 0) fs::create_directories(options.directory);
  RIDGEWAY_ASSIGN_OR_RETURN(nodes, NodeSet::Open(options.directory));
  const bool is_new_cluster = !nodes.IsBootstrapped();
  RIDGEWAY_RETURN_IF_ERROR(PrepareCluster(nodes, options));
  // The nodes start nevertheless, since a boot script may repeat an outdated option.
  const Status options_status =
      CheckOptionsAreInEffect(nodes, {.memory_limit_mib = options.memory_limit_mib,
                                      .thread_count = options.thread_count.value_or(0),
                                      .pins_nodes = options.pins_nodes,
                                      .replica_count = options.replica_count.value_or(0)});
  if (options.accepts_copies) RIDGEWAY_RETURN_IF_ERROR(nodes.AcceptCopies());
  const Result<size_t> shard_count =
      WaitUntilServing(nodes, is_new_cluster || options.added_node_count > 0, timeout);
  if (!shard_count.ok()) {
    // The healthy nodes of an existing cluster keep running, since they may have a majority.
    if (is_new_cluster) (void)NodeSet::StopNodes(nodes.ListNodes(), 10s);
    return shard_count.status();
  }
  RIDGEWAY_RETURN_IF_ERROR(options_status);
  return LocalClusterSummary{.client_config_path = nodes.path() / "client.toml",
                             .node_count = nodes.ListNodes().size(),
                             .started_node_count = nodes.GetSpawnedNodeCount(),
                             .shard_count = *shard_count};
}

}  // namespace ridgeway
