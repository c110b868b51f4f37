#pragma once

#include <string>
#include <vector>

#include "controller/balancer/action.h"
#include "controller/balancer/cluster_model.h"

namespace ridgeway {

// Decides which partitions to split, migrate and merge, and which leaders to move. It does no I/O
// and draws no random number: its actions are a function of the sequence of calls.
class BalancerPolicy {
 public:
  explicit BalancerPolicy(const BalancerOptions& options);

  // The caller reports the result of each action to FinishAction, whenever it has it.
  std::vector<BalancerAction> PlanActions(const BalancerInput& input);

  void FinishAction(uint64_t action_id, ErrorCode result, TimePoint now);

  // Keeps the balancer from undoing what an administrator did to the partitions of a directory.
  void ObserveManualChange(EntryId directory_id, TimePoint time);

  // The same for the directory `path`, from the start of the command `id`, whose event comes only
  // after its reply. With `includes_subtree`, also drops the queued moves below `path`.
  void BeginManualCommand(uint64_t id, const std::string& path, bool includes_subtree,
                          TimePoint now);
  void EndManualCommand(uint64_t id, TimePoint now);

  // `departure` is from the event of an earlier leader of the controller.
  void ObserveDeparture(const pb::Departure& departure, TimePoint event_time);

  // Passes the known departures of the directory to its parent's partition.
  void ObserveMerge(const pb::MergedDirectory& merged);

  const pb::BalancerHints& hints() const { return hints_; }

  // True while a move or a merge is queued or running. The next round should then come soon.
  bool HasPlannedMoves() const {
    return !history_.moves.empty() || !history_.running_merges.empty();
  }

 private:
  const BalancerOptions options_;
  BalancerHistory history_;
  pb::BalancerHints hints_;
};

}  // namespace ridgeway
