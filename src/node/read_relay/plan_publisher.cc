#include "node/read_relay/plan_publisher.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <cmath>

#include "base/coverage.h"
#include "node/read_relay/peer_load_sampler.h"

namespace ridgeway {

PlanPublisher::PlanPublisher(EventLoop& loop, PeerMessenger& messenger, MapCopy& cluster)
    : loop_(loop),
      messenger_(messenger),
      cluster_(cluster),
      job_(loop.GetScheduler(), WorkClass::kLookup, kNodeService, [this] { return SendSlice(); }) {}

Address PlanPublisher::GetAddress(NodeId node) const {
  const pb::NodeRecord* const record = cluster_.map().FindNode(node);
  if (record == nullptr) return {};
  const Result<Address> address = Address::Parse(record->address());
  return address.ok() ? *address : Address();
}

std::vector<NodeId> PlanPublisher::PublishPlan(ShardId shard, ReadDemand demand,
                                               const absl::btree_set<NodeId>& excluded_nodes,
                                               const absl::btree_set<NodeId>& loaded_nodes) {
  const pb::GroupRecord* group = cluster_.map().FindGroup(shard);
  if (group == nullptr) return {};
  const std::vector<NodeId> replicas = GetReplicaNodes(*group);
  std::vector<NodeId> targets;
  std::vector<NodeId> relays;
  for (const NodeId node : GetLivePeers(cluster_.map(), messenger_.local_node())) {
    if (excluded_nodes.contains(node) || IsUnresponsive(node)) continue;
    if (absl::c_linear_search(group->observed().voters(), node)) targets.push_back(node);
    if (!absl::c_linear_search(replicas, node)) relays.push_back(node);
  }
  // A loaded follower still serves batches and replicates the writes, so relays take its reads.
  const auto is_loaded = [&](NodeId node) { return loaded_nodes.contains(node); };
  if (!absl::c_all_of(relays, is_loaded)) std::erase_if(targets, is_loaded);
  demand.follower_count = targets.size();
  demand.max_relay_count = std::min(relays.size(), ReadPlan::kMaxTargetCount - targets.size());
  const ReadDivision division = DivideReads(demand);

  const auto get_weight = [](double fraction) {
    return static_cast<uint32_t>(std::lround(fraction * ReadPlan::kTotalWeight));
  };
  ReadPlan plan{.shard = shard, .leader_weight = get_weight(division.leader_fraction)};
  plan.follower_weight =
      get_weight(division.leader_fraction + division.follower_fraction) - plan.leader_weight;
  if (plan.follower_weight == 0) targets.clear();
  plan.follower_count = targets.size();
  if (division.relay_count > 0) SortRelayCandidates(shard, loaded_nodes, relays);
  relays.resize(division.relay_count);
  absl::c_sort(relays);  // Neighbouring addresses have a shorter encoding.
  targets.insert(targets.end(), relays.begin(), relays.end());
  for (const NodeId node : targets) plan.targets.push_back(GetAddress(node));
  ++published_count_;
  Broadcast(std::move(plan));
  return targets;
}

// Loaded nodes and the replicas of hot shards come last, after the targets of other plans. A shard
// yields only to the plans of lower shards, so two plans never move to the same free nodes and
// back.
void PlanPublisher::SortRelayCandidates(ShardId shard, absl::btree_set<NodeId> loaded_nodes,
                                        std::vector<NodeId>& candidates) const {
  absl::flat_hash_map<Address, size_t> plan_counts;
  for (const ReadPlan& plan : cluster_.GetHotShards().plans()) {
    const pb::GroupRecord* group = cluster_.map().FindGroup(plan.shard);
    if (plan.targets.empty() || group == nullptr) continue;
    for (const NodeId node : GetReplicaNodes(*group)) loaded_nodes.insert(node);
    if (plan.shard >= shard) continue;
    for (const Address& target : plan.targets) ++plan_counts[target];
  }
  std::vector<std::tuple<bool, size_t, NameHash, NodeId>> ranks;
  ranks.reserve(candidates.size());
  for (const NodeId node : candidates) {
    ranks.emplace_back(loaded_nodes.contains(node), plan_counts[GetAddress(node)],
                       HashName(shard, std::to_string(node)), node);
  }
  absl::c_sort(ranks);
  absl::c_transform(ranks, candidates.begin(), [](const auto& rank) { return std::get<3>(rank); });
}

void PlanPublisher::AnnounceLeadership(ShardId shard) {
  const ReadPlan* const plan = cluster_.hot_shards().FindPlan(shard);
  Broadcast(plan != nullptr ? *plan : ReadPlan{.shard = shard});
}

bool PlanPublisher::IsUnresponsive(NodeId node) const {
  const HotShardTable& table = cluster_.GetHotShards();
  return table.FindAnyPlan(ReadPlan::kUnresponsiveLeaderKey) != nullptr &&
         table.IsUnresponsive(GetAddress(node), loop_.Now());
}

void PlanPublisher::ReportUnresponsiveLeader(NodeId leader) {
  if (leader == kNoNode || IsUnresponsive(leader)) return;
  RIDGEWAY_COVER("relay.unresponsive_leader_reported");
  spdlog::info("event=unresponsive_leader node={}", leader);
  Broadcast({.shard = ReadPlan::kUnresponsiveLeaderKey, .leader = GetAddress(leader)});
}

void PlanPublisher::MergePlans(std::string_view encoded) {
  cluster_.hot_shards().MergePlans(encoded, loop_.Now());
  if (!IsUnresponsive(messenger_.local_node())) return;
  RIDGEWAY_COVER("relay.unresponsive_report_withdrawn");
  Broadcast({.shard = ReadPlan::kUnresponsiveLeaderKey});
}

void PlanPublisher::Broadcast(ReadPlan plan) {
  if (plan.shard != ReadPlan::kUnresponsiveLeaderKey)
    plan.leader = GetAddress(messenger_.local_node());
  const TimePoint now = loop_.Now();
  HotShardTable& table = cluster_.hot_shards();
  // The wall time orders this plan after one of a former leader that this node has missed.
  const auto wall_time_ms =
      static_cast<uint64_t>(std::max<int64_t>(loop_.GetWallTimeNs(), 0) / 1'000'000);
  plan.version = std::max(table.GetVersion(plan.shard) + 1, wall_time_ms);
  plan.expiry = now + ReadPlan::kLifetime;
  PendingBroadcast& broadcast = broadcasts_[plan.shard];
  broadcast = {.remaining_peers = GetLivePeers(cluster_.map(), messenger_.local_node())};
  AppendReadPlan(plan, now, broadcast.plan);
  table.MergePlans(broadcast.plan, now);
  job_.Wake();
}

// Uses the connections: a node that missed a plan would hand out the previous one.
bool PlanPublisher::SendSlice() {
  constexpr size_t kMessagesPerSlice = 8;
  auto& [plan, peers] = broadcasts_.begin()->second;
  for (size_t count = 0; count < kMessagesPerSlice && !peers.empty(); ++count, peers.pop_back()) {
    SendHotReadMessage(messenger_, peers.back(), PeerPriority::kUrgent, HotReadMessage::kReadPlans,
                       {}, plan);
  }
  if (peers.empty()) broadcasts_.erase(broadcasts_.begin());
  return !broadcasts_.empty();
}

}  // namespace ridgeway
