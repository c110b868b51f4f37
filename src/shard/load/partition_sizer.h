#pragma once

#include <map>
#include <optional>
#include <queue>
#include <vector>

#include "protocol/load.pb.h"
#include "shard/shard_context.h"

namespace ridgeway {

// Knows the approximate size of each partition of a leader, and how to split those that are too
// large. A size is the count of a background walk plus the sampled growth since. A partition is
// walked again only when that estimate may be wrong, and one walk runs at a time.
class PartitionSizer {
 public:
  explicit PartitionSizer(const ShardContext& context);

  // Starts a walk if one is due. A `max_entry_count` of 0 stops the sizer, and drops the sizes.
  void Update(uint64_t max_entry_count);

  void AddGrowth(const Partition& partition, double entry_count);

  // The memory of `partition` if its entries have the shard's mean size, or 0 if it is unknown.
  uint64_t EstimateBytes(const Partition& partition) const;

  // Sets the size and the size split of `load`, if they are known.
  void DescribePartition(const Partition& partition, pb::PartitionLoad& load) const;

 private:
  struct Measurement {
    uint64_t shape = 0;  // Changes with the partition's version and boundaries.
    uint64_t entry_count = 0;
    double growth = 0;
    uint64_t limit = 0;  // The size cap at the time of the walk.
    TimePoint time;
    std::vector<pb::SplitPiece> split;

    double EstimateEntryCount() const { return std::max(entry_count + growth, 0.0); }
  };

  using WalkQueue = std::priority_queue<std::pair<double, PartitionKey>>;  // By urgency.

  // One pass over the partitions, which takes a time slice for each page of them.
  struct PlanningPass {
    PartitionKey last_key;
    double estimated_entry_count = 0;
    WalkQueue walks;
    std::vector<std::pair<TimePoint, PartitionKey>> refreshable;
  };

  const Measurement* FindMeasurement(const Partition& partition) const;
  double GetWalkUrgency(const Partition& partition) const;
  // Returns true if the pass has another page.
  bool PlanNextPage();
  void PlanRefresh(PlanningPass& pass) const;
  const Partition* TakePartitionToWalk();
  void StartNextWalk();
  bool StartPlannedWalk();
  void FinishWalk(PartitionKey key, Measurement measurement);

  const ShardContext& context_;
  uint64_t max_entry_count_ = 0;
  std::map<PartitionKey, Measurement> measurements_;
  // Planning visits every partition, so one plan serves the walks until the next Update.
  WalkQueue planned_walks_;
  std::optional<PlanningPass> pass_;  // No walk runs during a pass.
  std::optional<PartitionKey> walked_partition_;
  double growth_during_walk_ = 0;
  Timer timer_;
  Job planning_job_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
