#include "shard/garbage/verification_scan.h"

#include <algorithm>

#include "base/check.h"
#include "base/coverage.h"
#include "base/injected_bug.h"
#include "shard/garbage/verification_limits.h"
#include "shard/known_shards.h"
#include "shard/state/apply_command.h"

namespace ridgeway {
namespace {

// A chunk takes about 50 us of the event loop of each shard.
constexpr uint64_t kChunkLocationCount = 2048;
constexpr size_t kStepChunkCount = 4;
constexpr size_t kMaxReplyBytes = 32 << 10;  // Of held bits, and one more page.

pb::ShardReply MakeFailure(std::string_view message) {
  return CommandResult::FromError(ErrorCode::kUnavailable, message).reply;
}

// The commit of such an intent adds files that no partition of any shard may have now.
bool MayAddFiles(const pb::Intent& intent) {
  return intent.has_destination() || intent.staged().has_prepared();
}

const pb::GarbageQueueHeader& GetQueueHeader(const ShardContext& context) {
  return context.state.name_space.store().garbage_queue().header();
}

}  // namespace

VerificationScan::VerificationScan(const ShardContext& context, CommandRunner& commands,
                                   ScanPacer& pacer, uint64_t cut_id)
    : context_(context),
      commands_(commands),
      pacer_(pacer),
      cut_id_(cut_id),
      verification_id_(GetQueueHeader(context).verification_id()),
      verified_end_(GetQueueHeader(context).verified_end()),
      job_(std::make_shared<VerificationJob>(context.state.name_space)),
      pause_timer_(context.loop),
      reply_timer_(context.loop),
      caller_(context) {
  for (const auto& [id, intent] : context.state.intents.intents()) {
    if (MayAddFiles(intent)) Complete(MakeFailure("the cut has an unresolved transaction"));
  }
}

void VerificationScan::AwaitResult(const pb::VerificationRequest::Scan& request,
                                   ShardReplyCallback respond) {
  SendReply();  // To an earlier copy of the call.
  respond_ = std::move(respond);
  reply_page_index_ = request.first_page_index();
  max_pause_factor_ = request.max_pause_factor();
  if (result_) return SendReply();
  reply_timer_.Start(kScanReplyInterval, [this] { SendReply(); });
  if (!is_started()) Start(request);
}

void VerificationScan::Start(const pb::VerificationRequest::Scan& request) {
  shard_count_ = request.shards_size();
  uint64_t sequence_count = 0;
  uint64_t first_holder_sequence = verified_end_;
  for (ShardId shard = kFirstShard; shard <= shard_count_; ++shard) {
    const pb::VerifiedPages& begun = request.shards(static_cast<int>(shard - kFirstShard));
    const bool is_own = shard == context_.state.shard();
    if (is_own) start_page_index_ = pages_.size();
    for (const pb::SequenceRange& range : begun.pages()) {
      pages_.push_back({shard, begun.id(), range.first(), range.end()});
      sequence_count += range.end() - range.first();
      if (is_own) first_holder_sequence = range.end();
    }
  }
  job_->Configure(first_holder_sequence, pages_.size(), sequence_count,
                  GetMaxMatcherBytes(context_.node));
  StartStep();
}

void VerificationScan::StartStep() {
  while (job_->needs_entries() && read_page_count_ < pages_.size() &&
         open_read_count_ < kStepChunkCount) {
    ReadNextChunk();
  }
  if (open_read_count_ == 0) RunJob();
}

void VerificationScan::ReadNextChunk() {
  const size_t page_index = (start_page_index_ + read_page_count_) % pages_.size();
  const Page& page = pages_[page_index];
  pb::ShardRequest request;
  pb::VerificationRequest::ReadPage& read = *request.mutable_verification()->mutable_read_page();
  read.set_id(page.id);
  read.mutable_page()->set_first(page.first + read_offset_);
  read_offset_ += kChunkLocationCount;
  read.mutable_page()->set_end(std::min(page.first + read_offset_, page.end));
  if (read.page().end() == page.end) {
    ++read_page_count_;
    read_offset_ = 0;
  }
  ++open_read_count_;
  caller_.Call(page.shard, request, kVerificationCallTimeout,
               std::bind_front(&VerificationScan::AddChunk, this, page_index), PeerPriority::kBulk);
}

void VerificationScan::AddChunk(size_t page_index, const pb::ShardReply& reply) {
  if (result_) return;
  if (reply.outcome() != pb::ShardReply::OK) return Complete(reply);
  // An entry that the job lacked would be verified without a search.
  RIDGEWAY_CHECK(reply.has_verification());
  const auto& ranges = reply.verification().ranges();
  job_->AddChunk({page_index,
                  pages_[page_index].first,
                  reply.verification().locations(),
                  {ranges.begin(), ranges.end()}});
  if (--open_read_count_ == 0) RunJob();
}

void VerificationScan::RunJob() {
  const bool ends_pass = read_page_count_ == pages_.size();
  if (ends_pass) read_page_count_ = 0;
  context_.loop.RunInBackground(
      BackgroundExecutor::kScan, [job = job_, ends_pass] { job->RunStep(ends_pass); },
      guard_.Wrap([this] { FinishStep(); }));
}

// The wall time of a step on its thread of low priority would let a loaded host stop the delivery.
void VerificationScan::FinishStep() {
  if (job_->is_finished()) return FinishScan();
  const ReplicaContext& node = context_.node;
  node.verification_bytes = job_->GetBytes();
  if (context_.state.name_space.tree().GetPinnedBytes() > node.max_pinned_bytes / 2)
    return StartStep();
  const Duration cost = job_->step_cost();
  const Duration pause = pacer_.ComputePause(cost, max_pause_factor_ * cost);
  if (pause == 0ns) return StartStep();
  RIDGEWAY_COVER("overload.garbage_scan_paused");
  pause_timer_.Start(pause, [this] { StartStep(); });
}

void VerificationScan::FinishScan() {
  // The pin may have waited for a migration to a shard that the cut lacks.
  if (FindMaxKnownShard(context_) > shard_count_) return Complete(MakeFailure("a shard was added"));
  held_bits_ = std::move(job_->held_bits());
  scan_cost_ = job_->scan_cost();
  if (!IsBugInjected("verification_relies_on_candidate"))
    held_candidates_ = std::move(job_->held_candidates());
  ReleaseJob();
  QueueHeldCandidates();
}

// A running sweep may drop a candidate in favor of the entry that this verification is about to
// drop in favor of the candidate.
void VerificationScan::QueueHeldCandidates() {
  if (held_candidates_.empty()) return Complete({});
  pb::ShardCommand command;
  *command.mutable_garbage()->mutable_queue_candidates() = std::move(held_candidates_.back());
  held_candidates_.pop_back();
  commands_.Run(command, guard_.Wrap([this](const pb::ShardReply& reply) {
    reply.outcome() == pb::ShardReply::OK ? QueueHeldCandidates() : Complete(reply);
  }));
}

void VerificationScan::Complete(pb::ShardReply result) {
  result_ = std::move(result);
  ReleaseJob();
  SendReply();
}

// The executor runs the release after a step that it may still have.
void VerificationScan::ReleaseJob() {
  if (!job_) return;
  context_.node.verification_bytes = 0;
  context_.loop.RunInBackground(
      BackgroundExecutor::kScan, [job = std::move(job_)] { job->ReleaseMemory(); }, [] {});
}

void VerificationScan::SendReply() {
  if (!respond_) return;
  reply_timer_.Cancel();
  pb::ShardReply reply = result_.value_or(pb::ShardReply());
  pb::VerificationReply& scan = *reply.mutable_verification();
  scan.set_is_pending(!result_);
  scan.set_scan_cost_us(scan_cost_ / 1us);
  for (size_t index = reply_page_index_, byte_count = 0;
       result_ && index < held_bits_.size() && byte_count < kMaxReplyBytes; ++index) {
    scan.add_held_bits(held_bits_[index]);
    byte_count += held_bits_[index].size() + sizeof(std::string);
  }
  std::exchange(respond_, nullptr)(reply);
}

}  // namespace ridgeway
