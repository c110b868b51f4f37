#include "bench/verify/cluster/target_cluster.h"

#include <sched.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <thread>

#include "admin/errors.h"
#include "admin/output.h"
#include "admin/wait.h"
#include "base/address.h"
#include "base/check.h"
#include "bench/verify/cluster/node_metrics.h"
#include "client/control.h"
#include "deployment/config_files.h"
#include "deployment/node_set.h"
#include "deployment/process.h"

namespace ridgeway::verify {
namespace {

constexpr Duration kRecoveryTimeout = 120s;
constexpr Duration kStopTimeout = 10s;
constexpr Duration kStatusTimeout = 1s;

Result<std::vector<NodeDirectory>> ListNodes(const std::string& directory) {
  RIDGEWAY_ASSIGN_OR_RETURN(node_set, NodeSet::Open(directory));
  return node_set.ListNodes();
}

Result<pid_t> GetProcess(const NodeDirectory& node) {
  if (const std::optional<pid_t> pid = node.FindProcess()) return *pid;
  return node.DescribeFailure("has exited by itself");
}

}  // namespace

Result<std::unique_ptr<TargetCluster>> TargetCluster::Open(const LocalClusterOptions& options,
                                                           bool uses_private_network,
                                                           bool uses_real_time) {
  const std::filesystem::path directory = std::filesystem::absolute(options.directory);
  std::filesystem::create_directories(directory);
  RIDGEWAY_ASSIGN_OR_RETURN(existing_nodes, ListNodes(directory));
  std::unique_ptr<TargetCluster> cluster(new TargetCluster);
  cluster->pins_nodes_ = options.pins_nodes;
  cluster->uses_real_time_ = uses_real_time;
  cluster->stops_nodes_ = std::ranges::none_of(
      existing_nodes, [](const NodeDirectory& node) { return node.FindProcess().has_value(); });
  if (uses_private_network) {
    if (!cluster->stops_nodes_) {
      return MakeArgumentError(
          "partitions need the nodes in a private network namespace; run 'ridgeway cluster stop' "
          "first, or choose a new --directory");
    }
    RIDGEWAY_ASSIGN_OR_RETURN(network, PrivateNetwork::Enter(directory / "nft.log"));
    cluster->network_ = std::move(network);
  }
  const Result<LocalClusterSummary> summary = StartLocalCluster(options, kRecoveryTimeout);
  RIDGEWAY_ASSIGN_OR_RETURN(nodes, ListNodes(directory));
  cluster->nodes_ = std::move(nodes);
  RIDGEWAY_RETURN_IF_ERROR(summary.status());
  if (uses_private_network) RIDGEWAY_RETURN_IF_ERROR(cluster->RestartInPrivateNetwork());
  RIDGEWAY_ASSIGN_OR_RETURN(config, LoadClientConfig(summary->client_config_path));
  cluster->client_config_ = config;
  RIDGEWAY_RETURN_IF_ERROR(cluster->WaitUntilHealthy());
  cluster->client_.reset();
  return cluster;
}

TargetCluster::~TargetCluster() {
  if (!stops_nodes_) return;
  const Result<size_t> stopped_count = NodeSet::StopNodes(nodes_, kStopTimeout);
  if (!stopped_count.ok()) PrintMessage("warning: " + stopped_count.status().ToString());
}

Status TargetCluster::RestartInPrivateNetwork() {
  RIDGEWAY_RETURN_IF_ERROR(KillNodes(nodes_));
  for (const NodeDirectory& node : nodes_) {
    RIDGEWAY_ASSIGN_OR_RETURN(text, ReadConfigString(node.GetConfigPath(), "listen_address"));
    RIDGEWAY_ASSIGN_OR_RETURN(address, Address::Parse(text));
    if (network_) RIDGEWAY_RETURN_IF_ERROR(network_->AddNode(node.number(), address.port));
  }
  for (const NodeDirectory& node : nodes_) RIDGEWAY_RETURN_IF_ERROR(StartNode(node));
  return Status();
}

Status TargetCluster::SignalNode(const NodeDirectory& node, int signal_number) {
  RIDGEWAY_ASSIGN_OR_RETURN(pid, GetProcess(node));
  if (kill(pid, signal_number) == 0) return Status();
  return MakeFileError("signal the process of", node.GetConfigPath().native(), errno);
}

Status TargetCluster::KillNodes(const std::vector<NodeDirectory>& nodes) {
  std::vector<pid_t> pids;
  for (const NodeDirectory& node : nodes) {
    RIDGEWAY_ASSIGN_OR_RETURN(pid, GetProcess(node));
    pids.push_back(pid);
  }
  for (const NodeDirectory& node : nodes) RIDGEWAY_RETURN_IF_ERROR(SignalNode(node, SIGKILL));
  if (!WaitUntil([&] { return std::ranges::all_of(pids, HasProcessExited); }, kRecoveryTimeout)) {
    return Status(ErrorCode::kUnavailable, "a node is still running after SIGKILL");
  }
  for (const pid_t pid : pids) waitpid(pid, nullptr, WNOHANG);  // Fails unless it is our child.
  return Status();
}

Status TargetCluster::DeleteData(const NodeDirectory& node) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(node.GetDataPath(), error)) {
    std::filesystem::remove_all(entry, error);
    if (error) break;
  }
  return error ? MakeFileError("delete", node.GetDataPath().native(), error.value()) : Status();
}

Status TargetCluster::StartNode(const NodeDirectory& node) const {
  if (!network_) return node.Spawn().status();
  Status status;
  std::thread([&] {
    status = ConfigureSpawningThread(node);
    if (status.ok()) status = node.Spawn().status();
  }).join();
  return status;
}

// The node inherits the group id, the cores and the scheduling policy of the calling thread.
Status TargetCluster::ConfigureSpawningThread(const NodeDirectory& node) const {
  if (cpu_set_t cores; pins_nodes_ && sched_getaffinity(0, sizeof(cores), &cores) == 0) {
    RIDGEWAY_ASSIGN_OR_RETURN(settings, ReadNodeSettings(node.GetConfigPath()));
    const uint32_t thread_count = settings.thread_count;
    const int64_t core_count = std::ssize(nodes_) * thread_count;
    for (int core = CPU_SETSIZE - 1; CPU_COUNT(&cores) > core_count; --core) {
      CPU_CLR(core, &cores);
    }
    sched_setaffinity(0, sizeof(cores), &cores);
  }
  const sched_param priority{.sched_priority = 1};
  if (uses_real_time_ && sched_setscheduler(0, SCHED_FIFO, &priority) != 0) {
    return MakeFileError("set a real-time policy for", node.GetConfigPath().native(), errno);
  }
  // Unlike the C library's function, the system call changes only the calling thread.
  const gid_t group_id = PrivateNetwork::GetGroupId(node.number());
  if (syscall(SYS_setresgid, group_id, group_id, group_id) == 0) return Status();
  return MakeFileError("set the group id for", node.GetConfigPath().native(), errno);
}

Result<pb::ControlReply> TargetCluster::CallCluster(const pb::ControlRequest& request,
                                                    Duration timeout) {
  if (!client_) {
    RIDGEWAY_ASSIGN_OR_RETURN(client, Client::Open(client_config_));
    client_ = std::move(client);
  }
  return SendControlRequest(*client_, request, timeout);
}

Result<pb::StatusReply> TargetCluster::GetStatus() {
  pb::ControlRequest request;
  request.mutable_status();
  RIDGEWAY_ASSIGN_OR_RETURN(reply, CallCluster(request, kStatusTimeout));
  return reply.status();
}

Result<uint64_t> TargetCluster::TakeLeaderlessReadCount() {
  uint64_t growth = 0;
  for (const NodeDirectory& node : nodes_) {
    RIDGEWAY_ASSIGN_OR_RETURN(pid, GetProcess(node));
    RIDGEWAY_ASSIGN_OR_RETURN(count, ReadNodeCounter(node, "ridgeway_leaderless_reads_total"));
    growth += count - std::min(count, std::exchange(leaderless_read_counts_[pid], count));
  }
  return growth;
}

Status TargetCluster::SpreadDirectory(const std::string& path) {
  pb::ControlRequest request;
  request.mutable_split()->set_path(path);
  request.mutable_split()->set_fragment_count(nodes_.size());
  return CallCluster(request, client_config_.timeout).status();
}

Status TargetCluster::WaitUntilHealthy() {
  Status status;
  const auto is_final = [&] {
    status = CheckHealth();
    return status.ok() || !GetProcesses().ok();
  };
  if (WaitUntil(is_final, kRecoveryTimeout)) return status.ok() ? status : CheckHealth();
  return AddContext(fmt::format("no recovery in {} s", ToSeconds(kRecoveryTimeout)), status);
}

Result<std::set<pid_t>> TargetCluster::GetProcesses() const {
  std::set<pid_t> pids;
  for (const NodeDirectory& node : nodes_) {
    RIDGEWAY_ASSIGN_OR_RETURN(pid, GetProcess(node));
    pids.insert(pid);
  }
  return pids;
}

Status TargetCluster::CheckHealth() {
  RIDGEWAY_ASSIGN_OR_RETURN(pids, GetProcesses());
  RIDGEWAY_ASSIGN_OR_RETURN(status, GetStatus());
  std::set<uint32_t> live_node_ids;
  for (const pb::NodeStatus& node : status.nodes()) {
    const bool is_running = pids.contains(static_cast<pid_t>(node.process().pid()));
    if (is_running && node.state() != pb::NODE_STATE_DOWN) live_node_ids.insert(node.id());
  }
  if (live_node_ids.size() < nodes_.size()) {
    return Status(ErrorCode::kUnavailable,
                  fmt::format("{} of {} nodes are up", live_node_ids.size(), nodes_.size()));
  }
  const auto is_healthy = [&](const pb::GroupStatus& group) {
    return group.leader() != 0 && std::ranges::all_of(group.replicas(), [&](uint32_t node_id) {
             return live_node_ids.contains(node_id);
           });
  };
  if (is_healthy(status.controller()) && std::ranges::all_of(status.shards(), is_healthy)) {
    return Status();
  }
  return Status(ErrorCode::kUnavailable, "a group has no leader, or a voter that is down");
}

}  // namespace ridgeway::verify
