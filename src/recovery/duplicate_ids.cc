#include "recovery/duplicate_ids.h"

#include <algorithm>
#include <span>

#include "shard/recovery/id_set.h"

namespace ridgeway::recovery {
namespace {

struct ShardIds {
  ShardId shard = 0;
  std::string_view ids;
};

// Returns the union of `shards`, and adds to `duplicates` each id that several have.
// Halving reads each id once for each level, and not once for each shard.
// NOLINTNEXTLINE(misc-no-recursion): the depth is at most 17.
std::string UniteShards(std::span<const ShardIds> shards, std::string& duplicates) {
  if (shards.size() <= 1) return std::string(shards.empty() ? "" : shards[0].ids);
  const std::span later_shards = shards.subspan(shards.size() / 2);
  const std::string earlier_ids = UniteShards(shards.first(shards.size() / 2), duplicates);
  const std::string later_ids = UniteShards(later_shards, duplicates);
  duplicates = UniteIdSets(duplicates, IntersectIdSets(earlier_ids, later_ids));
  return UniteIdSets(earlier_ids, later_ids);
}

std::vector<ShardIds> SelectShards(const PartitionGraph& graph, bool is_offline) {
  std::vector<ShardIds> shards;
  for (const pb::ShardInventory& inventory : graph.inventories()) {
    if (inventory.recovery().is_offline() != is_offline) continue;
    shards.push_back({inventory.shard(), inventory.ids()});
  }
  return shards;
}

}  // namespace

std::string UniteOnlineIds(const PartitionGraph& graph) {
  std::string duplicates;
  return UniteShards(SelectShards(graph, /*is_offline=*/false), duplicates);
}

IdSetsByShard FindUndelegatedDirectories(const PartitionGraph& graph) {
  std::vector<EntryId> directory_ids;
  for (const auto& [id, directory] : graph.directories()) directory_ids.push_back(id);
  const std::string boundary_ids = EncodeIdSet(std::move(directory_ids));
  IdSetsByShard undelegated;
  for (const ShardIds& offline : SelectShards(graph, /*is_offline=*/true)) {
    std::vector<EntryId> ids = DecodeIdSet(IntersectIdSets(boundary_ids, offline.ids), SIZE_MAX);
    const auto is_local = [&](const ParentLink& link) {
      return link.parent->shard() == offline.shard;
    };
    std::erase_if(ids, [&](EntryId id) {
      return std::ranges::any_of(graph.directories().at(id).links, is_local);
    });
    if (!ids.empty()) undelegated[offline.shard] = EncodeIdSet(std::move(ids));
  }
  return undelegated;
}

std::string FindOfflineDuplicates(const PartitionGraph& graph) {
  std::string duplicates;
  UniteShards(SelectShards(graph, /*is_offline=*/true), duplicates);
  return duplicates;
}

IdSetsByShard FindOfflineCopies(const PartitionGraph& graph, std::string_view ids) {
  IdSetsByShard copies;
  for (const ShardIds& offline : SelectShards(graph, /*is_offline=*/true)) {
    std::string shared_ids = IntersectIdSets(ids, offline.ids);
    if (!shared_ids.empty()) copies[offline.shard] = std::move(shared_ids);
  }
  return copies;
}

}  // namespace ridgeway::recovery
