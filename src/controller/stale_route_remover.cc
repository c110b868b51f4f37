#include "controller/stale_route_remover.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/path.h"
#include "controller/call_reply.h"
#include "protocol/shard.pb.h"

namespace ridgeway {
namespace {

// Exceeds an election, and the time until a new leader of the controller has the reports.
constexpr int kOutageIntervalCount = 8;
constexpr size_t kRoutesPerShardAndInterval = 32;
constexpr Duration kCallTimeout = 10s;  // Outlasts a commit on a slow disk.

}  // namespace

void StaleRouteRemover::CheckRoutes() {
  const TimePoint now = context_.loop.Now();
  const Duration interval = GetReportInterval(editor_.map().nodes().size());
  timer_.Start(interval, [this] { CheckRoutes(); });
  for (ShardId shard = kFirstShard; shard <= editor_.map().GetShardCount(); ++shard) {
    if (reports_.FindGroup(shard) != nullptr) {
      outages_.erase(shard);
      continue;
    }
    Outage& outage = outages_.try_emplace(shard, Outage{now}).first->second;
    if (now - outage.start_time >= kOutageIntervalCount * interval) CheckShard(shard, outage);
  }
}

void StaleRouteRemover::CheckShard(ShardId shard, Outage& outage) {
  const ClusterMap::ShardRoutes& known = editor_.map().GetShardRoutes(shard);
  if (std::exchange(outage.route_version, known.version) != known.version) {
    outage.unchecked_keys.clear();
    for (const auto& [key, route] : known.routes) {
      if (!IsRootPath(route.prefix())) outage.unchecked_keys.push_back(key);
    }
  }
  for (size_t count = std::min(outage.unchecked_keys.size(), kRoutesPerShardAndInterval); count > 0;
       --count) {
    const auto route = known.routes.find(outage.unchecked_keys.front());
    outage.unchecked_keys.pop_front();
    if (route != known.routes.end()) CheckRoute(route->second, known.version);
  }
}

void StaleRouteRemover::CheckRoute(const pb::Route& route, uint64_t route_version) {
  const std::optional<pb::Route> parent =
      context_.view.FindRoute(GetEntryRouteKey(context_.cluster.hash_seed(), route.prefix()));
  if (!parent || outages_.contains(parent->shard())) {
    return OnRouteChecked(route, route_version, ErrorCode::kUnavailable);
  }
  // A hint of version 0 changes nothing. It fails with not_found if the path has no such directory.
  pb::ShardRequest request;
  (*request.mutable_command()->mutable_update_hints()->add_routes() = route).clear_version();
  auto on_reply = [this, route, route_version](const Result<std::string_view>& bytes) {
    const Result<pb::ShardReply> reply = ParseCallReply<pb::ShardReply>(bytes);
    const bool is_final = reply.ok() && (reply->outcome() == pb::ShardReply::OK ||
                                         reply->outcome() == pb::ShardReply::FAILED);
    OnRouteChecked(route, route_version,
                   is_final ? static_cast<ErrorCode>(reply->error()) : ErrorCode::kUnavailable);
  };
  context_.caller.Call(parent->shard(), request.SerializeAsString(), PeerPriority::kBulk,
                       kCallTimeout, guard_.Wrap(std::move(on_reply)));
}

void StaleRouteRemover::OnRouteChecked(const pb::Route& route, uint64_t route_version,
                                       ErrorCode result) {
  const auto outage = outages_.find(route.shard());
  const ClusterMap::ShardRoutes& known = editor_.map().GetShardRoutes(route.shard());
  if (result == ErrorCode::kOk || outage == outages_.end() || known.version != route_version)
    return;
  if (result != ErrorCode::kNotFound) {
    outage->second.unchecked_keys.emplace_back(route.directory_id(), route.first_hash());
    return;
  }
  // It is a part of the change that the shard will report when it has applied the transaction.
  RIDGEWAY_COVER("controller.stale_route_removed");
  pb::RouteDelta delta;
  delta.set_shard(route.shard());
  delta.set_base_version(known.version);
  delta.set_version(known.version);
  delta.set_base_part_count(known.part_count);
  delta.set_part_count(known.part_count + 1);
  pb::Route& removed = *delta.add_removed();
  removed.set_directory_id(route.directory_id());
  removed.set_first_hash(route.first_hash());
  editor_.PutRoutes(std::move(delta));
}

}  // namespace ridgeway
