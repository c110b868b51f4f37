#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "controller/balancer/action.h"
#include "controller/balancer/cluster_model.h"

namespace ridgeway {

// What the rules of one round share: the model, the constraints on every move, and the output.
class PlanningRound {
 public:
  using Node = ClusterModel::Node;
  using Shard = ClusterModel::Shard;
  using Partition = ClusterModel::Partition;
  using Pieces = google::protobuf::RepeatedPtrField<pb::SplitPiece>;

  // Returns where a piece with `usage` should be.
  using PlacementFunction = absl::FunctionRef<Shard&(const pb::SplitPiece&, const ResourceUsage&)>;

  PlanningRound(const BalancerInput& input, const BalancerOptions& options,
                BalancerHistory& history)
      : input_(input), options_(options), history_(history), model_(input, options, history) {}

  TimePoint now() const { return input_.now; }
  const BalancerInput& input() const { return input_; }
  const BalancerOptions& options() const { return options_; }
  BalancerHistory& history() { return history_; }
  ClusterModel& model() { return model_; }

  // True if `destination` is healthy, and has memory for `usage`.
  bool CanAccept(const Shard& destination, const ResourceUsage& usage) const;

  // True if any of `range` in the partition's directory left `shard` within the return delay.
  bool HasRecentlyLeft(const Partition& partition, HashRange range, const Shard& shard) const;

  bool WasChangedManually(std::string_view path, Duration period) const;

  // True unless the partition is locked or cools down. Only a move that `is_urgent` may undo what
  // an administrator has just done.
  bool IsMovable(const Partition& partition, bool is_urgent = false) const;

  // True if the partition is in use, and less than about a fifth of its requests are writes.
  bool IsReadMostly(const ResourceUsage& usage) const;

  // Queues a move that corrects an imbalance, and doubles the partition's cooldown.
  void PlanMove(Partition& partition, Shard& destination, std::string reason);

  // Splits `partition`, and queues the moves of the pieces. Their shares divide `usage`.
  void PlanSplit(Partition& partition, const Pieces& pieces, const ResourceUsage& usage,
                 PartitionOrigin origin, PlacementFunction place_piece, const std::string& reason);

  void StartCooldown(Partition& partition) const;

  // Returns the action's id.
  uint64_t AddAction(BalancerAction action);

  std::vector<BalancerAction> TakeActions() { return std::move(actions_); }

 private:
  void QueueMove(PlannedMove move);

  const BalancerInput& input_;
  const BalancerOptions& options_;
  BalancerHistory& history_;
  ClusterModel model_;
  std::vector<BalancerAction> actions_;
};

// For the event log, such as `"/a" [40000000-7fffffff]`.
std::string FormatPartition(std::string_view path, HashRange range);

// The rules, in the order in which they run. Each plans a bounded number of actions.
void TrackPlannedMoves(PlanningRound& round);     // move_queue.cc
void AdoptHotSplits(PlanningRound& round);        // hot_directories.cc
void SplitLargePartitions(PlanningRound& round);  // size_rules.cc
void OffloadMemory(PlanningRound& round);
void BalanceLoad(PlanningRound& round);  // load_rule.cc
void BalanceSizes(PlanningRound& round);
void MergeColdPartitions(PlanningRound& round);  // merge_rule.cc
void StartQueuedMoves(PlanningRound& round);

pb::HotDirectoryHints CreateHotDirectoryHints(PlanningRound& round);

// The saturated nodes for which BalanceLoad has found no action for several seconds.
std::vector<NodeId> FindUnrelievedNodes(PlanningRound& round);

// Advances the moves and merges that wait for the action `action_id`.
void FinishAction(BalancerHistory& history, uint64_t action_id, ErrorCode result, TimePoint now);

}  // namespace ridgeway
