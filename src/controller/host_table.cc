#include "controller/host_table.h"

#include <absl/container/flat_hash_set.h>

namespace ridgeway {
namespace {

std::string_view GetIpAddress(const pb::NodeRecord& node) {
  const std::string_view address = node.address();
  return address.substr(0, address.rfind(':'));
}

}  // namespace

HostTable::HostTable(const ClusterMap& map) {
  // A node that has not run since a reboot has an old boot id, so that of a running one prevails.
  absl::flat_hash_map<std::string_view, std::string_view> boot_ids_by_address;
  for (const auto& [id, node] : map.nodes()) {
    if (!IsClusterMember(node) || node.process().boot_id().empty()) continue;
    std::string_view& boot_id = boot_ids_by_address[GetIpAddress(node)];
    if (boot_id.empty() || node.up()) boot_id = node.process().boot_id();
  }
  const bool has_several_boot_ids = std::ranges::any_of(boot_ids_by_address, [&](const auto& item) {
    return item.second != boot_ids_by_address.begin()->second;
  });
  absl::flat_hash_map<std::string_view, size_t> indexes_by_name;
  absl::flat_hash_set<size_t> member_hosts;
  for (const auto& [id, node] : map.nodes()) {
    std::string_view name = GetIpAddress(node);
    if (has_several_boot_ids && boot_ids_by_address.contains(name)) {
      name = boot_ids_by_address.at(name);
    }
    host_indexes_[id] = indexes_by_name.try_emplace(name, indexes_by_name.size()).first->second;
    if (IsClusterMember(node)) member_hosts.insert(host_indexes_[id]);
  }
  has_several_hosts_ = member_hosts.size() > 1;
}

}  // namespace ridgeway
