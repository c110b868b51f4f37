#include "recovery/partition_graph.h"

#include <algorithm>
#include <set>

#include "base/path.h"

namespace ridgeway::recovery {

std::string ParentLink::GetPath() const {
  return JoinPath(parent->route().prefix(), boundary->relative_path());
}

pb::EntryAddress ParentLink::GetAddress() const {
  pb::EntryAddress address;
  address.set_directory_id(parent->route().directory_id());
  address.set_relative_path(boundary->relative_path());
  address.set_id(boundary->directory_id());
  return address;
}

pb::ShardInventory::DelegatedDirectory BoundaryDirectory::GetEntry() const {
  if (HasOnlineLink() || (copies.empty() && !links.empty())) return *links[0].entry;
  pb::ShardInventory::DelegatedDirectory entry;
  entry.set_id(id);
  entry.set_directory_key(copies.empty() ? id : copies[0]->partition->directory_key());
  entry.set_mtime_ns(copies.empty() ? 0 : copies[0]->partition->mtime_ns());
  return entry;
}

FragmentMap BoundaryDirectory::GetFragments() const {
  FragmentMap fragments;
  for (const PartitionCopy* copy : copies) fragments.Assign(ToFragment(copy->route()));
  return fragments;
}

PartitionGraph::PartitionGraph(std::vector<pb::ShardInventory> inventories)
    : inventories_(std::move(inventories)) {
  directories_.try_emplace(kRootId);
  for (const pb::ShardInventory& inventory : inventories_) AddShard(inventory);
  for (auto& [id, directory] : directories_) {
    directory.id = id;
    std::ranges::stable_sort(directory.copies, {}, [](const PartitionCopy* copy) {
      return std::pair(copy->is_offline, UINT64_MAX - copy->route().version());
    });
    std::ranges::stable_sort(directory.links, {},
                             [](const ParentLink& link) { return link.parent->is_offline; });
  }
}

void PartitionGraph::AddShard(const pb::ShardInventory& inventory) {
  std::set<std::pair<EntryId, NameHash>> empty_partitions;
  for (const pb::Route& route : inventory.empty_partitions()) {
    empty_partitions.emplace(route.directory_id(), route.first_hash());
  }
  int boundary_index = 0;
  for (const pb::Partition& partition : inventory.space().partitions()) {
    const pb::Route& route = partition.route();
    const PartitionCopy& copy = copies_.emplace_back(
        PartitionCopy{&partition, inventory.recovery().is_offline(),
                      empty_partitions.contains({route.directory_id(), route.first_hash()})});
    directories_[route.directory_id()].copies.push_back(&copy);
    for (const pb::Boundary& boundary : partition.boundaries()) {
      directories_[boundary.directory_id()].links.push_back(
          {&copy, &boundary, &inventory.delegated_directories().at(boundary_index++)});
    }
  }
}

bool PartitionGraph::IsOffline(ShardId shard) const {
  const size_t index = shard - kFirstShard;
  return index < inventories_.size() && inventories_[index].recovery().is_offline();
}

std::vector<HashRange> FindGaps(const FragmentMap& fragments, HashRange range) {
  FragmentMap remainder;
  remainder.Assign({range});
  for (const Fragment& fragment : fragments.fragments()) remainder.Remove(fragment.range, 0);
  std::vector<HashRange> gaps;
  for (const Fragment& gap : remainder.fragments()) gaps.push_back(gap.range);
  return gaps;
}

}  // namespace ridgeway::recovery
