#include "client/routing/router.h"

#include <set>

#include "base/coverage.h"
#include "base/injected_bug.h"
#include "base/path.h"
#include "base/prefetch.h"
#include "client/flow/backoff.h"
#include "client/routing/shared_scopes.h"
#include "routing/announced_routes.h"
#include "routing/packed_locations.h"
#include "routing/route_feed.h"
#include "routing/route_table.h"

namespace ridgeway {
namespace {

// From this many redirects on, a call bypasses the cache and follows only what shards say about
// their own state, which converges whatever the tables and other calls put into the cache.
constexpr uint32_t kGuidedRedirectCount = 10;

constexpr size_t kMaxRejectedRouteCount = 16;
constexpr Duration kRejectionDuration = 2s;
constexpr Duration kQueryTimeout = 60s;
// For a query that no call waits for: a lost one is a sign of overload, and is repeated once.
constexpr Duration kOptionalQueryTimeout = 200ms;
// A reply that waited in a socket for longer, as it does while a blocking client is idle, is
// obsolete.
constexpr Duration kMaxReplyAge = 10s;
constexpr Duration kMinQueryPauseLimit = 50ms;
constexpr Duration kMinRecheckInterval = 100ms;
constexpr Duration kMaxRecheckInterval = 4s;
constexpr uint32_t kMinReloadThreshold = 8;
constexpr uint32_t kMaxReloadThreshold = 1024;

bool IsUsableRoute(const pb::Route& route) {
  return IsValidRoute(ToCompactRoute(route)) &&
         (route.prefix().empty() || IsCanonicalPath(route.prefix()));
}

bool IsWholeNamespace(const pb::RouteScope& scope) {
  return scope.prefix_hash() == kRootPrefixHash &&
         HashRange{scope.first_hash(), scope.last_hash()}.IsFull();
}

}  // namespace

Router::Router(EventLoop& loop, ControlCaller& control, HostCache* host_cache,
               size_t max_route_count, Task on_query_done)
    : cache_(max_route_count, loop.GenerateRandom()),
      loop_(loop),
      clock_(loop),
      control_(control),
      host_cache_(host_cache),
      on_query_done_(std::move(on_query_done)),
      query_pause_(loop),
      reload_threshold_(kMinReloadThreshold) {}

void Router::ForgetCluster() {
  has_hash_seed_ = is_hash_seed_confirmed_ = false;
  feed_position_ = 0;
  write_holds_ = {};
  cache_.Clear();
  clock_.Invalidate();
  rejected_routes_.clear();
  // The channels stay, because timers refer to them.
  for (const std::unique_ptr<ShardChannel>& channel : channels_) {
    if (channel != nullptr) channel->replicas.Clear();
  }
  // The pause may be that of QueryHostCache, whose scope must not be applied.
  if (query_pause_.IsRunning()) query_pause_.Start(0s, [this] { EndQuery(true); });
}

ShardChannel* Router::FindChannel(ShardId shard) {
  ShardChannel* const channel = shard < channels_.size() ? channels_[shard].get() : nullptr;
  return channel == nullptr || channel->replicas.addresses().empty() ? nullptr : channel;
}

void Router::PrefetchChannelPointer(const Call& call) const {
  const ShardId shard = call.progress.route.route.shard;
  if (shard < channels_.size()) PrefetchLine(&channels_[shard]);
}

void Router::PrefetchChannel(const Call& call) const {
  const ShardId shard = call.progress.route.route.shard;
  if (shard < channels_.size() && channels_[shard])
    channels_[shard]->PrefetchClassState(call.GetRequestClass());
}

void Router::ChooseRoute(Call& call) const {
  if (call.progress.redirect_count >= kGuidedRedirectCount) return;
  call.progress.route = cache_.FindRoute(hash_seed_, GetKey(call));
}

ShardChannel* Router::ResolveCall(Call& call) {
  if (!has_hash_seed_) return nullptr;
  call.request.feed_position = feed_position_;
  const Call::Progress& progress = call.progress;
  const bool needs_scope = !cache_.IsFullyCovered() && !progress.has_queried_route &&
                           progress.redirect_count < kGuidedRedirectCount;
  if (needs_scope && !cache_.IsCovered(hash_seed_, GetKey(call))) return nullptr;
  if (call.GetRequestClass() == RequestClass::kWrite && (!CheckClock() || IsHeld(call))) {
    return nullptr;
  }
  if (call.request.operation == Operation::kRename) {
    const RouteKey key = GetEntryRouteKey(hash_seed_, call.request.destination);
    call.progress.destination_shard = cache_.FindRoute(hash_seed_, key).route.shard;
  }
  return FindChannel(progress.route.route.shard);
}

bool Router::IsHeld(const Call& call) const {
  return !write_holds_.empty() && call.GetRequestClass() == RequestClass::kWrite &&
         write_holds_.Contains(HashPrefix(GetKey(call).directory), call.progress.route.route.shard);
}

void Router::ScheduleHoldExpiry() {
  if (write_holds_.empty() || hold_timer_.IsRunning()) return;
  hold_timer_.Start(write_holds_.GetNextExpiry() - loop_.Now(), [this] {
    write_holds_.RemoveExpired(loop_.Now());
    ScheduleHoldExpiry();
    release_task_.Schedule();
  });
}

// Returns whether the clock is usable. A client that keeps writing never waits for its refresh.
bool Router::CheckClock() {
  const TimePoint now = loop_.Now();
  if (!clock_.IsSynchronized(now)) return false;
  if (clock_.TryStartRefresh(now)) ProbeCluster();
  return true;
}

pb::RouteQuery Router::MakeQuery(const Call& call) const {
  const RouteKey key = GetKey(call);
  pb::RouteQuery query;
  // Only the admin role may send a longer query. An ancestor's shard redirects the call.
  constexpr size_t kMaxDirectoryBytes = kMaxRequestFrameBytes - 256;
  // Without the seed, the node must hash the last name.
  std::string_view directory = has_hash_seed_ ? key.directory : call.request.path;
  if (directory.size() > kMaxDirectoryBytes) {
    directory = directory.substr(0, directory.rfind('/', kMaxDirectoryBytes));
  }
  query.set_directory(directory.data(), directory.size());
  query.set_hash(key.hash);
  query.set_shard(call.progress.route.route.shard);
  // The first answer must not wait for routes that the client may never use. And a cache that is
  // too small for the table would evict most of a large scope unused.
  query.set_max_scope_route_count(
      cache_.HasScopes() && !cache_.IsTooSmall() ? kMaxScopeRouteCount : kSmallScopeRouteCount);
  return query;
}

void Router::QueryRoute(Call& call) {
  if (IsHeld(call)) {
    RIDGEWAY_COVER("client.write_held");
    return;
  }
  if (is_querying_) return;
  pb::RouteQuery query = MakeQuery(call);
  query.set_omit_scope(cache_.IsCovered(hash_seed_, GetKey(call)));
  if (!query.omit_scope() && QueryHostCache(call)) return;
  SendQuery(std::move(query), &call, kQueryTimeout);
}

// A write asks a node: it cannot leave a shard that an obsolete route has led it to.
bool Router::QueryHostCache(Call& call) {
  if (host_cache_ == nullptr || call.GetRequestClass() == RequestClass::kWrite ||
      call.progress.has_queried_route) {
    return false;
  }
  std::optional<pb::RouteUpdate> update = LoadSharedScope(*host_cache_, GetKey(call).directory);
  if (!update || (has_hash_seed_ && update->hash_seed() != hash_seed_)) return false;
  is_querying_ = call.progress.has_queried_route = true;
  // Not at once: the other calls of this iteration have chosen their routes without the scope.
  query_pause_.Start(0s, [this, update = *std::move(update)]() mutable {
    ApplySharedScope(std::move(update));
    EndQuery(true);
  });
  return true;
}

void Router::ApplySharedScope(pb::RouteUpdate update) {
  if (!std::exchange(has_hash_seed_, true)) hash_seed_ = update.hash_seed();
  if (update.hash_seed() != hash_seed_) return;
  for (pb::GroupLocation& location : *update.mutable_groups()) {
    if (FindChannel(location.group()) != nullptr) location.Clear();  // Ours may be newer.
  }
  cache_.EvictIfFull();
  ApplyLocations(update, kControllerGroup);
  ApplyScope(update.scope());
  // The next replies then bring the changes since the scope was stored.
  if (feed_position_ == 0 || update.feed_position() < feed_position_) {
    feed_position_ = update.feed_position();
  }
}

// The host's cache may be from a former cluster with the same addresses and credentials.
void Router::ApplyHashSeed(uint64_t hash_seed) {
  if (std::exchange(is_hash_seed_confirmed_, true)) return;
  if (std::exchange(has_hash_seed_, true) && hash_seed != hash_seed_) {
    DiscardSharedScopes(*host_cache_);
    cache_.Clear();
    feed_position_ = 0;
  }
  hash_seed_ = hash_seed;
}

void Router::ProbeCluster() { SendQuery({}, nullptr, kQueryTimeout); }

void Router::RecheckRoute(const Call& call) {
  const TimePoint now = loop_.Now();
  if (is_querying_ || now < next_recheck_at_) return;
  const bool is_new_failure = now > next_recheck_at_ + kMaxRecheckInterval;
  recheck_interval_ = std::clamp(is_new_failure ? Duration::zero() : 2 * recheck_interval_,
                                 kMinRecheckInterval, kMaxRecheckInterval);
  next_recheck_at_ = now + recheck_interval_ / 2 + loop_.GenerateDuration(recheck_interval_ / 2);
  pb::RouteQuery query = MakeQuery(call);
  query.set_omit_scope(
      true);  // All clients of an unresponsive shard ask, so the reply must be small.
  SendQuery(std::move(query), nullptr, kOptionalQueryTimeout);
}

std::string Router::ListLocatedShards() {
  std::string bitmap;
  for (ShardId shard = kFirstShard; shard < channels_.size(); ++shard) {
    if (FindChannel(shard) != nullptr) AddToShardBitmap(shard, bitmap);
  }
  return bitmap;
}

// Another process lacks the locations that the node has left out for this one.
void Router::ShareScope(pb::RouteUpdate update) {
  std::set<ShardId> shards;
  const auto add_shard = [&](PrefixHash, const CompactRoute& route) { shards.insert(route.shard); };
  DecodePackedRoutes(update.scope().packed_routes(), add_shard);
  DecodeRouteHints(update.scope().packed_hints(), add_shard);
  for (const pb::GroupLocation& location : update.groups()) shards.erase(location.group());
  for (const ShardId shard : shards) {
    const ShardChannel* const channel = FindChannel(shard);
    if (channel == nullptr) continue;
    pb::GroupLocation& location = *update.add_groups();
    location.set_group(shard);
    location.set_recorded_term(channel->required_entry.term);
    location.set_recorded_index(channel->required_entry.index);
    for (const Address& address : channel->replicas.addresses()) {
      pb::ReplicaLocation& replica = *location.add_replicas();
      replica.set_node(location.replicas_size());
      replica.set_address(address.ToString());
      if (address == channel->replicas.GetLeader()) location.set_leader(replica.node());
    }
  }
  StoreSharedScope(update, *host_cache_);
}

void Router::SendQuery(pb::RouteQuery query, Call* waiting_call, Duration timeout) {
  if (std::exchange(is_querying_, true)) return;
  if (!query.directory().empty() && !query.omit_scope())
    query.set_located_shards(ListLocatedShards());
  pb::ControlRequest request;
  *request.mutable_route_query() = std::move(query);
  const Dispatcher* const owner = waiting_call != nullptr ? waiting_call->owner : nullptr;
  control_.SendRequest(
      request, timeout,
      [this, call = waiting_call, owner, request,
       sent_at = loop_.Now()](Result<pb::ControlReply> reply) {
        if (!reply.ok() || !reply->has_routes()) return EndQuery(false);
        UnpackLocations(*reply->mutable_routes());
        const pb::RouteUpdate& update = reply->routes();
        ApplyHashSeed(update.hash_seed());
        if (host_cache_ != nullptr && update.has_scope() && loop_.Now() - sent_at < kMaxReplyAge) {
          ShareScope(update);
        }
        cache_.EvictIfFull();
        ApplyIssueTime(update, sent_at);
        ApplyLocations(update, kControllerGroup);
        if (update.has_scope()) ApplyScope(update.scope());
        // Only a scope of the whole namespace makes the earlier changes redundant.
        if (feed_position_ == 0 || (update.has_scope() && IsWholeNamespace(update.scope()))) {
          feed_position_ = update.feed_position();
        }
        // The shard of an obsolete route may be unable to correct it.
        const pb::RouteQuery& query = request.route_query();
        for (const pb::Route& owner : update.table_routes()) {
          if (query.directory().empty() || !IsCanonicalPath(owner.prefix())) continue;
          cache_.RemoveHidingRoutes(hash_seed_, {query.directory(), query.hash()}, owner);
        }
        ApplyRoutes(update, kRootPrefixHash);
        // The call may have been reused. A call asks once, since a node may withhold the scope.
        if (call != nullptr && call->owner == owner &&
            call->progress.state == Call::State::kAwaitingRoute &&
            MakeQuery(*call).directory() == query.directory()) {
          call->progress.has_queried_route = true;
        }
        EndQuery(clock_.IsSynchronized(loop_.Now()) &&
                 (query.shard() == 0 || FindChannel(query.shard()) != nullptr));
      });
}

// A query that did not help would be repeated at once, so it is followed by a pause, which grows
// while such queries follow each other.
void Router::EndQuery(bool is_useful) {
  if (!is_useful) {
    RIDGEWAY_COVER("client.useless_route_query");
    const TimePoint now = loop_.Now();
    if (now > last_useless_query_at_ + 2 * kMaxCallBackoff) first_useless_query_at_ = now;
    last_useless_query_at_ = now;
    const Duration limit =
        std::max(kMinQueryPauseLimit, GetBackoffLimit(now - first_useless_query_at_));
    return query_pause_.Start(limit / 5 + loop_.GenerateDuration(limit * 4 / 5),
                              [this] { EndQuery(true); });
  }
  is_querying_ = false;
  on_query_done_();
}

void Router::ApplyIssueTime(const pb::RouteUpdate& update, TimePoint requested_at) {
  if (update.issue_time_us() != 0 && loop_.Now() - requested_at < kMaxReplyAge) {
    clock_.Synchronize(update.issue_time_us());
  }
}

bool Router::ApplyLocations(const pb::RouteUpdate& update, ShardId redirecting_shard) {
  // The redirect of a node in a conflict may be from either history. Its addresses are only hints.
  const bool is_current = !update.has_map_conflict() && control_.AdvanceMapEntry(update);
  bool names_leader = false;
  for (const pb::GroupLocation& location : update.groups()) {
    if (location.group() < kFirstShard || location.group() > kMaxShard) continue;
    const bool is_new = FindChannel(location.group()) == nullptr;
    if (is_new && update.has_map_conflict()) continue;
    if (location.group() >= channels_.size()) channels_.resize(location.group() + 1);
    std::unique_ptr<ShardChannel>& channel = channels_[location.group()];
    if (channel == nullptr) {
      channel = std::make_unique<ShardChannel>(location.group());
      channel->is_out_of_space = has_seen_full_log_;
    }
    if (is_new || (is_current && location.recorded_term() != 0) ||
        control_.has_taken_history_of_seed())
      channel->required_entry = {location.recorded_term(), location.recorded_index()};
    ReplicaSet& replicas = channel->replicas;
    const bool is_redirect = location.group() == redirecting_shard;
    names_leader |= replicas.ApplyLocation(location, is_redirect) && is_redirect;
    for (const Address& node : replicas.addresses()) control_.AddNode(node);
  }
  if (update.has_full_log()) {
    has_seen_full_log_ = true;
    for (const std::unique_ptr<ShardChannel>& channel : channels_) {
      if (channel != nullptr) channel->is_out_of_space = true;
    }
  }
  return names_leader;
}

void Router::ApplyScope(const pb::RouteScope& scope) {
  size_t changed_count = 0;
  const auto insert_route = [&](PrefixHash prefix_hash, const CompactRoute& route) {
    if (InsertTableRoute(prefix_hash, route)) ++changed_count;
  };
  const bool has_rejected_route =
      !rejected_routes_.empty() && loop_.Now() < rejected_routes_.back().expires_at;
  const size_t added_count =
      cache_.AddScope(scope, insert_route, /*adds_new_hints=*/!has_rejected_route);
  changed_count += added_count;
  redirect_count_ = 0;
  reload_threshold_ =
      std::clamp(changed_count >= reload_threshold_ ? reload_threshold_ / 2 : reload_threshold_ * 2,
                 kMinReloadThreshold, kMaxReloadThreshold);
}

bool Router::InsertTableRoute(PrefixHash prefix_hash, const CompactRoute& route) {
  const bool is_rejected =
      std::ranges::any_of(rejected_routes_, [&](const RejectedRoute& rejected) {
        const CompactRoute& denied = rejected.choice.route;
        return GetPrefixKey(rejected.choice.prefix_hash) == GetPrefixKey(prefix_hash) &&
               loop_.Now() < rejected.expires_at &&
               (IsHint(route) ? denied.shard == route.shard : HaveSameOwner(denied, route)) &&
               route.range.Contains(rejected.choice.hash);
      });
  return !is_rejected && cache_.InsertRoute(prefix_hash, route, RouteCache::Source::kTable);
}

void Router::ApplyRoutes(const pb::RouteUpdate& update, PrefixHash forwarded_prefix_hash) {
  for (const pb::Route& route : update.table_routes()) {
    if (IsUsableRoute(route)) InsertTableRoute(HashPrefix(route.prefix()), ToCompactRoute(route));
  }
  const bool is_forwarded =
      !update.shard_routes().empty() && update.shard_routes(0).prefix().empty();
  DecodePackedRoutes(update.packed_fragments(),
                     [&](PrefixHash prefix_hash, const CompactRoute& route) {
                       cache_.InsertRoute(is_forwarded ? forwarded_prefix_hash : prefix_hash, route,
                                          RouteCache::Source::kShard);
                     });
  for (const pb::Route& route : update.shard_routes()) {
    if (!IsUsableRoute(route)) continue;
    cache_.InsertRoute(route.prefix().empty() ? forwarded_prefix_hash : HashPrefix(route.prefix()),
                       ToCompactRoute(route), RouteCache::Source::kShard);
  }
}

void Router::ApplyFeed(const Reply& reply) {
  // Announced routes come without a new position.
  if (reply.feed_position == 0 || reply.feed_position < feed_position_) return;
  feed_position_ = reply.feed_position;
  cache_.EvictIfFull();
  DecodePackedRoutes(reply.feed_routes, [&](PrefixHash prefix_hash, const CompactRoute& route) {
    if (route.directory_id == kWriteHoldId) {
      write_holds_.Renew(prefix_hash, route.shard, loop_.Now(), route.version);
    } else if (route.directory_id == kWithdrawnRouteId) {
      cache_.MarkWithdrawn(prefix_hash, route);
    } else if (InsertTableRoute(prefix_hash, route) && !write_holds_.empty()) {
      release_task_.Schedule();
    }
  });
  ScheduleHoldExpiry();
}

bool Router::ApplyLocationNotice(const Reply& notice) {
  pb::RouteUpdate update;
  if (!update.ParseFromArray(notice.routes.data(), static_cast<int>(notice.routes.size())) ||
      update.groups().empty() || update.has_map_conflict()) {
    return false;
  }
  const pb::GroupLocation& location = update.groups(0);
  ShardChannel* const channel = FindChannel(location.group());
  const RequiredEntry entry{location.recorded_term(), location.recorded_index()};
  if (channel == nullptr || entry <= channel->required_entry) return false;
  const Address previous_leader = channel->replicas.GetLeader();
  ApplyLocations(update, channel->shard);
  channel->required_entry = entry;  // Even if the node's map lags behind the client's.
  return channel->replicas.GetLeader() != previous_leader;
}

bool Router::ApplyReply(Call& call, const Reply& reply) {
  pb::RouteUpdate update;
  if (!update.ParseFromArray(reply.routes.data(), static_cast<int>(reply.routes.size()))) {
    update.Clear();
  }
  if (update.hash_seed() != 0) ApplyHashSeed(update.hash_seed());
  cache_.EvictIfFull();
  ApplyIssueTime(update, call.binding.sent_at);
  const bool names_leader = ApplyLocations(update, reply.disposition == Disposition::kNotLeader
                                                       ? call.binding.channel->shard
                                                       : kControllerGroup);
  const bool is_redirect = reply.disposition == Disposition::kNotOwner;
  CorrectRoute(call, update, is_redirect);
  if (!is_redirect) return names_leader;

  call.progress.is_redirect_deeper = false;
  for (const pb::Route& route : update.shard_routes()) {
    if (route.prefix().size() <= call.progress.max_redirect_prefix_bytes) continue;
    call.progress.max_redirect_prefix_bytes = route.prefix().size();
    call.progress.is_redirect_deeper = !IsBugInjected("trash_redirects_back_off");
  }
  if (++call.progress.redirect_count >= kGuidedRedirectCount) {
    RIDGEWAY_COVER("client.guided_redirect");
    call.progress.route = FollowShardRoutes(call, update);
  }
  if (call.progress.redirect_count == 1 && ++redirect_count_ >= reload_threshold_) {
    SendQuery(MakeQuery(call), nullptr, kOptionalQueryTimeout);
  }
  return false;
}

// The route that was used stays if the update overrides it for this key, as the fragments of a
// delegated directory override the route of their ancestor, which is still right for other keys.
void Router::CorrectRoute(const Call& call, const pb::RouteUpdate& update, bool is_redirect) {
  const RouteChoice& used = call.progress.route;
  ApplyRoutes(update, used.prefix_hash);
  const bool is_confirmed = std::ranges::any_of(update.shard_routes(), [&](const pb::Route& route) {
    return HaveSameOwner(ToCompactRoute(route), used.route);
  });
  if (!is_redirect && (update.shard_routes().empty() || is_confirmed)) return;
  const RouteChoice next = cache_.FindRoute(hash_seed_, GetKey(call));
  if (next.prefix_hash != used.prefix_hash || !HaveSameOwner(next.route, used.route)) return;

  cache_.RemoveRoute(used);
  if (rejected_routes_.size() == kMaxRejectedRouteCount) {
    rejected_routes_.erase(rejected_routes_.begin());
  }
  rejected_routes_.push_back({used, loop_.Now() + kRejectionDuration});
  // Older versions can now fill the gap. During a handover they lead back to the source, which is
  // better than an ancestor's shard.
  ApplyRoutes(update, used.prefix_hash);
}

RouteChoice Router::FollowShardRoutes(const Call& call, const pb::RouteUpdate& update) const {
  const RouteKey key = GetKey(call);
  RouteChoice best{.hash = GetFragmentHash(hash_seed_, key, "/")};
  int64_t best_prefix_bytes = -1;
  for (const pb::Route& route : update.shard_routes()) {
    const std::string& prefix = route.prefix();
    if (!IsUsableRoute(route) || std::ssize(prefix) <= best_prefix_bytes) continue;
    RouteChoice choice = call.progress.route;
    choice.route = ToCompactRoute(route);
    if (prefix.empty()) {
      // Only rising versions guarantee that a chain of forwarding records ends.
      if (route.version() <= call.progress.route.route.version) continue;
    } else {
      if (!HasPathPrefix(key.directory, prefix)) continue;
      choice.prefix_hash = HashPrefix(prefix);
      choice.hash = GetFragmentHash(hash_seed_, key, prefix);
    }
    if (!choice.route.range.Contains(choice.hash)) continue;
    best = choice;
    best_prefix_bytes = std::ssize(prefix);
  }
  return best;
}

}  // namespace ridgeway
