#pragma once

#include <memory>

#include "shard/coordination/command_runner.h"
#include "shard/garbage/garbage_service.h"
#include "shard/garbage/verification_coordinator.h"
#include "shard/garbage/verification_scan.h"
#include "shard/read_barrier.h"

namespace ridgeway {

// Answers pb::VerificationRequest on a shard's leader.
class VerificationService {
 public:
  VerificationService(const ShardContext& context, ReadBarrier& read_barrier,
                      CommandRunner& commands, const GarbageService& garbage)
      : context_(context),
        read_barrier_(read_barrier),
        commands_(commands),
        garbage_(garbage),
        coordinator_(context),
        pacer_(context.loop),
        expiry_timer_(context.loop) {}

  void HandleRequest(const pb::VerificationRequest& request, ShardReplyCallback respond);

  // Called directly after the shard has prepared the pin `cut_id` of a verification.
  void PinImage(uint64_t cut_id);

 private:
  const GarbageQueue& queue() const { return context_.state.name_space.store().garbage_queue(); }

  pb::SequenceRange FindPage(uint64_t first, uint64_t end) const;
  bool IsUrgent() const;
  pb::ShardReply AnswerPoll();
  void Begin(const pb::VerificationRequest::Begin& request, ShardReplyCallback respond);
  void ListPages(const pb::VerificationRequest::Begin& request, uint64_t due_end,
                 pb::VerificationReply& reply) const;
  pb::ShardReply ReadPage(const pb::VerificationRequest::ReadPage& request) const;
  void Scan(const pb::VerificationRequest::Scan& request, ShardReplyCallback respond);
  void Finish(const pb::FinishVerification& request, ShardReplyCallback respond);
  void PostponeExpiry();

  const ShardContext& context_;
  ReadBarrier& read_barrier_;
  CommandRunner& commands_;
  const GarbageService& garbage_;
  VerificationCoordinator coordinator_;  // Only that of the first shard gets requests.
  ScanPacer pacer_;
  std::unique_ptr<VerificationScan> scan_;
  Timer expiry_timer_;  // Of `scan_`.
  TimePoint sample_time_ = context_.loop.Now();
  Duration sampled_busy_time_ = context_.loop.GetBusyTime();
  uint64_t sampled_write_count_ = context_.metrics.write_count;
  double loop_utilization_ = 0;
  bool has_recent_writes_ = false;
  CallbackGuard guard_;
};

}  // namespace ridgeway
