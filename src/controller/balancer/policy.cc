#include "controller/balancer/policy.h"

#include "controller/balancer/planning_round.h"

namespace ridgeway {

BalancerPolicy::BalancerPolicy(const BalancerOptions& options) : options_(options) {
  hints_.set_max_partition_entry_count(options.max_size_cap);
}

std::vector<BalancerAction> BalancerPolicy::PlanActions(const BalancerInput& input) {
  std::erase_if(history_.manual_changes, [&](const auto& item) {
    return input.now - item.second > options_.foreign_merge_delay;
  });
  PlanningRound round(input, options_, history_);
  history_.last_round = input.now;
  history_.first_round = history_.first_round.value_or(input.now);
  TrackDepartures(round);
  TrackPlannedMoves(round);
  AdoptHotSplits(round);
  SplitLargePartitions(round);
  TakeGreedySteps(round);
  MergeColdPartitions(round);
  StartQueuedMoves(round);

  if (!round.model().awaits_shard_sizes()) {
    hints_.set_max_partition_entry_count(round.model().size_cap());
  }
  hints_.set_min_load_split_cpu(round.model().min_load_split_cpu());
  *hints_.mutable_hot_directories() = CreateHotDirectoryHints(round);
  const std::vector<NodeId> unrelieved_nodes = FindUnrelievedNodes(round);
  hints_.mutable_unrelieved_nodes()->Assign(unrelieved_nodes.begin(), unrelieved_nodes.end());
  return round.TakeActions();
}

void BalancerPolicy::FinishAction(uint64_t action_id, ErrorCode result, TimePoint now) {
  ridgeway::FinishAction(history_, action_id, result, now);
}

void BalancerPolicy::ObserveManualChange(EntryId directory_id, TimePoint time) {
  history_.manual_changes[directory_id] = time;
}

void BalancerPolicy::ObserveDeparture(const pb::Departure& departure, TimePoint event_time) {
  RecordDeparture(history_, departure.directory_id(),
                  {{departure.first_hash(), departure.last_hash()},
                   departure.shard(),
                   event_time - departure.age_ms() * 1ms});
}

}  // namespace ridgeway
