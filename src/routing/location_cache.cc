#include "routing/location_cache.h"

#include "routing/packed_locations.h"

namespace ridgeway {
namespace {

constexpr int kBatchingIntervalsPerLifetime = 50;
constexpr size_t kMaxTotalBytes = 64 << 10;

}  // namespace

std::string_view LocationCache::EncodeLocations(ShardId shard, const pb::RouteUpdate& routes) {
  if (loop_.Now() >= expiry_ || total_bytes_ >= kMaxTotalBytes) {
    encodings_.clear();
    total_bytes_ = 0;
    expiry_ = loop_.Now() + kBatchingIntervalsPerLifetime * loop_.GetBatchingInterval();
  }
  ShardList shards = {shard};
  for (const pb::Route& route : routes.shard_routes()) shards.push_back(route.shard());
  for (const pb::Route& route : routes.table_routes()) shards.push_back(route.shard());
  shards.insert(shards.end(), routes.scope().shards().begin(), routes.scope().shards().end());
  const auto [entry, is_new] = encodings_.try_emplace(shards);
  if (is_new) {
    pb::RouteUpdate locations;
    locations.mutable_scope()->mutable_shards()->Add(shards.begin() + 1, shards.end());
    cluster_.AddLocations(shard, locations);
    locations.clear_scope();
    if (encoding_ == Encoding::kPacked) PackLocations(locations);
    entry->second = locations.SerializeAsString();
    total_bytes_ += entry->second.size() + shards.size() * sizeof(ShardId);
  }
  return entry->second;
}

}  // namespace ridgeway
