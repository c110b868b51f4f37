#include "node/control/health_status.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "controller/host_table.h"
#include "protocol/node_health.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxHostWarningCount = 10;

// Returns how many of the units with `voter_counts` can fail, whichever they are.
template <typename Unit>
uint32_t CountToleratedFailures(const std::map<Unit, size_t>& voter_counts) {
  std::vector<size_t> counts;
  size_t total_count = 0;
  for (const auto& [unit, count] : voter_counts) total_count += counts.emplace_back(count);
  std::ranges::sort(counts, std::greater());
  uint32_t failure_count = 0;
  for (size_t lost_count = 0; const size_t count : counts) {
    lost_count += count;
    if (2 * lost_count < total_count) ++failure_count;
  }
  return failure_count;
}

void AddFaultTolerance(const ClusterMap& map, const HostTable& hosts, pb::StatusReply& status) {
  uint32_t domain_count = UINT32_MAX;
  uint32_t host_count = UINT32_MAX;
  const auto add_group = [&](const pb::GroupStatus& group) {
    std::map<std::string_view, size_t> counts_by_domain;
    std::map<size_t, size_t> counts_by_host;
    for (const NodeId id : group.replicas()) {
      const pb::NodeRecord* node = map.FindNode(id);
      if (node == nullptr || id == group.replacement().incoming()) continue;
      ++counts_by_domain[node->failure_domain()];
      ++counts_by_host[hosts.GetHostIndex(id)];
    }
    domain_count = std::min(domain_count, CountToleratedFailures(counts_by_domain));
    host_count = std::min(host_count, CountToleratedFailures(counts_by_host));
  };
  add_group(status.controller());
  std::ranges::for_each(status.shards(), add_group);
  status.mutable_fault_tolerance()->set_domain_count(domain_count);
  status.mutable_fault_tolerance()->set_host_count(host_count);
}

std::string_view DescribeConsequence(pb::NodeHealth::Verdict verdict, bool has_replicas) {
  if (verdict == pb::NodeHealth::UNHEALTHY) return "its nodes lead nothing";
  return has_replicas ? "its nodes lead nothing, and their replicas move where there is room"
                      : "its replicas have moved, and return after 10 minutes without a fault";
}

struct UnhealthyHost {
  std::vector<NodeId> nodes;
  pb::NodeHealth health;  // The most severe one.
  bool has_replicas = false;
};

}  // namespace

void AddHealthStatus(const ClusterMap& map, pb::StatusReply& status) {
  const HostTable hosts(map);
  AddFaultTolerance(map, hosts, status);
  std::map<size_t, UnhealthyHost> unhealthy_hosts;
  std::map<pb::NodeFault, size_t> shared_fault_counts;
  for (pb::NodeStatus& node : *status.mutable_nodes()) {
    const pb::NodeRecord& record = *map.FindNode(node.id());
    if (!record.has_health()) continue;
    *node.mutable_health() = record.health();
    if (!IsUnhealthy(record.health())) {
      ++shared_fault_counts[record.health().fault()];
      continue;
    }
    UnhealthyHost& host = unhealthy_hosts[hosts.GetHostIndex(node.id())];
    host.nodes.push_back(node.id());
    if (record.health().verdict() > host.health.verdict()) host.health = record.health();
    host.has_replicas |= node.replica_count() > 0;
  }
  for (size_t count = 0; const auto& [index, host] : unhealthy_hosts) {
    if (++count > kMaxHostWarningCount) {
      status.add_warnings(fmt::format("{} further hosts are unhealthy",
                                      unhealthy_hosts.size() - kMaxHostWarningCount));
      break;
    }
    const std::string& address = map.FindNode(host.nodes.front())->address();
    status.add_warnings(fmt::format("host {} is unhealthy ({}), so {}: {}",
                                    address.substr(0, address.rfind(':')),
                                    GetFaultName(host.health.fault()),
                                    DescribeConsequence(host.health.verdict(), host.has_replicas),
                                    fmt::join(host.nodes, ", ")));
  }
  for (const auto& [fault, count] : shared_fault_counts) {
    status.add_warnings(
        fmt::format("{} nodes have a fault ({}) that other nodes have too, so none is replaced; "
                    "the cluster may be overloaded",
                    count, GetFaultName(fault)));
  }
}

}  // namespace ridgeway
