#include "controller/balancer/policy.h"

#include <algorithm>

#include "controller/balancer/planning_round.h"

namespace ridgeway {

BalancerPolicy::BalancerPolicy(const BalancerOptions& options) : options_(options) {
  hints_.set_cost_factor(options.cost_factor);
  hints_.set_max_partition_entry_count(options.max_size_cap);
  hints_.set_hot_write_frames_per_second(options.hot_write_frames_per_second);
}

std::vector<BalancerAction> BalancerPolicy::PlanActions(const BalancerInput& input) {
  std::erase_if(history_.manual_changes, [&](const auto& item) {
    return input.now - item.second > options_.foreign_merge_delay;
  });
  PlanningRound round(input, options_, history_);
  history_.last_round = input.now;
  TrackPlannedMoves(round);
  SplitHotDirectories(round);
  SplitLargePartitions(round);
  OffloadMemory(round);
  BalanceLoad(round);
  BalanceSizes(round);
  MergeColdPartitions(round);
  StartQueuedMoves(round);

  if (!round.model().awaits_shard_sizes()) {
    hints_.set_max_partition_entry_count(round.model().size_cap());
  }
  hints_.clear_watched_patterns();
  for (const auto& [pattern, watch] : history_.watched_patterns) {
    hints_.add_watched_patterns(pattern);
  }
  return round.TakeActions();
}

void BalancerPolicy::FinishAction(uint64_t action_id, ErrorCode result, TimePoint now) {
  ridgeway::FinishAction(history_, action_id, result, now);
}

bool BalancerPolicy::IsUrgent(const pb::ShardLoad& load) const {
  return !load.new_directories().empty() ||
         std::ranges::any_of(load.directories(), [this](const pb::HotKey& directory) {
           return directory.write_frames_per_second() >= options_.hot_write_frames_per_second &&
                  !history_.hot_directories.contains(directory.key());
         });
}

void BalancerPolicy::ObserveManualChange(const std::string& path, TimePoint now) {
  history_.manual_changes[path] = now;
}

}  // namespace ridgeway
