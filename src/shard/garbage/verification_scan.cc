#include "shard/garbage/verification_scan.h"

#include <algorithm>

#include "base/check.h"
#include "base/injected_bug.h"
#include "protocol/garbage_messages.h"
#include "shard/garbage/verification_limits.h"
#include "shard/known_shards.h"
#include "shard/state/apply_command.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxOpenReadCount = 4;

pb::ShardReply MakeFailure(std::string_view message) {
  return CommandResult::FromError(ErrorCode::kUnavailable, message).reply;
}

// The commit of such an intent adds files that no partition of any shard may have now.
bool MayAddFiles(const pb::Intent& intent) {
  return intent.has_destination() || intent.staged().has_prepared();
}

}  // namespace

VerificationScan::VerificationScan(const ShardContext& context, CommandRunner& commands,
                                   uint64_t cut_id)
    : context_(context),
      commands_(commands),
      cut_id_(cut_id),
      verification_id_(context.state.name_space.store().garbage_queue().header().verification_id()),
      job_(std::make_shared<Job>(context.state.name_space)),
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
  if (result_) return SendReply();
  reply_timer_.Start(kScanReplyInterval, [this] { SendReply(); });
  if (shard_count_ == 0) Start(request);
}

void VerificationScan::Start(const pb::VerificationRequest::Scan& request) {
  shard_count_ = request.shards_size();
  uint64_t sequence_count = 0;
  for (ShardId shard = kFirstShard; shard <= shard_count_; ++shard) {
    const pb::VerifiedPages& begun = request.shards(static_cast<int>(shard - kFirstShard));
    for (const pb::SequenceRange& range : begun.pages()) {
      Page& page = pages_.emplace_back(Page{shard});
      page.request.set_id(begun.id());
      *page.request.mutable_page() = range;
      sequence_count += range.end() - range.first();
    }
    if (shard != context_.state.shard()) continue;
    job_->holders.SkipQueueEntries(begun.pages().empty()
                                       ? job_->holders.queue_header().verified_end()
                                       : begun.pages().rbegin()->end());
  }
  job_->matcher.emplace(pages_.size(),
                        std::min(sequence_count, GetMaxVerifiedCount(context_.node)));
  if (pages_.empty()) return StartStep();
  for (size_t count = 0; count < kMaxOpenReadCount; ++count) ReadNextPage();
}

void VerificationScan::ReadNextPage() {
  if (requested_page_count_ == pages_.size()) return;
  const size_t index = requested_page_count_++;
  pb::ShardRequest request;
  *request.mutable_verification()->mutable_read_page() = pages_[index].request;
  caller_.Call(
      pages_[index].shard, request, kVerificationCallTimeout,
      [this, index](const pb::ShardReply& reply) { AddPage(index, reply); }, PeerPriority::kBulk);
}

void VerificationScan::AddPage(size_t page_index, const pb::ShardReply& reply) {
  if (result_) return;
  if (reply.outcome() != pb::ShardReply::OK) return Complete(reply);
  // An entry that the matcher lacked would be verified without a search.
  RIDGEWAY_CHECK(reply.has_verification());
  const pb::LocationList& locations = reply.verification().locations();
  const uint64_t first = pages_[page_index].request.page().first();
  int index = 0;
  for (const pb::SequenceRange& range : reply.verification().ranges()) {
    for (uint64_t sequence = range.first(); sequence < range.end(); ++sequence, ++index) {
      job_->matcher->AddEntry(page_index, sequence - first,
                              {locations.servers().at(index), locations.objects().at(index)});
    }
  }
  RIDGEWAY_CHECK(index == locations.objects_size());
  ++received_page_count_ == pages_.size() ? StartStep() : ReadNextPage();
}

void VerificationScan::Job::RunStep() {
  if (!std::exchange(is_indexed, true)) matcher->BuildIndex();
  // A verification would hide the second bug from every collector.
  const bool ignores_holders = IsBugInjected("verification_finds_no_holder") ||
                               IsBugInjected("sweep_ignores_unmarked_files");
  is_finished = !holders.ScanPage([&](std::span<const Location> locations) {
    return !ignores_holders && matcher->MarkHeld(locations);
  });
}

void VerificationScan::StartStep() {
  context_.loop.RunInBackground(
      BackgroundExecutor::kScan, [job = job_] { job->RunStep(); },
      guard_.Wrap([this] { job_->is_finished ? FinishScan() : StartStep(); }));
}

void VerificationScan::FinishScan() {
  // The pin may have waited for a migration to a shard that the cut lacks.
  if (FindMaxKnownShard(context_) > shard_count_) return Complete(MakeFailure("a shard was added"));
  pb::ShardReply result;
  for (const std::string& bits : job_->matcher->held_bits())
    result.mutable_verification()->add_held_bits(bits);
  result.mutable_verification()->set_scan_cost_us(job_->holders.GetCost() / 1us);
  if (!IsBugInjected("verification_relies_on_candidate"))
    held_candidates_ = job_->holders.held_candidates();
  job_.reset();
  QueueHeldCandidates(std::move(result));
}

// A running sweep may drop a candidate in favor of the entry that this verification is about to
// drop in favor of the candidate.
void VerificationScan::QueueHeldCandidates(pb::ShardReply result) {
  if (held_candidates_.empty()) return Complete(std::move(result));
  pb::ShardCommand command;
  *command.mutable_garbage()->mutable_queue_candidates() = std::move(held_candidates_.back());
  held_candidates_.pop_back();
  commands_.Run(
      command, guard_.Wrap([this, result = std::move(result)](const pb::ShardReply& reply) mutable {
        reply.outcome() == pb::ShardReply::OK ? QueueHeldCandidates(std::move(result))
                                              : Complete(reply);
      }));
}

void VerificationScan::Complete(pb::ShardReply result) {
  result_ = std::move(result);
  job_.reset();
  SendReply();
}

void VerificationScan::SendReply() {
  if (!respond_) return;
  reply_timer_.Cancel();
  pb::ShardReply pending;
  pending.mutable_verification()->set_is_pending(true);
  std::exchange(respond_, nullptr)(result_ ? *result_ : pending);
}

}  // namespace ridgeway
