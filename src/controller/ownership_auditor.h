#pragma once

#include <map>
#include <set>
#include <string>

#include "controller/controller_context.h"
#include "controller/map_editor.h"
#include "controller/ownership_disputes.h"

namespace ridgeway {

// A rollback can erase a migration, or another transaction, from only some of its shards. So during
// and after a conflict between histories, the controller's leader compares the partitions and the
// boundaries of all shards. It lists each directory on which they disagree in the cluster map, and
// the nodes refuse calls to it until they agree again. It does nothing in a cluster that has never
// reported a conflict.
//
// The shards answer at different times. So a dispute requires two consecutive rounds that find it,
// with the same route version of each shard: those partitions have then existed at one instant.
class OwnershipAuditor {
 public:
  OwnershipAuditor(const ControllerContext& context, MapEditor& editor)
      : context_(context), editor_(editor), timer_(context.loop) {
    ScheduleRound(Duration::zero());
  }

  // Call it before the map has the contents of `report`.
  void ObserveReport(const pb::NodeReport& report);

 private:
  void ScheduleRound(Duration delay);
  void StartRound();
  void HandleReply(ShardId shard, const Result<std::string_view>& bytes);
  void FinishRound();
  void PublishDisputes(std::vector<pb::OwnershipDispute> disputes);

  const ControllerContext& context_;
  MapEditor& editor_;
  // Of the last conflict, new shard or round without agreement, or else of the start of the term.
  TimePoint last_doubt_time_ = context_.loop.Now();
  ShardId shard_count_ = 0;  // Of the last round.
  size_t pending_call_count_ = 0;
  OwnershipByShard replies_;
  std::map<ShardId, uint64_t> previous_route_versions_;
  std::set<std::string> previous_paths_;  // Those on which the last round found a disagreement.
  Timer timer_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
