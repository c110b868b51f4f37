#pragma once

#include <deque>
#include <optional>

#include "shard/coordination/command_runner.h"
#include "shard/garbage/delivery_demand.h"
#include "shard/read_barrier.h"

namespace ridgeway {

// Answers pb::GarbageRequest on a shard's leader.
//
// A probe logs which verified locations have become deliverable. Reads return them once every voter
// has that entry, so any survivor of a lost majority knows what may have been freed. Successive
// reads return successive locations and start again after the last one. So parallel readers share a
// backlog, and the batch of a failed reader needs no lease.
class GarbageService {
 public:
  GarbageService(const ShardContext& context, ReadBarrier& read_barrier, CommandRunner& commands)
      : context_(context), read_barrier_(read_barrier), commands_(commands), timer_(context.loop) {}

  void HandleRequest(const pb::GarbageRequest& request, raft::CallCallback respond);

  // True if a suspension stops the delivery now, or successive ones have stopped it for a minute.
  bool IsDeliverySuspended() const;

  // True if an import or a restore has just been asked to wait for a delivery.
  bool IsCommandWaiting() const { return context_.loop.Now() < command_wait_end_; }

 private:
  // A deliverable end that some voter may lack.
  struct PendingEnd {
    uint64_t end = 0;
    LogIndex index = 0;
    TimePoint deadline;  // Later probes do not wait for it.
  };

  const GarbageQueue& queue() const { return context_.state.name_space.store().garbage_queue(); }

  void RunCommand(const pb::GarbageRequest& request, raft::CallCallback respond);
  void HandleConfirmedRead(const pb::GarbageRequest& request, raft::CallCallback respond);
  void StartProbe(raft::CallCallback respond);
  uint64_t GetDueEnd() const;
  // Below kVerifiedGarbageFeatureVersion, all entries count as verified.
  uint64_t GetVerifiedEnd() const;
  // The delay may have been raised, or the verification reset, since a probe made locations
  // deliverable.
  uint64_t GetReadableEnd() const;
  // True if it is unknown whether a queued location is due.
  bool LacksTimeBounds() const;
  void AnswerProbes();
  DeliveryDemand::Position GetDeliveryPosition() const;
  Duration GetStarvationTime() const;
  void UpdateReplicatedEnd();
  bool IsVoterOverdue() const { return pending_ && context_.loop.Now() >= pending_->deadline; }

  // Returns the sequences from the first remaining one at or after `first`, for one page at most.
  pb::SequenceRange FindPage(uint64_t first, uint64_t end) const;
  pb::SequenceRange FindDeliverablePage() const;
  pb::GarbageReply ReadPage(const pb::SequenceRange& page, size_t limit) const;
  pb::GarbageReply DescribeQueue() const;

  const ShardContext& context_;
  ReadBarrier& read_barrier_;
  CommandRunner& commands_;
  uint64_t replicated_end_ = 0;
  std::optional<PendingEnd> pending_;
  uint64_t cursor_ = 0;
  // No page spans it, so a batch that is never acknowledged holds back no later location.
  uint64_t delivered_end_ = queue().header().deliverable_end();
  std::deque<std::pair<uint64_t, raft::CallCallback>> probes_;  // Each with the end that it awaits.
  DeliveryDemand demand_;
  TimePoint command_wait_end_;
  Timer timer_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
