#include <fmt/format.h>

#include <algorithm>

#include "controller/balancer/planning_round.h"

// Takes load off nodes that stay both busy and above the others, with the cheapest action that
// helps: a leader transfer, the move of a partition, or the split of one that is the hot spot.
namespace ridgeway {
namespace {

using Node = ClusterModel::Node;
using Partition = ClusterModel::Partition;
using Shard = ClusterModel::Shard;

constexpr size_t kMaxNodesPerRound = 32;
constexpr size_t kMaxDestinationCount = 4;
// Of the mean node's load. A move may gain less only if its partition is about average for its
// shard.
constexpr double kMinGainFraction = 0.04;
// The cost of a move: one redirect for each client of a large cluster, and the copy.
constexpr double kRedirectCpuSeconds = 0.2;
constexpr double kCopyCpuSecondsPerEntry = 3e-6;
constexpr double kSaturatedCpu = 0.8;
constexpr Duration kUnrelievedDelay = 5s;

// How much the busier of two nodes improves if `cpu` moves from `source` to `destination`.
double ComputeGain(const Node& source, const Node& destination, double cpu) {
  return std::min(cpu, source.cpu - destination.cpu - cpu);
}

// Less than half would mostly move the problem.
bool IsEfficient(double gain, double cpu) { return gain >= cpu / 2; }

bool CanShed(PlanningRound& round, const Node& node, const Partition& partition) {
  return round.IsMovable(partition, /*is_urgent=*/node.cpu >= round.options().manual_override_cpu);
}

// Followers and relays serve a read hot spot meanwhile, and it is expected to last as long again as
// it has. So a copy for reads must be one that `gain` would have repaid by now.
bool IsCopyAmortized(PlanningRound& round, const Node& node, const ResourceUsage& usage,
                     double gain) {
  const Duration overload_duration =
      round.now() - round.history().nodes[node.id].overloaded_since.value_or(round.now());
  return !round.IsReadMostly(usage) ||
         gain * ToSeconds(overload_duration) >= kCopyCpuSecondsPerEntry * usage.entry_count;
}

std::string DescribeOverload(PlanningRound& round, const Node& node) {
  return fmt::format("node {} was offered {:.3f} cores, and the mean was {:.3f}", node.id, node.cpu,
                     round.model().mean_node_cpu());
}

bool CanChangeLeader(PlanningRound& round, const Shard& shard) {
  const auto found = round.history().leader_changes.find(shard.id);
  return found == round.history().leader_changes.end() ||
         round.now() - found->second >= round.options().return_delay;
}

void ChangeLeader(PlanningRound& round, Shard& shard, Node& leader, std::string reason) {
  const bool is_preferred = round.input().map.FindGroup(shard.id)->preferred_leader() == leader.id;
  round.AddAction({.change = LeaderAction{shard.id, is_preferred ? kNoNode : leader.id},
                   .description = fmt::format("shard {} from node {} to node {}", shard.id,
                                              shard.leader->id, leader.id),
                   .reason = std::move(reason)});
  round.history().leader_changes[shard.id] = round.now();
  // The reports show the old leader for a while, so its overload must be observed anew.
  NodeHistory& history = round.history().nodes[shard.leader->id];
  history.overloaded_since.reset();
  history.is_shedding_load = false;
  round.model().TransferLeadership(shard, leader);
}

// Ends an override once the leader that placement prefers would be no busier than the current one.
void RestorePreferredLeaders(PlanningRound& round) {
  for (Shard& shard : round.model().shards()) {
    const pb::GroupRecord& group = *round.input().map.FindGroup(shard.id);
    if (group.leader_override() == kNoNode || shard.leader == nullptr) continue;
    const auto preferred = std::ranges::find(shard.replicas, group.preferred_leader(), &Node::id);
    if (preferred == shard.replicas.end() || !CanChangeLeader(round, shard)) continue;
    const double cpu = (*preferred)->cpu + shard.usage.cpu - shard.usage.follower_cpu;
    if (cpu <= std::max(shard.leader->cpu, round.options().min_busy_cpu)) {
      ChangeLeader(round, shard, **preferred, "its preferred leader had capacity again");
    }
  }
}

bool TransferLeader(PlanningRound& round, const Node& node, const std::vector<Shard*>& shards) {
  for (Shard* shard : shards) {
    const double cpu = shard->usage.cpu - shard->usage.follower_cpu;
    Node& target = **std::ranges::min_element(shard->replicas, {}, &Node::cpu);
    // With a smaller difference, the surplus shard would only pass from node to node.
    const size_t target_shard_count =
        std::ranges::count(round.model().shards(), &target, &Shard::leader);
    if (target_shard_count + 1 < shards.size() && cpu > round.options().min_busy_cpu / 2 &&
        CanChangeLeader(round, *shard) &&
        round.input().map.FindNode(target.id)->lifecycle() == pb::NodeRecord::ACTIVE &&
        IsEfficient(ComputeGain(node, target, cpu), cpu)) {
      ChangeLeader(round, *shard, target, DescribeOverload(round, node));
      return true;
    }
  }
  return false;
}

// The shards on the least loaded nodes that are not receiving a partition already.
std::vector<Shard*> FindDestinations(PlanningRound& round) {
  std::vector<Shard*> shards;
  for (Shard& shard : round.model().shards()) {
    if (shard.incoming_count == 0 && round.CanAccept(shard, {}) &&
        shard.leader->cpu < round.model().mean_node_cpu()) {
      shards.push_back(&shard);
    }
  }
  std::ranges::stable_sort(shards, {}, [](const Shard* shard) { return shard->leader->cpu; });
  shards.resize(std::min(shards.size(), kMaxDestinationCount));
  return shards;
}

struct Candidate {
  Partition* partition = nullptr;
  Shard* destination = nullptr;
  double net_gain = 0;
};

Candidate FindBestMove(PlanningRound& round, const Node& node, const std::vector<Shard*>& sources) {
  const std::vector<Shard*> destinations = FindDestinations(round);
  Candidate best;
  for (const Shard* source : sources) {
    // While the hot partitions cannot move, sending away all the cool ones would gain next to
    // nothing.
    const double min_gain =
        std::min(kMinGainFraction * round.model().mean_node_cpu(),
                 0.8 * source->usage.cpu / std::max<size_t>(source->partitions.size(), 1));
    for (Partition* partition : source->partitions) {
      if (!CanShed(round, node, *partition)) continue;
      const ResourceUsage& usage = partition->usage();
      // A load that has ended since it entered the average is no reason to move.
      const double cpu = std::min<double>(usage.cpu, 2 * partition->report->cpu());
      const double cost = (kRedirectCpuSeconds + kCopyCpuSecondsPerEntry * usage.entry_count) /
                          ToSeconds(round.options().payback_time);
      for (Shard* destination : destinations) {
        const double gain = std::min(cpu, ComputeGain(node, *destination->leader, usage.cpu));
        if (gain >= min_gain && gain - cost > best.net_gain && IsEfficient(gain, usage.cpu) &&
            IsCopyAmortized(round, node, usage, gain) && round.CanAccept(*destination, usage) &&
            !round.HasRecentlyLeft(*partition, partition->range(), *destination)) {
          best = {partition, destination, gain - cost};
        }
      }
    }
  }
  return best;
}

Shard& PlaceHotPiece(PlanningRound& round, const Partition& source, const ResourceUsage& usage) {
  Shard* best = source.shard;
  for (Shard& shard : round.model().shards()) {
    if (round.CanAccept(shard, usage) && shard.leader->cpu < best->leader->cpu &&
        !round.HasRecentlyLeft(source, source.range(), shard)) {
      best = &shard;
    }
  }
  const double gain = ComputeGain(*source.shard->leader, *best->leader, usage.cpu);
  const bool is_beneficial = usage.cpu > round.options().cold_cpu && IsEfficient(gain, usage.cpu) &&
                             IsCopyAmortized(round, *source.shard->leader, usage, gain);
  return is_beneficial ? *best : *source.shard;
}

// Splits the hottest partition if it has most of the load that the node must lose, or of a node's
// even share, and no move of a whole partition achieves as much.
bool SplitHotPartition(PlanningRound& round, const Node& node, const std::vector<Shard*>& sources,
                       double move_gain) {
  Partition* hottest = nullptr;
  for (const Shard* source : sources) {
    for (Partition* partition : source->partitions) {
      if (!partition->report->load_split().empty() && CanShed(round, node, *partition) &&
          (hottest == nullptr || partition->usage().cpu > hottest->usage().cpu)) {
        hottest = partition;
      }
    }
  }
  if (hottest == nullptr) return false;
  const ResourceUsage usage = hottest->usage();
  const double mean_cpu = round.model().mean_node_cpu();
  if (usage.cpu < mean_cpu / 2 || 3 * move_gain > std::min(usage.cpu, node.cpu - mean_cpu)) {
    return false;
  }
  const auto place_piece = [&](const pb::SplitPiece&, const ResourceUsage& piece) -> Shard& {
    return PlaceHotPiece(round, *hottest, piece);
  };
  round.PlanSplit(
      *hottest, hottest->report->load_split(), usage, PartitionOrigin::kLoadSplit, place_piece,
      fmt::format("it was offered {:.3f} cores; {}", usage.cpu, DescribeOverload(round, node)));
  return true;
}

// Returns false if no action helps `node`, and none is in progress.
bool OffloadNode(PlanningRound& round, const Node& node) {
  std::vector<Shard*> shards;
  for (Shard& shard : round.model().shards()) {
    if (shard.leader != &node) continue;
    if (shard.outgoing_count > 0) return true;
    shards.push_back(&shard);
  }
  if (shards.size() > 1 && TransferLeader(round, node, shards)) return true;
  const Candidate move = FindBestMove(round, node, shards);
  if (SplitHotPartition(round, node, shards, move.net_gain)) return true;
  if (move.partition == nullptr) return false;
  round.PlanMove(*move.partition, *move.destination, DescribeOverload(round, node));
  return true;
}

// The node's excess load harms the requests that find it busy, so its utilization weighs the
// excess.
double ComputeOverloadDelaySeconds(PlanningRound& round, const Node& node) {
  const double overload_cost = (node.cpu - round.model().mean_node_cpu()) * node.cpu;
  return std::clamp(kRedirectCpuSeconds / overload_cost,
                    ToSeconds(round.options().min_overload_delay),
                    ToSeconds(round.options().max_overload_delay));
}

// Updates the node's history, and returns true while it must shed load.
bool UpdateOverload(PlanningRound& round, const Node& node) {
  const BalancerOptions& options = round.options();
  NodeHistory& history = round.history().nodes[node.id];
  const double mean_cpu = round.model().mean_node_cpu();
  if (node.cpu <= options.low_watermark * mean_cpu) history.settle_start = round.now();
  double watermark = history.is_shedding_load ? options.low_watermark : options.high_watermark;
  if (round.now() - history.settle_start >= options.settle_time) {
    watermark = options.settled_watermark;
  }
  if (node.cpu <= std::max(options.min_busy_cpu, watermark * mean_cpu)) {
    history.overloaded_since.reset();
    history.is_shedding_load = false;
  } else if (!history.overloaded_since) {
    history.overloaded_since = round.now();
  } else if (!history.is_shedding_load && ToSeconds(round.now() - *history.overloaded_since) >=
                                              ComputeOverloadDelaySeconds(round, node)) {
    history.is_shedding_load = true;
    history.settle_start = round.now();
  }
  return history.is_shedding_load;
}

}  // namespace

void BalanceLoad(PlanningRound& round) {
  RestorePreferredLeaders(round);
  std::vector<const Node*> overloaded_nodes;
  for (const auto& [id, node] : round.model().nodes()) {
    if (UpdateOverload(round, node)) {
      overloaded_nodes.push_back(&node);
    } else {
      round.history().nodes[id].last_relief = round.now();
    }
  }
  std::ranges::stable_sort(overloaded_nodes, std::greater(), &Node::cpu);
  overloaded_nodes.resize(std::min(overloaded_nodes.size(), kMaxNodesPerRound));
  for (const Node* node : overloaded_nodes) {
    if (OffloadNode(round, *node)) round.history().nodes[node->id].last_relief = round.now();
  }
}

std::vector<NodeId> FindUnrelievedNodes(PlanningRound& round) {
  std::vector<NodeId> ids;
  for (const auto& [id, node] : round.model().nodes()) {
    if (std::max(node.utilization, node.cpu) >= kSaturatedCpu && ids.size() < kMaxNodesPerRound &&
        round.now() - round.history().nodes[id].last_relief >= kUnrelievedDelay) {
      ids.push_back(id);
    }
  }
  return ids;
}

}  // namespace ridgeway
