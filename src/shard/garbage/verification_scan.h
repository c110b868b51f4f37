#pragma once

#include <memory>

#include "shard/coordination/command_runner.h"
#include "shard/cut/scan_pacer.h"
#include "shard/garbage/verification_job.h"

namespace ridgeway {

// One leader's part in the scan phase of a verification. It pins an image at the cut, reads the
// pages of all shards in small chunks, and runs a VerificationJob off the event loop, with pauses.
//
// A shortage of memory does not drop the image, since only a verification lets the backlog shrink.
// The pauses end instead, and above ReplicaContext::max_pinned_bytes the shard's writes wait.
class VerificationScan {
 public:
  // Called directly after the shard has prepared the pin `cut_id`.
  VerificationScan(const ShardContext& context, CommandRunner& commands, ScanPacer& pacer,
                   uint64_t cut_id);
  VerificationScan(const VerificationScan&) = delete;
  VerificationScan& operator=(const VerificationScan&) = delete;
  ~VerificationScan() { ReleaseJob(); }

  uint64_t verification_id() const { return verification_id_; }
  uint64_t cut_id() const { return cut_id_; }
  bool is_started() const { return shard_count_ > 0; }

  // Starts the scan, unless it runs. Replies with its result, or after a second with `is_pending`.
  void AwaitResult(const pb::VerificationRequest::Scan& request, ShardReplyCallback respond);

 private:
  struct Page {
    ShardId shard = 0;
    uint64_t id = 0;  // Of the shard's verification.
    uint64_t first = 0;
    uint64_t end = 0;
  };

  void Start(const pb::VerificationRequest::Scan& request);
  void StartStep();
  void ReadNextChunk();
  void AddChunk(size_t page_index, const pb::ShardReply& reply);
  void RunJob();
  void FinishStep();
  void FinishScan();
  void QueueHeldCandidates();
  void Complete(pb::ShardReply result);
  void ReleaseJob();
  void SendReply();

  const ShardContext& context_;
  CommandRunner& commands_;
  ScanPacer& pacer_;
  const uint64_t cut_id_;
  const uint64_t verification_id_;
  const uint64_t verified_end_;           // At the cut.
  std::shared_ptr<VerificationJob> job_;  // Null after the scan.
  ShardId shard_count_ = 0;               // 0 before the start.
  uint32_t max_pause_factor_ = 0;
  std::vector<Page> pages_;

  // A pass starts at this shard's own pages, so that not all leaders read from the same one.
  size_t start_page_index_ = 0;
  size_t read_page_count_ = 0;  // In this pass.
  uint64_t read_offset_ = 0;    // In the next page.
  size_t open_read_count_ = 0;

  std::vector<std::string> held_bits_;
  Duration scan_cost_{};
  std::vector<pb::QueueCandidates> held_candidates_;  // Those that are not queued yet.
  std::optional<pb::ShardReply> result_;              // Without the held bits.
  ShardReplyCallback respond_;
  size_t reply_page_index_ = 0;  // The first one of the reply.
  Timer pause_timer_;
  Timer reply_timer_;
  ShardCaller caller_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
