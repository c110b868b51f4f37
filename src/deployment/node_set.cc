#include "deployment/node_set.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <cstring>

#include "admin/errors.h"
#include "admin/output.h"
#include "admin/wait.h"
#include "base/check.h"
#include "base/host_resources.h"
#include "deployment/process.h"
#include "deployment/text_file.h"

namespace ridgeway {
namespace {

// Outside every data directory, so that an emptied one cannot cause a second bootstrap.
constexpr std::string_view kBootstrapMarkerName = "bootstrapped";

Status SignalProcess(pid_t pid, int signal_number) {
  if (kill(pid, signal_number) == 0 || errno == ESRCH) return Status();
  return Status(ErrorCode::kPermissionDenied,
                fmt::format("cannot signal process {}: {}", pid, std::strerror(errno)));
}

}  // namespace

Status CheckPortRange(uint16_t base_port, uint32_t node_count) {
  if (node_count > kMaxNodesPerHost) {
    return MakeArgumentError("{} nodes exceed the limit of {}", node_count, kMaxNodesPerHost);
  }
  if (GetListenPort(base_port, node_count) + 1 <= UINT16_MAX) return Status();
  return MakeArgumentError("{} nodes need {} ports, which do not fit above --base-port {}",
                           node_count, 2 * node_count, base_port);
}

Result<NodeSet> NodeSet::Open(const std::filesystem::path& directory) {
  Descriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.IsOpen()) return MakeFileError("open the directory", directory.native(), errno);
  if (TEMP_FAILURE_RETRY(flock(lock.get(), LOCK_EX)) != 0) {
    return MakeFileError("lock", directory.native(), errno);
  }
  return NodeSet(std::filesystem::canonical(directory), std::move(lock));
}

std::vector<NodeDirectory> NodeSet::ListNodes() const {
  std::vector<NodeDirectory> nodes;
  for (uint32_t number = 1; number <= kMaxNodesPerHost; ++number) {
    if (NodeDirectory node = GetNode(number); node.IsConfigured()) nodes.push_back(std::move(node));
  }
  return nodes;
}

bool NodeSet::IsBootstrapped() const {
  return std::filesystem::exists(path_ / kBootstrapMarkerName);
}

// A node reports its own unreadable configuration when it starts.
uint32_t NodeSet::ChooseThreadCount(uint32_t node_count) const {
  const std::vector<NodeDirectory> nodes = ListNodes();
  if (!nodes.empty()) {
    const Result<NodeSettings> settings = ReadNodeSettings(nodes.back().GetConfigPath());
    return settings.ok() ? settings->thread_count : 1;
  }
  return CountCoresWithinQuota() >= 2 * node_count ? 2 : 1;
}

std::optional<uint32_t> NodeSet::ReadReplicaCount() const {
  const Result<uint32_t> count = ReadConfigInteger(path_ / kBootstrapMarkerName, "replica_count");
  return count.ok() ? std::optional(*count) : std::nullopt;
}

Status NodeSet::BootstrapOnce(uint32_t initial_node_count, uint32_t replica_count) const {
  if (IsBootstrapped()) return Status();
  if (std::ranges::any_of(ListNodes(), &NodeDirectory::HasData)) {
    return MakeArgumentError("cannot start a new cluster in {}: its nodes have data",
                             QuoteExcerpt(path_.native()));
  }
  RIDGEWAY_RETURN_IF_ERROR(GetNode(1).Bootstrap(initial_node_count, replica_count));
  return WriteTextFile(path_ / kBootstrapMarkerName,
                       fmt::format("# A cluster was bootstrapped here. This file prevents a second "
                                   "one.\nreplica_count = {}\n",
                                   replica_count));
}

Status NodeSet::AcceptCopies() const {
  const std::vector<NodeDirectory> nodes = ListNodes();
  RIDGEWAY_RETURN_IF_ERROR(StopNodes(nodes, kStopTimeout).status());
  for (const NodeDirectory& node : nodes) {
    if (node.HasData()) RIDGEWAY_RETURN_IF_ERROR(node.AcceptCopy());
  }
  return Status();
}

Status NodeSet::StartNodes(Duration ordering_timeout) {
  std::vector<NodeDirectory> down_nodes;
  for (const NodeDirectory& node : ListNodes()) {
    if (const std::optional<pid_t> pid = node.FindProcess()) {
      RIDGEWAY_RETURN_IF_ERROR(SignalProcess(*pid, SIGCONT));
    } else if (const auto spawned = spawned_pids_.find(node.number());
               spawned != spawned_pids_.end()) {
      const Status exit_status = WaitForChild(spawned->second);
      if (!node.HasExitedAsRevoked()) {
        return node.DescribeFailure(exit_status.ok() ? "exited" : exit_status.message());
      }
      down_nodes.push_back(node);
    } else {
      RIDGEWAY_RETURN_IF_ERROR(node.CheckPorts());
      down_nodes.push_back(node);
    }
  }
  const TimePoint deadline = std::chrono::steady_clock::now() + ordering_timeout;
  for (const NodeDirectory& node : down_nodes) {
    RIDGEWAY_ASSIGN_OR_RETURN(pid, node.Spawn());
    spawned_pids_[node.number()] = pid;
    WaitUntil([&] { return node.HasJoined() || HasProcessExited(pid); },
              deadline - std::chrono::steady_clock::now(), /*max_interval=*/2ms);
  }
  return Status();
}

Result<size_t> NodeSet::StopNodes(const std::vector<NodeDirectory>& nodes, Duration timeout) {
  constexpr Duration kNoticeDelay = 30s;
  std::vector<pid_t> pids;
  std::vector<NodeDirectory> stopped_nodes;
  for (const NodeDirectory& node : nodes) {
    const std::optional<pid_t> pid = node.FindProcess();
    if (!pid) continue;
    RIDGEWAY_RETURN_IF_ERROR(SignalProcess(*pid, SIGTERM));
    RIDGEWAY_RETURN_IF_ERROR(SignalProcess(*pid, SIGCONT));  // A paused process handles no signal.
    pids.push_back(*pid);
    stopped_nodes.push_back(node);
  }
  const auto have_exited = [&pids] { return std::ranges::all_of(pids, HasProcessExited); };
  if (!WaitUntil(have_exited, std::min(timeout, kNoticeDelay)) && timeout > kNoticeDelay) {
    PrintMessage("a node is still checking or repairing its files; SIGKILL could lose their data");
    WaitUntil(have_exited, timeout - kNoticeDelay);
  }
  for (const NodeDirectory& node : stopped_nodes) {
    if (const std::optional<pid_t> pid = node.FindProcess()) {
      PrintMessage(fmt::format("node-{} did not stop in {} s; sending SIGKILL", node.number(),
                               ToSeconds(timeout)));
      RIDGEWAY_RETURN_IF_ERROR(SignalProcess(*pid, SIGKILL));
    }
  }
  if (!WaitUntil(have_exited, 30s))
    return Status(ErrorCode::kUnavailable, "a node is still running 30 s after SIGKILL");
  for (const NodeDirectory& node : stopped_nodes) {
    if (node.HasAbandonedRepair()) return node.DescribeFailure("has stopped with damaged files");
  }
  return pids.size();
}

}  // namespace ridgeway
