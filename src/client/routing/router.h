#pragma once

#include <memory>
#include <vector>

#include "client/calls/control_caller.h"
#include "client/calls/shard_channel.h"
#include "client/cluster_clock.h"
#include "client/routing/write_holds.h"
#include "routing/route_cache.h"

namespace ridgeway {

// Chooses the shard of each call, and learns routes, replica locations and the cluster's time from
// corrections and route queries. At most one query is in flight: any node can answer it, and one
// answer covers many prefixes.
class Router {
 public:
  // `on_query_done` runs after each query, whatever its result, and when a held write may be sent.
  // `host_cache` may be null.
  Router(EventLoop& loop, ControlCaller& control, HostCache* host_cache, size_t max_route_count,
         Task on_query_done);

  const ClusterClock& clock() const { return clock_; }
  uint64_t feed_position() const { return feed_position_; }
  void InvalidateClock() { clock_.Invalidate(); }

  // Drops all that it has learned. Requires that no call is bound to a channel.
  void ForgetCluster();

  // Sets the call's route.
  void ChooseRoute(Call& call) const;

  // The same for a new call, in steps: appends the search for its route to `searches`.
  void StartSearch(const Call& call, std::vector<RouteSearch>& searches) const {
    searches.emplace_back(cache_.routes(), hash_seed_, GetKey(call));
  }

  // Two steps that load the channel of the call's route.
  void PrefetchChannelPointer(const Call& call) const;
  void PrefetchChannel(const Call& call) const;

  // Returns the channel of the call's route, or nullptr if the call needs QueryRoute first.
  ShardChannel* ResolveCall(Call& call);

  // Returns true if the route feed has withdrawn the call's route, and no lookup has confirmed it.
  bool IsRouteWithdrawn(const Call& call) const { return cache_.IsWithdrawn(call.progress.route); }
  void OnRouteConfirmed(const Call& lookup) { cache_.ClearWithdrawn(lookup.progress.route); }

  // Each does nothing while a query is in flight.
  void QueryRoute(Call& call);
  void ProbeCluster();

  // Asks whether the route or the replicas of a slow call have changed. Rate-limited.
  void RecheckRoute(const Call& call);

  // Learns from a reply to `call`. Returns true if it named the leader of the call's shard.
  bool ApplyReply(Call& call, const Reply& reply);

  // For kLocationNoticeId. Returns true if the shard has another leader than the client knew.
  bool ApplyLocationNotice(const Reply& notice);

  // Learns the route changes that came with any reply.
  void ApplyFeed(const Reply& reply);

  // Returns nullptr unless a replica of `shard` is known.
  ShardChannel* FindChannel(ShardId shard);

 private:
  struct RejectedRoute {
    RouteChoice choice;
    TimePoint expires_at;
  };

  RouteKey GetKey(const Call& call) const { return GetRouteKey(hash_seed_, call.request); }
  bool IsHeld(const Call& call) const;
  void ScheduleHoldExpiry();
  bool CheckClock();
  pb::RouteQuery MakeQuery(const Call& call) const;
  std::string ListLocatedShards();
  void ShareScope(pb::RouteUpdate update);
  void SendQuery(pb::RouteQuery query, Call* waiting_call, Duration timeout);
  void EndQuery(bool is_useful);
  bool QueryHostCache(Call& call);
  void ApplySharedScope(pb::RouteUpdate update);
  void ApplyHashSeed(uint64_t hash_seed);

  void ApplyIssueTime(const pb::RouteUpdate& update, TimePoint requested_at);
  bool ApplyLocations(const pb::RouteUpdate& update, ShardId redirecting_shard);
  void ApplyScope(const pb::RouteScope& scope);
  void ApplyRoutes(const pb::RouteUpdate& update, PrefixHash forwarded_prefix_hash);
  bool InsertTableRoute(PrefixHash prefix_hash, const CompactRoute& route);
  void CorrectRoute(const Call& call, const pb::RouteUpdate& update, bool is_redirect);
  RouteChoice FollowShardRoutes(const Call& call, const pb::RouteUpdate& update) const;

  // Every call reads the members up to the start of `cache_`.
  uint64_t hash_seed_ = 0;
  bool has_hash_seed_ = false;
  bool has_seen_full_log_ = false;  // See pb::RouteUpdate.
  uint64_t feed_position_ = 0;
  WriteHolds write_holds_;
  std::vector<std::unique_ptr<ShardChannel>> channels_;  // By shard id, which is dense.
  RouteCache cache_;

  EventLoop& loop_;
  ClusterClock clock_;
  ControlCaller& control_;
  HostCache* const host_cache_;
  bool is_hash_seed_confirmed_ = false;  // By a node, rather than by `host_cache_`.
  Task on_query_done_;

  // Routes that a shard has just denied. The nodes' tables may still have them.
  std::vector<RejectedRoute> rejected_routes_;

  bool is_querying_ = false;
  Timer query_pause_;
  TimePoint first_useless_query_at_;  // Of the current series.
  TimePoint last_useless_query_at_ = TimePoint::min();
  Timer hold_timer_{loop_};
  DeferredTask release_task_{loop_, [this] { on_query_done_(); }};
  TimePoint next_recheck_at_;
  Duration recheck_interval_{};

  // After `reload_threshold_` redirects, reloading the scope is likely to prevent further ones.
  uint32_t redirect_count_ = 0;
  uint32_t reload_threshold_;
};

}  // namespace ridgeway
