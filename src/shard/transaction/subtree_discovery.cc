#include "shard/transaction/subtree_discovery.h"

#include <algorithm>
#include <utility>

#include "base/coverage.h"

namespace ridgeway {

void SubtreeDiscovery::AddShard(ShardId shard) {
  if (shards_.insert(shard).second) new_shards_.push_back(shard);
}

void SubtreeDiscovery::AddHints(const RouteList& hints) {
  for (const pb::Route& hint : hints) {
    if (hint.directory_id() != 0) directories_.insert(hint.directory_id());
    AddShard(hint.shard());
  }
}

std::vector<ShardId> SubtreeDiscovery::TakeNewShards() { return std::exchange(new_shards_, {}); }

void SubtreeDiscovery::AddReply(const pb::ShardReply& reply, bool includes_descendants) {
  ++reply_count_;
  if (!reply.routes().empty()) owners_.push_back(reply.routes(0).shard());
  for (const pb::Route& route : reply.routes()) {
    partitions_[route.directory_id()].Assign(ToFragment(route));
  }
  if (includes_descendants) AddHints(reply.boundary_hints());
  for (const pb::Route& route : reply.forwardings()) {
    forwardings_.emplace(route.directory_id(), route.shard());
  }
  std::erase_if(forwardings_, [&](const auto& forwarding) {
    if (!directories_.contains(forwarding.first)) return false;
    RIDGEWAY_COVER("shard.discovery_follows_forwarding");
    AddShard(forwarding.second);
    return true;
  });
}

bool SubtreeDiscovery::IsComplete() const {
  return std::ranges::all_of(directories_, [&](EntryId directory_id) {
    const auto found = partitions_.find(directory_id);
    return found != partitions_.end() && found->second.CoversAllHashes();
  });
}

}  // namespace ridgeway
