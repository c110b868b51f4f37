#include "admin/cut/pinned_cut.h"

#include <algorithm>
#include <map>

#include "admin/environment.h"
#include "base/errors.h"
#include "client/blocking_driver.h"
#include "client/client_core.h"
#include "client/control.h"
#include "protocol/change_cursor.h"
#include "shard/cut/scan_cuts.h"

namespace ridgeway {
namespace {

constexpr Duration kBeginTimeout = 30s;
// Each attempt delays writes, so attempts are far apart compared with their duration.
constexpr Duration kMinBeginInterval = 100ms;
constexpr Duration kMaxBeginInterval = 2s;
// In a large cluster a coordinator's first attempts time out while it connects to every shard.
constexpr size_t kAttemptsPerCoordinator = 6;
// A shard with stalled disks keeps its leader, but counts as leaderless after this many attempts.
constexpr size_t kMaxSilentAttemptCount = 5;

PinnedCut LocateCut(const pb::StatusReply& status, const std::map<ShardId, uint64_t>& cut_ids) {
  std::map<NodeId, std::string> addresses;
  for (const pb::NodeStatus& node : status.nodes()) {
    if (node.state() != pb::NODE_STATE_DOWN) addresses[node.id()] = node.address();
  }
  PinnedCut cut{.cluster_id = status.cluster_id()};
  for (const pb::GroupStatus& group : status.shards()) {
    pb::BeginScanReply::Shard& shard = *cut.shards.add_shards();
    shard.mutable_location()->set_group(group.id());
    if (!cut_ids.contains(group.id())) continue;
    shard.set_cut_id(cut_ids.at(group.id()));
    shard.mutable_location()->set_leader(group.leader());
    for (const NodeId node : group.replicas()) {
      // A follower of an offline shard may lack the last repair.
      if (shard.cut_id() == 0 && node != group.leader()) continue;
      pb::ReplicaLocation& replica = *shard.mutable_location()->add_replicas();
      replica.set_node(node);
      replica.set_address(addresses[node]);
    }
  }
  return cut;
}

// The cache can answer inside the call, which the driver does not permit.
Status CheckClusterPinsSubtrees(Client& client) {
  return client.driver().Await<Status>([](AsyncClient& async_client, const auto& done) {
    async_client.core().RunLater([&core = async_client.core(), done] {
      core.cluster_properties().RequireFeatureVersion(
          kScanCutFeatureVersion, "a scan of more than one page without the admin role", done);
    });
  });
}

// If the coordinator does not answer, advances `attempt_index` to its last attempt.
Result<PinnedCut> TryPinCut(Session& session, const ShardFilter& is_selected, size_t& attempt_index,
                            std::map<ShardId, size_t>& silent_attempt_counts) {
  RIDGEWAY_ASSIGN_OR_RETURN(status, session.GetClusterStatus());
  if (status.shards().empty()) return Status(ErrorCode::kUnavailable, "the cluster has no shards");
  std::map<ShardId, uint64_t> cut_ids;  // Of the selected shards.
  pb::ControlRequest request;
  pb::BeginCutRequest& begin = *request.mutable_relay()->mutable_request()->mutable_begin_cut();
  begin.set_shard_count(status.shards_size());
  std::vector<ShardId> pinned_shards;
  for (pb::GroupStatus& shard : *status.mutable_shards()) {
    if (is_selected && silent_attempt_counts[shard.id()] >= kMaxSilentAttemptCount)
      shard.clear_leader();
    if (is_selected && !is_selected(shard)) {
      begin.add_skipped_shards(shard.id());
    } else if (IsShardServing(shard)) {
      pinned_shards.push_back(shard.id());
    } else if (is_selected && shard.summary().is_offline()) {
      begin.add_skipped_shards(shard.id());
      cut_ids[shard.id()] = 0;  // Its present state, which only a recovery changes.
    } else {
      return Status(
          ErrorCode::kUnavailable,
          fmt::format("shard {} {}", shard.id(),
                      shard.leader() == kNoNode ? "has no leader" : "is being recovered"));
    }
  }
  if (pinned_shards.empty()) {
    if (cut_ids.empty()) return Status(ErrorCode::kUnavailable, "no shard has a leader");
    return LocateCut(status, cut_ids);
  }
  request.mutable_relay()->set_shard(
      pinned_shards[attempt_index / kAttemptsPerCoordinator % pinned_shards.size()]);
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  const Result<pb::ControlReply> reply =
      SendControlRequest(*client, request, session.GetTimeout(kBeginTimeout) / 3);
  if (!reply.ok()) {
    attempt_index += kAttemptsPerCoordinator - 1 - attempt_index % kAttemptsPerCoordinator;
    return reply.status();
  }
  const pb::ShardAdminReply& result = reply->relay();
  for (const ShardId shard : result.silent_shards()) ++silent_attempt_counts[shard];
  if (result.error() != 0) return Status(static_cast<ErrorCode>(result.error()), result.message());
  if (result.cut_ids_size() != std::ssize(pinned_shards)) {
    return Status(ErrorCode::kUnavailable, "a shard was added during the cut");
  }
  for (int index = 0; index < result.cut_ids_size(); ++index) {
    cut_ids[pinned_shards[index]] = result.cut_ids(index);
  }
  PinnedCut cut = LocateCut(status, cut_ids);
  if (const auto cursor = CompleteChangeCursor(result.change_cursor(), cut.cluster_id); cursor.ok())
    cut.change_cursor = FormatChangeCursor(*cursor);
  return cut;
}

}  // namespace

Result<PinnedCut> PinAllShards(Session& session, const ShardFilter& is_selected) {
  const TimePoint deadline = GetEnvironment().Now() + session.GetTimeout(kBeginTimeout);
  Duration interval = kMinBeginInterval;
  std::map<ShardId, size_t> silent_attempt_counts;
  for (size_t attempt_index = 0;; ++attempt_index) {
    Result<PinnedCut> cut = TryPinCut(session, is_selected, attempt_index, silent_attempt_counts);
    if (cut.ok()) return cut;
    if (cut.code() != ErrorCode::kUnavailable || GetEnvironment().Now() + interval > deadline) {
      return AddContext("cannot pin a consistent cut", cut.status());
    }
    GetEnvironment().Sleep(interval);
    interval = std::min(2 * interval, kMaxBeginInterval);
  }
}

Result<PinnedCut> PinSubtree(Session& session, const std::string& subtree_path,
                             bool includes_trash) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  if (const Status support = CheckClusterPinsSubtrees(*client); !support.ok()) {
    if (support.code() != ErrorCode::kVersionMismatch) return support;
    Result<PinnedCut> cut = PinAllShards(session, nullptr);
    if (cut.ok()) cut->subtree_path = subtree_path;
    return cut.code() == ErrorCode::kPermissionDenied ? support : cut;
  }
  pb::ControlRequest request;
  request.mutable_begin_scan()->set_subtree_path(subtree_path);
  request.mutable_begin_scan()->set_includes_trash(includes_trash);
  const uint64_t scan_token = GetEnvironment().GenerateRandom();
  request.mutable_begin_scan()->set_scan_token(scan_token);
  RIDGEWAY_ASSIGN_OR_RETURN(reply, session.SendRequest(request));
  return PinnedCut{
      .subtree_path = subtree_path, .shards = reply.begin_scan(), .scan_token = scan_token};
}

}  // namespace ridgeway
