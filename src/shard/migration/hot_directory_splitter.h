#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "shard/load/repetition_filter.h"
#include "shard/load/write_burst_detector.h"
#include "shard/migration/fragment_handover.h"

namespace ridgeway {

// Decides on a shard's leader when to split a write-hot directory, and where its fragments go. It
// uses only the balancer's last hints, so it works while the controller is down.
class HotDirectorySplitter {
 public:
  // Returns true while the fragment that stores the quota of `path` must stay on this shard.
  using QuotaPredicate = std::function<bool(std::string_view path)>;

  // `hints` outlives this object, and is empty while the balancer is off.
  HotDirectorySplitter(const FragmentHandover::Dependencies& dependencies,
                       const pb::BalancerHints& hints, QuotaPredicate has_pending_restriction)
      : dependencies_(dependencies),
        context_(dependencies.context),
        hints_(hints),
        has_pending_restriction_(std::move(has_pending_restriction)) {}

  // `frame` starts with a write, and may be malformed.
  void ObserveFrame(const ClientOrigin& origin, std::string_view frame, TimePoint arrival) {
    if (--frames_until_sample_ == 0) [[unlikely]] {
      SampleFrame(origin, frame, arrival);
    }
  }

  // For a rename whose source is on another shard.
  void ObserveIncomingRename(std::string_view destination);

  // Does nothing if `plan` has no fragment, or while an earlier split of `path` is in progress.
  void SplitDirectory(const std::string& path, FragmentPlan plan, double writes_per_second);

  void AddRecentSplits(pb::ShardLoad& report);

  // Why neither a split nor the controller relieves this shard. Empty if it needs no relief.
  std::string DescribeUnrelievedOverload() const;

 private:
  void SampleFrame(const ClientOrigin& origin, std::string_view frame, TimePoint arrival);
  void ScheduleNextSample();
  void SampleWrite(std::string_view path, TimePoint arrival, bool is_batched);
  bool CanStartHandover(std::string_view path) const;
  void PlanSplit(std::string_view path, const WriteBurstDetector::Estimate& estimate);
  bool IsHoldJustified(std::string_view path, const FragmentPlan& plan, bool is_sustained) const;
  std::vector<HashRange> FindLocalRanges(std::string_view path) const;
  std::set<ShardId> FindOwners(std::string_view path) const;
  void OnHandoverDone(const std::string& path, double writes_per_second,
                      const FragmentHandover::Outcome& outcome);
  void AddHandover(const std::string& path, std::unique_ptr<FragmentHandover> handover);
  void AllowNextHandover(const std::string& path, Duration delay);
  void ReportOverload(std::string_view path, std::string_view cause);

  const FragmentHandover::Dependencies dependencies_;
  const ShardContext& context_;
  const pb::BalancerHints& hints_;
  const QuotaPredicate has_pending_restriction_;
  uint64_t frames_until_sample_ = 1;
  uint64_t incoming_rename_count_ = 0;
  Request request_;
  RepetitionFilter sampled_directories_;
  WriteBurstDetector detector_;
  // By path. An entry stays for a while after a failure, and is null if there was no plan.
  std::map<std::string, std::unique_ptr<FragmentHandover>, std::less<>> handovers_;
  // By path: when a handover last timed out. The next one copies its fragments in chunks, so it
  // holds no writes until the destinations and the directory's transactions have proved to work.
  std::map<std::string, TimePoint> timeout_times_;
  std::deque<std::pair<TimePoint, pb::HotDirectorySplit>> recent_splits_;
  std::string overload_;
  TimePoint overload_time_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
