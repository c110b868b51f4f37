#include "simulation/cluster/domain_checker.h"

#include <fmt/format.h>

#include <set>

namespace ridgeway::simulation {
namespace {

constexpr Duration kCheckInterval = 20ms;

}  // namespace

DomainChecker::DomainChecker(Simulator& simulator, SimulatedCluster& cluster)
    : simulator_(simulator), cluster_(cluster) {
  CheckNewMaps();
}

void DomainChecker::CheckNewMaps() {
  for (size_t index = 0; index < cluster_.GetNodeCount(); ++index) {
    const ClusterMember* node = cluster_.FindMember(index);
    if (node == nullptr) continue;
    const ClusterMap& map = node->map_copy().map();
    if (map.version() <= map_version_) continue;
    map_version_ = map.version();
    for (const auto& [id, group] : map.groups()) CheckGroup(map, group);
  }
  simulator_.Schedule(kCheckInterval, guard_.Wrap([this] { CheckNewMaps(); }));
}

void DomainChecker::CheckGroup(const ClusterMap& map, const pb::GroupRecord& group) {
  std::set<std::string_view> domains;
  for (const NodeId voter : group.target_voters()) {
    domains.insert(map.FindNode(voter)->failure_domain());
  }
  const size_t conflict_count = group.target_voters_size() - domains.size();
  size_t& previous_count = conflict_counts_.try_emplace(group.id(), conflict_count).first->second;
  if (std::exchange(previous_count, conflict_count) < conflict_count) {
    violations_.push_back(
        fmt::format("map version {} puts the {} voters of {} in {} failure domains", map.version(),
                    group.target_voters_size(), GetGroupName(group.id()), domains.size()));
  }
}

}  // namespace ridgeway::simulation
