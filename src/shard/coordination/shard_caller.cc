#include "shard/coordination/shard_caller.h"

#include "base/coverage.h"
#include "shard/state/redirect.h"

namespace ridgeway {
namespace {

// Two shards may redirect to each other during a handover.
constexpr int kMaxHopCount = 64;
constexpr Duration kAbortTimeout = 1s;

pb::Route GetInitialRootRoute() {
  pb::Route route;
  route.set_prefix("/");
  route.set_directory_id(kRootId);
  route.set_shard(kFirstShard);
  return route;
}

// Returns the route of `routes` that serves `key`. A forwarding record gets `used_prefix`.
std::optional<pb::Route> SelectRoute(const RouteList& routes, uint64_t hash_seed,
                                     const RouteKey& key, const std::string& used_prefix) {
  for (pb::Route route : routes) {
    if (route.prefix().empty()) route.set_prefix(used_prefix);
    if (GetRange(route).Contains(GetFragmentHash(hash_seed, key, route.prefix()))) return route;
  }
  return std::nullopt;
}

}  // namespace

struct ShardCaller::RoutedCall {
  std::string path;
  pb::ShardRequest request;
  TimePoint deadline;
  OwnerReplyCallback done;
  pb::Route route;
  int hop_count = 0;
};

void ShardCaller::Call(ShardId shard, const pb::ShardRequest& request, Duration timeout,
                       ShardReplyCallback done, PeerPriority lane) {
  context_.node.caller.Call(
      shard, request.SerializeAsString(), lane, timeout,
      guard_.Wrap([done = std::move(done)](const Result<std::string_view>& bytes) mutable {
        pb::ShardReply reply;
        if (!bytes.ok() || !reply.ParseFromArray(bytes->data(), static_cast<int>(bytes->size()))) {
          reply.Clear();
          reply.set_outcome(pb::ShardReply::CONFLICT);
          reply.set_message("the other shard did not answer");
        }
        done(reply);
      }));
}

void ShardCaller::SendAbort(ShardId shard, const pb::TransactionId& transaction) {
  pb::ShardRequest request;
  *request.mutable_command()->mutable_resolve()->mutable_transaction() = transaction;
  Call(shard, request, kAbortTimeout, [](const pb::ShardReply& /*reply*/) {});
}

pb::Route ShardCaller::FindFirstHop(const RouteKey& key) const {
  const Namespace& name_space = context_.state.name_space;
  const Resolution local = name_space.Resolve(key);
  if (local.owned()) return local.partition->GetRoute(name_space.shard());
  RouteList routes;
  AddRedirectRoutes(name_space, key, {.directory_id = 0}, routes);
  const std::optional<pb::Route> hinted = SelectRoute(routes, name_space.hash_seed(), key, {});
  const std::optional<pb::Route> listed = context_.node.cluster.FindRoute(key);
  if (listed && (!hinted || listed->prefix().size() > hinted->prefix().size())) return *listed;
  return hinted.value_or(GetInitialRootRoute());
}

void ShardCaller::CallOwner(std::string path, pb::ShardRequest request, Duration timeout,
                            OwnerReplyCallback done) {
  pb::Route route = FindFirstHop(GetEntryRouteKey(context_.node.hash_seed, path));
  CallNextHop(std::make_unique<RoutedCall>(RoutedCall{std::move(path), std::move(request),
                                                      context_.loop.Now() + timeout,
                                                      std::move(done), std::move(route)}));
}

void ShardCaller::CallNextHop(std::unique_ptr<RoutedCall> call) {
  const uint64_t hash_seed = context_.node.hash_seed;
  RoutedCall& current = *call;
  const RouteKey key = GetEntryRouteKey(hash_seed, current.path);
  current.request.set_route_directory_id(current.route.directory_id());
  current.request.set_route_hash(GetFragmentHash(hash_seed, key, current.route.prefix()));
  auto on_reply = [this, hash_seed, key, call = std::move(call)](const auto& reply) mutable {
    if (reply.outcome() != pb::ShardReply::NOT_OWNER || ++call->hop_count == kMaxHopCount ||
        context_.loop.Now() >= call->deadline) {
      return call->done(call->route.shard(), reply);
    }
    RIDGEWAY_COVER("shard.call_redirected");
    call->route = SelectRoute(reply.routes(), hash_seed, key, call->route.prefix())
                      .value_or(GetInitialRootRoute());
    CallNextHop(std::move(call));
  };
  Call(current.route.shard(), current.request, current.deadline - context_.loop.Now(),
       std::move(on_reply));
}

}  // namespace ridgeway
