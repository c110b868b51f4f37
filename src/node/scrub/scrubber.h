#pragma once

#include <deque>
#include <map>
#include <optional>

#include "node/cluster_map/map_writer.h"
#include "node/scrub/scrub_pass.h"
#include "node/scrub/state_comparer.h"

namespace ridgeway {

// Reads all files of a running node back, periodically and on request, and drives the repair of
// the damaged ones. A start reads all files too, so no progress needs to survive a restart. Each
// periodic pass also compares the state of each replica with those of its peers.
class Scrubber {
 public:
  // A pass starts once in each `interval`.
  Scrubber(const NodeRuntime& runtime, Duration interval, PeerMessenger& messenger,
           raft::Host& host, MapWriter& map_writer);

  StateComparer& comparer() { return comparer_; }

  pb::ScrubReply HandleRequest(const pb::ScrubRequest& request);

  // For a stopping node, whose memory may be the last copy. Runs `done` after a new pass and all
  // repairs, or with an error that names the damaged files once those make no progress.
  using StopCallback = absl::AnyInvocable<void(const Status&)>;
  void WaitForRepairs(StopCallback done);

  pb::DiskDamage DescribeDamage() const;
  uint64_t GetRepairCount() const { return registry_.GetRepairCount(); }

  // The time since the start of the last complete pass, or else of the node.
  Duration GetPassAge() const { return runtime_.loop.Now() - verified_time_; }

 private:
  struct Request {
    uint64_t id = 0;
    uint64_t pass_number = 0;  // Of the first pass that started after it.
    uint64_t initial_repair_count = 0;
  };

  struct Mismatch {
    TimePoint start_time;
    TimePoint next_comparison_time;
  };

  std::vector<FileCheck> CreateFileChecks();
  void SchedulePeriodicPass(Duration delay);
  void ScheduleComparisons(std::vector<GroupId> groups, Duration step_interval);
  void StartPass();
  bool IsPassRequested() const;

  void ScheduleRepair(Duration delay);
  void AdvanceRepair();
  Mismatch& GetMismatch(GroupId group);
  void OnStateCompared(GroupId group, StateComparer::Outcome outcome);
  void PollFinalPass(StopCallback done);

  const NodeRuntime runtime_;
  const Duration interval_;
  raft::Host& host_;
  MapWriter& map_writer_;
  DamageRegistry& registry_;
  StateComparer comparer_;

  std::optional<ScrubPass> pass_;
  uint64_t started_pass_number_ = 0;
  uint64_t completed_pass_number_ = 0;
  TimePoint verified_time_ = runtime_.loop.Now();
  std::deque<Request> requests_;  // The latest ones, oldest first.
  Timer pass_timer_{runtime_.loop};
  Timer comparison_timer_{runtime_.loop};

  std::map<GroupId, Mismatch> mismatches_;
  Timer repair_timer_{runtime_.loop};
  uint64_t repair_step_count_ = 0;               // Grows while a repair makes progress.
  std::pair<uint64_t, uint64_t> stop_progress_;  // The counts of steps and of repaired files.
  TimePoint stop_progress_time_;
  Timer stop_timer_{runtime_.loop};
};

}  // namespace ridgeway
