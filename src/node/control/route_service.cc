#include "node/control/route_service.h"

#include <fmt/format.h>

#include "base/path.h"
#include "node/control/cluster_snapshot.h"
#include "node/dashboard/long_text.h"
#include "routing/packed_locations.h"

namespace ridgeway {
namespace {

// A page takes the loop for about 0.3 ms.
constexpr size_t kRoutePageBytes = 128 << 10;

Status CreateNotServingError() {
  return Status(ErrorCode::kUnavailable, "this node does not know the cluster's shards yet");
}

void AddMissingLocations(const MapCopy& copy, ShardId shard, std::string_view located_shards,
                         pb::RouteUpdate& update) {
  if (update.has_scope()) {
    auto& shards = *update.mutable_scope()->mutable_shards();
    const auto is_located = [&](ShardId named) { return IsInShardBitmap(named, located_shards); };
    shards.erase(std::remove_if(shards.begin(), shards.end(), is_located), shards.end());
  }
  copy.AddPackedLocations(shard, update);
  if (update.has_scope()) update.mutable_scope()->clear_shards();
}

}  // namespace

Result<pb::ControlReply> AnswerRouteQuery(const MapCopy& copy, const Principal& principal,
                                          const pb::RouteQuery& query) {
  if (copy.map().GetShardCount() == 0) return CreateNotServingError();
  pb::ControlReply reply;
  pb::RouteUpdate& update = *reply.mutable_routes();
  ShardId shard = query.shard();
  if (query.directory().empty()) {
    shard = std::max(shard, kFirstShard);
  } else if (query.directory().size() <= kMaxScanPathBytes && IsCanonicalPath(query.directory())) {
    const RouteKey key{query.directory(), query.hash()};
    if (query.omit_scope()) {
      copy.route_table().AddRoutes(key, principal, update);
    } else {
      copy.route_table().AddRouteScope(key, principal, update, query.max_scope_route_count());
    }
  } else {
    return Status(ErrorCode::kInvalidArgument, "the directory of a route query is not canonical");
  }
  if (query.max_scope_route_count() == 0) {
    copy.AddLocations(shard, update);
  } else {
    AddMissingLocations(copy, shard, query.located_shards(), update);
  }
  if (query.includes_shard_count()) update.set_shard_count(copy.map().GetShardCount());
  update.set_feature_version(copy.map().GetFeatureVersion());
  update.set_feed_position(copy.GetRouteFeed().GetEndPosition());
  return reply;
}

Result<pb::ControlReply> LocatePath(const MapCopy& copy, const Principal& principal,
                                    const pb::LocateRequest& request) {
  const Result<std::string> path = NormalizePath(request.path());
  if (!path.ok()) return path.status();
  if (!principal.Permits(*path, Access::kRead)) {
    return Status(ErrorCode::kPermissionDenied,
                  fmt::format("the credential may not read {}", QuoteText(*path)));
  }
  std::vector<pb::Route> fragments = copy.route_table().FindFragments(*path);
  if (fragments.empty()) {
    const std::optional<pb::Route> owner = copy.FindRoute({*path, 0});
    if (!owner) return CreateNotServingError();
    fragments.push_back(*owner);
  }
  pb::ControlReply reply;
  *reply.mutable_locate()->mutable_owner() = fragments.front();
  reply.mutable_locate()->mutable_fragments()->Add(fragments.begin(), fragments.end());
  return reply;
}

pb::ControlReply ListRoutes(const MapCopy& copy, const pb::ListRoutesRequest& request) {
  pb::ControlReply reply;
  pb::RouteUpdate& update = *reply.mutable_routes();
  for (pb::Route& route : copy.route_table().GetRoutesAfter(request.previous(), kRoutePageBytes)) {
    *update.add_table_routes() = std::move(route);
  }
  copy.AddLocations(kFirstShard, update);
  return reply;
}

void RouteCollector::Collect(uint64_t max_bytes, Callback done, std::vector<pb::Route> routes,
                             const pb::Route& last_route, size_t prefix_bytes) {
  constexpr size_t kMaxWholePrefixBytes = 256 << 10;
  if (routes.empty()) {
    routes.reserve(
        std::min<uint64_t>(copy_.route_table().GetRouteCount(), max_bytes / kPartitionRowBytes));
  }
  std::vector<pb::Route> page = copy_.route_table().GetRoutesAfter(last_route, kRoutePageBytes);
  if (page.empty()) return done(std::move(routes));
  pb::Route page_end = page.back();
  for (pb::Route& route : page) {
    prefix_bytes += route.prefix().size();
    if (prefix_bytes > kMaxWholePrefixBytes)
      ShortenPath(route.prefix()).swap(*route.mutable_prefix());
    const uint64_t route_bytes = kPartitionRowBytes + route.prefix().size();
    if (route_bytes > max_bytes) return done(std::move(routes));
    max_bytes -= route_bytes;
    routes.push_back(std::move(route));
  }
  loop_.Yield(guard_.Wrap([this, max_bytes, done = std::move(done), routes = std::move(routes),
                           page_end = std::move(page_end), prefix_bytes]() mutable {
    Collect(max_bytes, std::move(done), std::move(routes), page_end, prefix_bytes);
  }));
}

}  // namespace ridgeway
