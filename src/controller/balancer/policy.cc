#include "controller/balancer/policy.h"

#include "base/path.h"
#include "controller/balancer/planning_round.h"

namespace ridgeway {
namespace {

// The controller does not learn of the end of a command whose node has failed.
constexpr Duration kMaxCommandDuration = 10min;

void TrackManualCommands(PlanningRound& round) {
  BalancerHistory& history = round.history();
  std::erase_if(history.manual_commands, [&](const auto& item) {
    const ManualCommand& command = item.second;
    const TimePoint time = std::min(round.now(), command.end_time);
    for (const ClusterModel::Partition& fragment : round.model().FindFragments(command.path)) {
      TimePoint& change_time =
          history.manual_changes.try_emplace(fragment.route->directory_id(), time).first->second;
      change_time = std::max(change_time, time);
    }
    return command.end_time <= round.now();
  });
}

}  // namespace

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
  TrackManualCommands(round);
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

void BalancerPolicy::BeginManualCommand(uint64_t id, const std::string& path, bool includes_subtree,
                                        TimePoint now) {
  // No round removes them while the balancer is off.
  std::erase_if(history_.manual_commands, [&](const auto& item) {
    return now - item.second.end_time > options_.manual_change_cooldown;
  });
  history_.manual_commands[id] = {path, now + kMaxCommandDuration};
  if (!includes_subtree) return;
  history_.moves.remove_if([&](const PlannedMove& move) {
    return move.state <= PlannedMove::State::kQueued && HasPathPrefix(move.path, path);
  });
}

void BalancerPolicy::EndManualCommand(uint64_t id, TimePoint now) {
  const auto command = history_.manual_commands.find(id);
  if (command != history_.manual_commands.end()) command->second.end_time = now;
}

void BalancerPolicy::ObserveDeparture(const pb::Departure& departure, TimePoint event_time) {
  RecordDeparture(history_, departure.directory_id(),
                  {{departure.first_hash(), departure.last_hash()},
                   departure.shard(),
                   event_time - departure.age_ms() * 1ms});
}

void BalancerPolicy::ObserveMerge(const pb::MergedDirectory& merged) {
  RecordMerge(history_, merged);
}

}  // namespace ridgeway
