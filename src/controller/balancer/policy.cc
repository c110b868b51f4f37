#include "controller/balancer/policy.h"

#include "controller/balancer/planning_round.h"

namespace ridgeway {
namespace {

// The shards' reports list the recent moves of earlier leaders of the controller.
void RestoreCooldowns(PlanningRound& round) {
  const TimePoint first_round = round.history().first_round;
  const BalancerOptions& options = round.options();
  if (round.now() - first_round >= options.return_delay) return;
  std::map<std::pair<EntryId, NameHash>, Duration> cooldowns;
  std::map<std::pair<EntryId, NameHash>, TimePoint> last_moves;
  for (const ClusterModel::Shard& shard : round.model().shards()) {
    if (shard.report == nullptr) continue;
    for (const pb::DepartedPartition& departure : shard.report->departures()) {
      const TimePoint time = round.now() - departure.age_ms() * 1ms;
      if (time > first_round) continue;
      const std::pair<EntryId, NameHash> key(departure.directory_id(), departure.first_hash());
      cooldowns[key] = std::clamp(2 * cooldowns[key], options.min_cooldown, options.max_cooldown);
      last_moves[key] = std::max(last_moves[key], time);
    }
  }
  for (const auto& [key, cooldown] : cooldowns) {
    const auto found = round.history().partitions.find(key);
    if (found == round.history().partitions.end()) continue;
    PartitionHistory& history = found->second;
    history.cooldown = std::max(history.cooldown, cooldown);
    history.cooldown_end = std::max(history.cooldown_end, last_moves[key] + cooldown);
  }
}

}  // namespace

BalancerPolicy::BalancerPolicy(const BalancerOptions& options) : options_(options) {
  hints_.set_cost_factor(options.cost_factor);
  hints_.set_max_partition_entry_count(options.max_size_cap);
}

std::vector<BalancerAction> BalancerPolicy::PlanActions(const BalancerInput& input) {
  std::erase_if(history_.manual_changes, [&](const auto& item) {
    return input.now - item.second > options_.foreign_merge_delay;
  });
  PlanningRound round(input, options_, history_);
  if (!history_.last_round) history_.first_round = input.now;
  history_.last_round = input.now;
  RestoreCooldowns(round);
  TrackPlannedMoves(round);
  AdoptHotSplits(round);
  SplitLargePartitions(round);
  OffloadMemory(round);
  BalanceLoad(round);
  BalanceSizes(round);
  MergeColdPartitions(round);
  StartQueuedMoves(round);

  if (!round.model().awaits_shard_sizes()) {
    hints_.set_max_partition_entry_count(round.model().size_cap());
  }
  *hints_.mutable_hot_directories() = CreateHotDirectoryHints(round);
  const std::vector<NodeId> unrelieved_nodes = FindUnrelievedNodes(round);
  hints_.mutable_unrelieved_nodes()->Assign(unrelieved_nodes.begin(), unrelieved_nodes.end());
  return round.TakeActions();
}

void BalancerPolicy::FinishAction(uint64_t action_id, ErrorCode result, TimePoint now) {
  ridgeway::FinishAction(history_, action_id, result, now);
}

void BalancerPolicy::ObserveManualChange(const std::string& path, TimePoint now) {
  history_.manual_changes[path] = now;
}

}  // namespace ridgeway
