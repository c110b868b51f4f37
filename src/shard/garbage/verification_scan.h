#pragma once

#include <memory>

#include "shard/coordination/command_runner.h"
#include "shard/garbage/holder_scan.h"
#include "shard/garbage/location_matcher.h"

namespace ridgeway {

// One leader's part in the scan phase of a verification. It pins an image at the cut, reads the
// pages of all shards, and looks for their holders off the event loop.
//
// A shortage of memory does not drop the image, since only a verification lets the backlog shrink.
// Above ReplicaContext::max_pinned_bytes, the shard's writes wait for the end of the scan instead.
class VerificationScan {
 public:
  // Called directly after the shard has prepared the pin `cut_id`.
  VerificationScan(const ShardContext& context, CommandRunner& commands, uint64_t cut_id);

  uint64_t verification_id() const { return verification_id_; }
  uint64_t cut_id() const { return cut_id_; }

  // Starts the scan, unless it runs. Replies with its result, or after a second with `is_pending`.
  void AwaitResult(const pb::VerificationRequest::Scan& request, ShardReplyCallback respond);

 private:
  struct Page {
    ShardId shard = 0;
    pb::VerificationRequest::ReadPage request;
  };

  // What the background thread uses.
  struct Job {
    explicit Job(const Namespace& name_space) : holders(name_space) {}

    void RunStep();

    HolderScan holders;
    std::optional<LocationMatcher> matcher;
    bool is_indexed = false;
    bool is_finished = false;
  };

  void Start(const pb::VerificationRequest::Scan& request);
  void ReadNextPage();
  void AddPage(size_t page_index, const pb::ShardReply& reply);
  void StartStep();
  void FinishScan();
  void QueueHeldCandidates(pb::ShardReply result);
  void Complete(pb::ShardReply result);
  void SendReply();

  const ShardContext& context_;
  CommandRunner& commands_;
  const uint64_t cut_id_;
  const uint64_t verification_id_;
  std::shared_ptr<Job> job_;  // Null after the scan.
  ShardId shard_count_ = 0;   // 0 before the start.
  std::vector<Page> pages_;
  size_t requested_page_count_ = 0;
  size_t received_page_count_ = 0;
  std::vector<pb::QueueCandidates> held_candidates_;  // Those that are not queued yet.
  std::optional<pb::ShardReply> result_;
  ShardReplyCallback respond_;
  Timer reply_timer_;
  ShardCaller caller_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
