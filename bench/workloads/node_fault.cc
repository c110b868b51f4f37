#include "bench/workloads/node_fault.h"

#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "admin/output.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "bench/verify/cluster/run_program.h"
#include "bench/workloads/plans.h"
#include "bench/workloads/resume_guard.h"

namespace ridgeway::bench {
namespace {

namespace fs = std::filesystem;

using verify::EndpointList;
using verify::RunProgram;
using verify::TargetCluster;

constexpr Duration kFaultLength = 5s;
// From the start of the phase, which thus covers the requests in flight and the recovery too.
constexpr Duration kFaultOffset = 1s;
constexpr uint32_t kLoopDeviceNodeNumber = 3;

fs::path GetDiskLogPath(const NodeDirectory& node) {
  return node.GetLogPath().replace_filename("disk.log");
}

// The kernel unmounts and detaches the device when the last process of the namespace exits.
Status MountLoopDevice(const fs::path& directory) {
  const NodeDirectory node(directory, kLoopDeviceNodeNumber);
  const fs::path image_path = node.GetDataPath().replace_filename("disk.img");
  const bool has_image = fs::exists(image_path);
  if (!has_image && !fs::is_empty(directory)) {
    return MakeArgumentError("--directory {} is neither empty nor from an earlier node-fault run",
                             QuoteText(directory.native()));
  }
  if (node.FindProcess()) {
    return MakeArgumentError(
        "the cluster in --directory is running; run 'ridgeway cluster stop' first");
  }
  if (unshare(CLONE_NEWNS) != 0 ||
      mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0) {
    return AddContext("node-fault needs root", MakeSystemError("create a mount namespace"));
  }
  fs::create_directories(node.GetDataPath());
  if (!has_image) {
    const std::string size = fmt::format("{}k", fs::space(directory).available >> 10);  // Sparse.
    RIDGEWAY_RETURN_IF_ERROR(RunProgram(
        "e2fsprogs",
        {"/usr/sbin/mkfs.ext4", "-q", "-T", "largefile", "-O", "^has_journal", image_path, size},
        GetDiskLogPath(node)));
  }
  return RunProgram(
      "mount", {"/bin/mount", "-o", "loop,discard,noinit_itable", image_path, node.GetDataPath()},
      GetDiskLogPath(node));
}

Status FreezeLoopDevice(const NodeDirectory& node, ResumeGuard& guard) {
  // For a directory that is no mount point, fsfreeze would freeze a file system of the host.
  const fs::path path = node.GetDataPath();
  struct stat data {};
  struct stat parent {};
  if (node.number() != kLoopDeviceNodeNumber || stat(path.c_str(), &data) != 0 ||
      stat(path.parent_path().c_str(), &parent) != 0 || data.st_dev == parent.st_dev) {
    return MakeArgumentError("{} is not on this run's loop device", QuoteText(path.native()));
  }
  RIDGEWAY_RETURN_IF_ERROR(guard.StartForFileSystem(path));
  return RunProgram("util-linux", {"/usr/sbin/fsfreeze", "--freeze", path}, GetDiskLogPath(node));
}

class NodeFaultInjector {
 public:
  NodeFaultInjector(TargetCluster& cluster, TimePoint start_time, RunResult& result)
      : cluster_(cluster), start_time_(start_time), result_(result) {}

  Status RunPhase(size_t phase_index, NodeFault fault) {
    const Period phase = result_.plan.phases[phase_index].period;
    // A kill ends with its phase, so that the next phase holds the whole rebuild.
    SleepUntil(fault == NodeFault::kKill ? phase.end - kFaultLength : phase.begin + kFaultOffset);
    RIDGEWAY_ASSIGN_OR_RETURN(status, cluster_.GetStatus());
    const NodeDirectory& node = fault == NodeFault::kDiskStall
                                    ? cluster_.nodes().at(kLoopDeviceNodeNumber - 1)
                                    : ChooseNextLeader(status);
    const NodeId node_id = FindNodeStatus(status, node).id();
    const Duration begin = Now();
    {
      ResumeGuard guard;
      RIDGEWAY_RETURN_IF_ERROR(InjectFault(fault, node, guard));
      SleepUntil(begin + kFaultLength);
    }
    RIDGEWAY_RETURN_IF_ERROR(cluster_.network()->Heal());
    result_.faults.push_back({phase_index, {node_id}, {begin, Now()}});
    return fault == NodeFault::kKill ? RebuildNode(phase_index + 1, node, node_id) : Status();
  }

 private:
  Duration Now() const { return std::chrono::steady_clock::now() - start_time_; }
  void SleepUntil(Duration time) const { std::this_thread::sleep_until(start_time_ + time); }

  // Returns an empty status if the controller does not know the node's process.
  static pb::NodeStatus FindNodeStatus(const pb::StatusReply& status, const NodeDirectory& node) {
    const std::optional<pid_t> pid = node.FindProcess();
    for (const pb::NodeStatus& member : status.nodes()) {
      if (static_cast<pid_t>(member.process().pid()) == pid) return member;
    }
    return {};
  }

  // Round-robin over the nodes that lead a shard.
  const NodeDirectory& ChooseNextLeader(const pb::StatusReply& status) {
    const std::vector<NodeDirectory>& nodes = cluster_.nodes();
    for (size_t count = 1;; ++count) {
      const NodeDirectory& node = nodes[next_node_index_++ % nodes.size()];
      if (count == nodes.size() || FindNodeStatus(status, node).leader_count() > 0) return node;
    }
  }

  Status InjectFault(NodeFault fault, const NodeDirectory& node, ResumeGuard& guard) {
    if (fault == NodeFault::kKill) return TargetCluster::KillNodes({node});
    if (fault == NodeFault::kPause) {
      if (const auto pid = node.FindProcess()) RIDGEWAY_RETURN_IF_ERROR(guard.Start({*pid}));
      return TargetCluster::SignalNode(node, SIGSTOP);
    }
    return fault == NodeFault::kDiskStall ? FreezeLoopDevice(node, guard) : CutLinks(fault, node);
  }

  Status CutLinks(NodeFault fault, const NodeDirectory& node) {
    const EndpointList target = {node.number()};
    EndpointList others;
    for (const NodeDirectory& other : cluster_.nodes()) {
      if (other.number() != node.number()) others.push_back(other.number());
    }
    if (fault != NodeFault::kCutPeers) others.push_back(verify::kClientEndpoint);
    const auto drop = [&](const EndpointList& senders, const EndpointList& receivers) {
      return fault == NodeFault::kCutUdp ? cluster_.network()->DropDatagrams(senders, receivers)
                                         : cluster_.network()->DropPackets(senders, receivers);
    };
    if (fault != NodeFault::kCutInbound) RIDGEWAY_RETURN_IF_ERROR(drop(target, others));
    return fault == NodeFault::kCutOutbound ? Status() : drop(others, target);
  }

  Status RebuildNode(size_t phase_index, const NodeDirectory& node, NodeId old_id) {
    const Duration begin = Now();
    RIDGEWAY_RETURN_IF_ERROR(TargetCluster::DeleteData(node));
    RIDGEWAY_RETURN_IF_ERROR(cluster_.StartNode(node));
    RIDGEWAY_RETURN_IF_ERROR(cluster_.WaitUntilHealthy());
    RIDGEWAY_ASSIGN_OR_RETURN(status, cluster_.GetStatus());
    result_.faults.push_back(
        {phase_index, {old_id, FindNodeStatus(status, node).id()}, {begin, Now()}});
    return Status();
  }

  TargetCluster& cluster_;
  const TimePoint start_time_;
  RunResult& result_;
  size_t next_node_index_ = 0;
};

}  // namespace

Result<std::unique_ptr<TargetCluster>> OpenNodeFaultCluster(const LocalClusterOptions& options,
                                                            bool uses_real_time) {
  fs::create_directories(options.directory);
  RIDGEWAY_RETURN_IF_ERROR(MountLoopDevice(fs::canonical(options.directory)));
  return TargetCluster::Open(options, /*uses_private_network=*/true, uses_real_time);
}

Status InjectNodeFaults(TargetCluster& cluster, TimePoint start_time, RunResult& result) {
  NodeFaultInjector injector(cluster, start_time, result);
  for (size_t index = 0; index < result.plan.phases.size(); ++index) {
    const auto* name = std::ranges::find(kNodeFaultNames, result.plan.phases[index].name);
    if (name == kNodeFaultNames.end()) continue;
    const auto fault = static_cast<NodeFault>(name - kNodeFaultNames.begin());
    if (const Status status = injector.RunPhase(index, fault); !status.ok()) {
      // The measurements are still reported, since they help to find the cause.
      PrintMessage(AddContext(*name, status).ToString());
      ++result.measurements.counters["failed_fault_phases"];
      return Status();
    }
  }
  return cluster.GetProcesses().status();
}

}  // namespace ridgeway::bench
