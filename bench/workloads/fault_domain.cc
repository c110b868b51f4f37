#include "bench/workloads/fault_domain.h"

#include <algorithm>
#include <filesystem>

#include "base/address.h"
#include "base/errors.h"
#include "deployment/process.h"

namespace ridgeway::bench {
namespace {

bool IsLocalProcess(const pb::NodeStatus& node) {
  const Result<Address> address = Address::Parse(node.address());
  const std::filesystem::path config_path =
      std::filesystem::path(node.process().data_directory()).parent_path() / "node.toml";
  return address.ok() && address->IsLoopback() &&
         std::ranges::count(ReadProcessArguments(static_cast<pid_t>(node.process().pid())),
                            config_path.native()) != 0;
}

}  // namespace

FaultDomain::FaultDomain(const pb::StatusReply& status, const pb::GroupStatus& target,
                         IsolationFault fault)
    : target_(target.id()), is_pause_(fault != IsolationFault::kOverload) {
  for (const pb::NodeStatus& node : status.nodes()) {
    const bool is_affected = fault == IsolationFault::kPauseLeader
                                 ? node.id() == target.leader()
                                 : std::ranges::count(target.replicas(), node.id()) != 0;
    if (is_affected) nodes_.push_back(node);
  }
}

TrafficClass FaultDomain::ClassifyShard(const pb::GroupStatus& shard) const {
  const auto is_affected = [this](NodeId node) {
    return std::ranges::count(nodes_, node, &pb::NodeStatus::id) != 0;
  };
  const auto affected_count = std::ranges::count_if(shard.replicas(), is_affected);
  const bool is_interrupted =
      is_pause_ && (is_affected(shard.leader()) || 2 * affected_count > shard.replicas_size());
  if (shard.id() == target_ || is_interrupted) return TrafficClass::kTarget;
  return affected_count > 0 ? TrafficClass::kColocated : TrafficClass::kRemote;
}

Result<std::vector<pid_t>> FaultDomain::FindProcesses() const {
  std::vector<pid_t> pids;
  if (!is_pause_) return pids;
  for (const pb::NodeStatus& node : nodes_) {
    if (!IsLocalProcess(node)) {
      return MakeArgumentError("cannot pause node {}: it is not a process of a local cluster",
                               node.id());
    }
    pids.push_back(static_cast<pid_t>(node.process().pid()));
  }
  return pids;
}

}  // namespace ridgeway::bench
