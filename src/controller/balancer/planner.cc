#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "base/path.h"
#include "controller/balancer/cost_function.h"
#include "controller/balancer/planning_round.h"
#include "protocol/frame.h"

// The greedy step: for each shard, takes the leader transfer, move or split with the highest gain.
namespace ridgeway {
namespace {

using Node = ClusterModel::Node;
using Partition = ClusterModel::Partition;
using Shard = ClusterModel::Shard;
using Shards = std::vector<Shard*>;

// These bound the work of a round.
constexpr size_t kMaxSplitsPerRound = 256;
constexpr size_t kMaxStepsPerRound = 128;
constexpr size_t kMaxQueuedMovesPerShard = 16;
constexpr size_t kDestinationsPerResource = 4;

// An import leaves many partitions just under the size cap, where any later write would split them.
constexpr Duration kSettledAge = 30s;
constexpr double kSettledSizeFactor = 1.25;
// Below this entry count, the fragments of a directory that is spread already stay whole.
constexpr double kMinLargeFragmentSize = 250'000;

// Long enough for the moving averages to show all of a new load.
constexpr Duration kSheddingDuration = 15s;
// A smaller part of the size cap adds too little to the spread of a directory.
constexpr double kMinScatteredSize = 0.1;
constexpr double kReadMostlyFraction = 0.7;

// From this utilization, relief may undo what an administrator has just done.
constexpr double kUrgentUtilization = 0.7;
constexpr Duration kUnrelievedDelay = 8s;
constexpr size_t kMaxUnrelievedNodeCount = 32;

// A leader transfer if `leader` is set, and otherwise the move or the split of `partition`.
struct Candidate {
  Gain gain;
  Node* leader = nullptr;
  Partition* partition = nullptr;
  Shard* destination = nullptr;
  bool is_split = false;

  void KeepBetter(const Candidate& other) {
    if (other.gain.GetTotal() > gain.GetTotal()) *this = other;
  }
};

// A partition, or a piece that its split would leave.
struct Piece {
  std::string_view path;
  HashRange range;  // Within the partition.
  ResourceUsage usage;
  bool awaits_readers = false;
};

// A subdirectory has one hash in the partition.
HashRange GetPieceRange(PlanningRound& round, const Partition& partition,
                        const pb::SplitPiece& piece) {
  // The report may predate a rename.
  if (!HasPathPrefix(piece.path(), partition.path())) return partition.range();
  const auto get_hash = [&](NameHash hash) {
    return GetFragmentHash(round.input().hash_seed, {piece.path(), hash}, partition.path());
  };
  return {get_hash(piece.first_hash()), get_hash(piece.last_hash())};
}

Shards ListShardsWithLeader(ClusterModel& model) {
  Shards shards;
  for (Shard& shard : model.shards()) {
    if (shard.leader != nullptr) shards.push_back(&shard);
  }
  return shards;
}

const Node& FindFullestReplica(const Shard& shard) {
  return *std::ranges::max(shard.replicas, {},
                           [](const Node* node) { return node->GetMemoryFraction(); });
}

// Of the shards that are not receiving a partition, those that use the least of each resource.
Shards FindDestinations(PlanningRound& round) {
  Shards shards = ListShardsWithLeader(round.model());
  std::erase_if(shards, [&](const Shard* shard) {
    return shard->incoming_count > 0 || !round.CanAccept(*shard, {});
  });
  size_t count = 0;
  const auto select_lowest = [&](auto get_value) {
    const auto first = shards.begin() + count;
    count = std::min(count + kDestinationsPerResource, shards.size());
    std::ranges::partial_sort(first, shards.begin() + count, shards.end(), {}, get_value);
  };
  select_lowest([](const Shard* shard) { return shard->leader->PredictUtilization(); });
  select_lowest([](const Shard* shard) { return shard->usage.entry_count; });
  select_lowest([](const Shard* shard) { return FindFullestReplica(*shard).GetMemoryFraction(); });
  shards.resize(count);
  return shards;
}

bool IsUrgent(const Gain& gain, const Shard& source) {
  return gain.memory > 0 || (gain.cpu > 0 && source.leader->loop_utilization >= kUrgentUtilization);
}

// The result has no destination if `piece` should stay.
Candidate FindBestMove(PlanningRound& round, Partition& partition, const Piece& piece,
                       const Shards& destinations) {
  ClusterModel& model = round.model();
  const Shard& source = *partition.shard;
  // Followers and relays spread reads without a copy, and the writes of a burst are spread already.
  const double transient_fraction =
      partition.history->origin == PartitionOrigin::kLoadSplit ? 1 : piece.usage.GetReadFraction();
  std::optional<ClusterModel::Concentration> concentration;
  Candidate best;
  for (Shard* destination : destinations) {
    if (destination == &source) continue;
    Gain gain = EvaluateMove(model, source, *destination, piece.usage, transient_fraction);
    if (gain.GetTotal() <= 0 && !piece.awaits_readers) continue;
    if (!concentration) concentration = model.ComputeConcentration(piece.path, partition.path());
    gain.concentration = EvaluateScattering(model, *concentration, source, *destination,
                                            piece.usage.entry_count, piece.awaits_readers);
    // Directories that were merged from all shards must not keep their siblings on an overloaded
    // node.
    const bool ignores_merges = piece.path == partition.path() && IsUrgent(gain, source);
    if (gain.GetTotal() > best.gain.GetTotal() && round.CanAccept(*destination, piece.usage) &&
        !round.HasRecentlyLeft(partition, piece.range, *destination, ignores_merges)) {
      best = {.gain = gain, .partition = &partition, .destination = destination};
    }
  }
  return best;
}

void PlanSplit(PlanningRound& round, Partition& partition, PartitionOrigin origin,
               const std::string& reason) {
  const bool is_size_split = origin == PartitionOrigin::kSizeSplit;
  const ResourceUsage usage = partition.usage();
  const bool has_readers =
      usage.cpu > round.options().cold_cpu && usage.GetReadFraction() > kReadMostlyFraction;
  const Shards shards = ListShardsWithLeader(round.model());
  const auto place_piece = [&](const pb::SplitPiece& piece, const ResourceUsage& part) -> Shard& {
    const bool awaits_readers = is_size_split && !has_readers &&
                                part.entry_count >= kMinScatteredSize * round.model().size_cap();
    const Candidate move = FindBestMove(
        round, partition,
        {piece.path(), GetPieceRange(round, partition, piece), part, awaits_readers}, shards);
    return move.destination != nullptr ? *move.destination : *partition.shard;
  };
  round.PlanSplit(partition,
                  is_size_split ? partition.report->size_split() : partition.report->load_split(),
                  usage, origin, place_piece, reason);
}

// Followers serve reads only while the leader is overloaded, so their present shares make a
// transfer look smaller than it is.
bool WouldWorsenOverload(const ClusterModel& model, const Shard& shard, const Node& new_leader) {
  const Node& old_leader = *shard.leader;
  const double new_cpu = new_leader.unspread_cpu + shard.usage.cpu - shard.usage.follower_cpu;
  return new_leader.utilization_per_core * new_cpu >
         std::max(old_leader.utilization_per_core * old_leader.unspread_cpu,
                  model.utilization_limit());
}

Candidate FindBestLeader(PlanningRound& round, const Shard& shard) {
  Candidate best;
  // Placement is already moving the leadership.
  if (shard.leader->id != shard.desired_leader) return best;
  // The leader keeps its role while it sends a snapshot, whose load would move with the role.
  if (shard.has_learner) return best;
  for (Node* node : shard.replicas) {
    if (node != shard.leader && node->can_lead && !round.HasRecentlyLed(*node, shard) &&
        !WouldWorsenOverload(round.model(), shard, *node)) {
      best.KeepBetter({.gain = EvaluateLeaderChange(round.model(), shard, *node), .leader = node});
    }
  }
  return best;
}

// A split is worth as much as the move of its best piece.
Candidate EvaluateLoadSplit(PlanningRound& round, Partition& partition,
                            const Shards& destinations) {
  const PlanningRound::Pieces& pieces = partition.report->load_split();
  Candidate best;
  for (const pb::SplitPiece& piece : pieces) {
    const HashRange range = GetPieceRange(round, partition, piece);
    best.KeepBetter(FindBestMove(round, partition,
                                 {piece.path(), range, partition.usage().Scale(piece.share())},
                                 destinations));
  }
  best.is_split = true;
  best.gain.size = std::min(best.gain.size, 0.0);  // The shares are not those of the entries.
  best.gain.memory = std::min(best.gain.memory, 0.0);
  best.gain.action_cost += ComputeSplitCost(*partition.shard, pieces.size());
  return best;
}

Candidate FindBestAction(PlanningRound& round, const Shard& shard, const Shards& destinations) {
  Candidate best = FindBestLeader(round, shard);
  for (Partition* partition : shard.partitions) {
    // A load that has ended since it entered the average is no reason to move.
    if (!partition->IsMovable() || partition->has_lost_load) continue;
    Candidate candidate =
        FindBestMove(round, *partition, {partition->path(), partition->range(), partition->usage()},
                     destinations);
    candidate.KeepBetter(EvaluateLoadSplit(round, *partition, destinations));
    if (IsUrgent(candidate.gain, shard) ||
        !round.WasChangedManually(*partition, round.options().manual_change_cooldown)) {
      best.KeepBetter(candidate);
    }
  }
  return best;
}

bool IsForLoad(const Gain& gain) { return gain.cpu > std::max({gain.memory, gain.size, 0.0}); }

// Names the measurements behind the largest term of the gain.
std::string DescribeReason(const ClusterModel& model, const Shard& shard, const Candidate& action) {
  const Gain& gain = action.gain;
  if (IsForLoad(gain)) {
    const Node& node = *std::ranges::max(
        shard.replicas, {}, [](const Node* replica) { return replica->PredictUtilization(); });
    return fmt::format(
        "node {} was offered {:.2f} cores at {:.2f} times the typical speed, and had been above "
        "{:.2f} for {:.0f} s",
        node.id, node.PredictUtilization(), 1 / node.history->calibration.slowdown,
        model.utilization_limit(), ToSeconds(node.overload_duration));
  }
  if (action.leader != nullptr) return "its preferred leader had capacity again";
  if (gain.memory > gain.size) {
    const Node& node = FindFullestReplica(shard);
    return fmt::format("entries took {:.0f}% of the memory limit of node {}",
                       100 * node.GetMemoryFraction(), node.id);
  }
  return fmt::format("shard {} had {:.0f} entries, and shard {} had {:.0f}", shard.id,
                     shard.usage.entry_count, action.destination->id,
                     action.destination->usage.entry_count);
}

void PlanAction(PlanningRound& round, Shard& shard, const Candidate& action) {
  std::string reason = DescribeReason(round.model(), shard, action);
  if (IsForLoad(action.gain) && !shard.leader->is_shedding_load) {
    shard.leader->history->shedding_until = round.now() + kSheddingDuration;
  }
  if (action.leader != nullptr) {
    round.PlanLeaderChange(shard, *action.leader, std::move(reason));
  } else if (action.is_split) {
    PlanSplit(round, *action.partition, PartitionOrigin::kLoadSplit, reason);
  } else {
    round.PlanMove(*action.partition, *action.destination, std::move(reason));
  }
}

double GetSplitEntryCount(PlanningRound& round, const Partition& partition) {
  // A new leader of the controller does not know the age of the partitions that it finds.
  const bool is_settled = partition.history->origin == PartitionOrigin::kForeign ||
                          round.now() - partition.history->first_seen >= kSettledAge;
  const double factor = is_settled ? kSettledSizeFactor : 1;
  return std::min<double>(factor * round.model().size_cap(), round.options().max_size_cap);
}

double GetLargeFragmentSize(PlanningRound& round) {
  return std::max(round.model().size_cap(), kMinLargeFragmentSize);
}

// A directory with a fragment for each node but its source gains nothing from more of them, and
// each further fragment of a checkpoint enlarges its redirects, its rename and its removal.
bool IsSplitRedundant(PlanningRound& round, const Partition& partition) {
  const double max_entry_count = partition.history->origin == PartitionOrigin::kLoadSplit
                                     ? kSettledSizeFactor * round.options().max_size_cap
                                     : GetLargeFragmentSize(round);
  return partition.usage().entry_count <= max_entry_count &&
         round.model().FindFragments(partition.path()).size() + 1 >=
             round.model().max_fragment_count() &&
         std::ranges::all_of(partition.report->size_split(), [&](const pb::SplitPiece& piece) {
           return piece.path() == partition.path();
         });
}

// An import splits its directory by hand and then fills it, and must not wait for the cooldown.
bool WouldUndoManualChange(PlanningRound& round, const Partition& partition) {
  return round.WasChangedManually(partition, round.options().manual_change_cooldown) &&
         (partition.range().IsFull() ||
          partition.usage().entry_count <= GetLargeFragmentSize(round));
}

}  // namespace

void SplitLargePartitions(PlanningRound& round) {
  ClusterModel& model = round.model();
  if (model.awaits_shard_sizes()) return;
  size_t split_count = 0;
  for (Partition& partition : model.partitions()) {
    const ResourceUsage usage = partition.usage();
    if (partition.is_locked || partition.report->size_split().empty() ||
        usage.entry_count <= GetSplitEntryCount(round, partition) ||
        IsSplitRedundant(round, partition) ||
        partition.shard->outgoing_count > kMaxQueuedMovesPerShard ||
        WouldUndoManualChange(round, partition)) {
      continue;
    }
    PlanSplit(round, partition, PartitionOrigin::kSizeSplit,
              fmt::format("it had {:.0f} entries, and the size cap was {:.0f}", usage.entry_count,
                          model.size_cap()));
    if (++split_count == kMaxSplitsPerRound) return;
  }
}

void TakeGreedySteps(PlanningRound& round) {
  Shards sources = ListShardsWithLeader(round.model());
  std::ranges::stable_sort(sources, std::greater(), [&](const Shard* shard) {
    return std::pair(
        std::max(shard->leader->PredictUtilization(), round.model().utilization_limit()),
        shard->usage.entry_count);
  });
  Shards destinations = FindDestinations(round);
  size_t step_count = 0;
  for (Shard* shard : sources) {
    if (shard->outgoing_count > 0) continue;
    const Candidate action = FindBestAction(round, *shard, destinations);
    if (action.gain.GetTotal() <= 0) continue;
    PlanAction(round, *shard, action);
    if (++step_count == kMaxStepsPerRound) return;
    destinations = FindDestinations(round);
  }
}

std::vector<NodeId> FindUnrelievedNodes(PlanningRound& round) {
  for (const Shard* shard : ListShardsWithLeader(round.model())) {
    if (shard->outgoing_count > 0) shard->leader->history->last_relief = round.now();
  }
  std::vector<NodeId> ids;
  for (const auto& [id, node] : round.model().nodes()) {
    if (node.loop_utilization >= kSaturatedUtilization && ids.size() < kMaxUnrelievedNodeCount &&
        std::min(node.overload_duration, round.now() - node.history->last_relief) >=
            kUnrelievedDelay) {
      ids.push_back(id);
    }
  }
  return ids;
}

}  // namespace ridgeway
