#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "controller/balancer/action.h"
#include "controller/balancer/cluster_model.h"

namespace ridgeway {

// What the phases of one round share: the model, the constraints on every move, and the output.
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

  // True if a part of `range` of `partition` left `shard` within the return delay.
  bool HasRecentlyLeft(const Partition& partition, HashRange range, const Shard& shard,
                       bool ignores_merges = false) const;

  // True if the balancer took the leadership of `shard` from `node` within the return delay.
  bool HasRecentlyLed(const Node& node, const Shard& shard) const;

  bool WasChangedManually(const Partition& partition, Duration period) const;

  void PlanMove(Partition& partition, Shard& destination, std::string reason);
  void PlanLeaderChange(Shard& shard, Node& leader, std::string reason);

  // Splits `partition`, and queues the moves of the pieces. Their shares divide `usage`.
  void PlanSplit(Partition& partition, const Pieces& pieces, const ResourceUsage& usage,
                 PartitionOrigin origin, PlacementFunction place_piece, const std::string& reason);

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

// The phases, in the order in which they run. Each plans a bounded number of actions.
void TrackDepartures(PlanningRound& round);       // departures.cc
void TrackPlannedMoves(PlanningRound& round);     // move_queue.cc
void AdoptHotSplits(PlanningRound& round);        // hot_directories.cc
void SplitLargePartitions(PlanningRound& round);  // planner.cc
void TakeGreedySteps(PlanningRound& round);
void MergeColdPartitions(PlanningRound& round);  // merges.cc
void StartQueuedMoves(PlanningRound& round);

pb::HotDirectoryHints CreateHotDirectoryHints(PlanningRound& round);

// The saturated nodes for which TakeGreedySteps has found no action for several seconds.
std::vector<NodeId> FindUnrelievedNodes(PlanningRound& round);

void RecordDeparture(BalancerHistory& history, EntryId directory_id, const MigrationRecord& record);
void RecordMerge(BalancerHistory& history, const pb::MergedDirectory& merged);

// For the event of a migration of `partition`: its shard, and the others that it has recently left.
std::vector<pb::Departure> ListDepartures(PlanningRound& round,
                                          const ClusterModel::Partition& partition);

pb::Departure MakeDeparture(EntryId directory_id, HashRange range, ShardId shard,
                            Duration age = {});

// Advances the moves and merges that wait for the action `action_id`.
void FinishAction(BalancerHistory& history, uint64_t action_id, ErrorCode result, TimePoint now);

}  // namespace ridgeway
