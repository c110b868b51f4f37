#include "shard/serving/reply_sender.h"

namespace ridgeway {
namespace {

// A frame ends before the reply that would pass this size. A route correction may come on top.
constexpr size_t kTargetFrameBytes = 16 << 10;

}  // namespace

// After a split, thousands of clients need a redirect from a busy shard, and the table's routes
// come with the locations of all their shards.
void AddTableRoutes(const ClusterView& cluster, const RouteKey& key, const Principal& principal,
                    pb::RouteUpdate& update) {
  const std::optional<pb::Route> table_route = cluster.FindRoute(key);
  if (!table_route) return;
  const bool is_redundant = std::ranges::any_of(update.shard_routes(), [&](const pb::Route& route) {
    return route.directory_id() == table_route->directory_id() &&
           route.version() >= table_route->version() &&
           (route.prefix().empty() || route.prefix() == table_route->prefix());
  });
  if (!is_redundant) cluster.AddRoutes(key, principal, update);
}

std::string& ReplySender::GetFrame(const ClientOrigin& origin, size_t reply_bytes) {
  if (frame_.empty() || frame_.size() + reply_bytes > kTargetFrameBytes || origin != origin_) {
    Flush();
    origin_ = origin;
    flush_task_.Schedule();
  }
  return frame_;
}

void ReplySender::EncodeReply(const ClientOrigin& origin, const Request& request, Reply& reply,
                              std::string& output) {
  reply.request_id = request.request_id;
  if (!output.empty()) return AppendReply(reply, output, origin.feature_version);
  if (const RouteFeed& feed = cluster_.GetRouteFeed(); feed.HasChanges(request.feed_position)) {
    feed_routes_.clear();
    reply.feed_position =
        feed.AppendChanges(request.feed_position, *origin.principal, feed_routes_);
    reply.feed_routes = feed_routes_;
  }
  const HotShardTable& hot_shards = cluster_.GetHotShards();
  // A relay gets the plans from their leaders.
  if (!hot_shards.plans().empty() && IsRead(request.operation) &&
      origin.principal->role != Role::kNode &&
      reply.routes.size() + reply.payload.size() < kMaxReplyFrameBytes / 2 &&
      plan_budget_.AdmitReply()) {
    read_plans_.clear();
    hot_shards.AppendMissingPlans(request.hot_shard_digest, loop_.GenerateRandom(), loop_.Now(),
                                  read_plans_);
    plan_budget_.ChargeBytes(read_plans_.size());
    reply.read_plans = read_plans_;
  }
  AppendReply(reply, output, origin.feature_version);
}

void ReplySender::Flush() {
  if (!frame_.empty()) port_.Send(origin_, frame_);
  frame_.clear();
}

}  // namespace ridgeway
