#include "shard/garbage/verification_service.h"

#include <algorithm>

#include "base/injected_bug.h"
#include "shard/garbage/queue_pages.h"
#include "shard/garbage/verification_limits.h"

namespace ridgeway {
namespace {

// The coordinator of a running verification repeats its call sooner.
constexpr Duration kImageTimeout = 4s;
constexpr Duration kMinSampleInterval = 100ms;
constexpr double kBusyUtilization = 0.1;
// Of the memory limit. The trash is purged at 1%.
constexpr double kMinSpareMemoryFraction = 0.04;
// Each search for the start of a page decodes a record, so a long range has few of them.
constexpr int kSearchedPageCount = 16;
constexpr int kPageSearchInterval = 128;

pb::ShardReply MakeFailure(ErrorCode code, std::string_view message) {
  return CommandResult::FromError(code, message).reply;
}

}  // namespace

void VerificationService::HandleRequest(const pb::VerificationRequest& request,
                                        ShardReplyCallback respond) {
  if (context_.state.feature_version < kVerifiedGarbageFeatureVersion)
    return respond(MakeFailure(ErrorCode::kUnavailable, "its feature version has yet to rise"));
  switch (request.kind_case()) {
    case pb::VerificationRequest::kWaitMs:
      return coordinator_.AwaitVerification(request.wait_ms() * 1ms, std::move(respond));
    case pb::VerificationRequest::kPoll:
      return read_barrier_.Wait(
          guard_.Wrap([this, respond = std::move(respond)](bool is_confirmed) mutable {
            respond(is_confirmed ? AnswerPoll()
                                 : MakeFailure(ErrorCode::kUnavailable, "the leader changed"));
          }));
    case pb::VerificationRequest::kBegin:
      return Begin(request.begin(), std::move(respond));
    case pb::VerificationRequest::kReadPage:
      return respond(ReadPage(request.read_page()));
    case pb::VerificationRequest::kScan:
      return Scan(request.scan(), std::move(respond));
    case pb::VerificationRequest::kFinish:
      return Finish(request.finish(), std::move(respond));
    case pb::VerificationRequest::kAbortId:
      if (scan_ && scan_->verification_id() == request.abort_id()) scan_.reset();
      return respond({});
    case pb::VerificationRequest::KIND_NOT_SET:
      return respond(MakeFailure(ErrorCode::kInvalidArgument, "the request has no kind"));
  }
}

void VerificationService::PinImage(uint64_t cut_id) {
  scan_ = std::make_unique<VerificationScan>(context_, commands_, pacer_, cut_id);
  PostponeExpiry();
}

void VerificationService::PostponeExpiry() {
  expiry_timer_.Start(kImageTimeout, [this] { scan_.reset(); });
}

pb::SequenceRange VerificationService::FindPage(uint64_t first, uint64_t end) const {
  return FindQueuePage(queue(), context_.state.name_space.tree(), first, end);
}

bool VerificationService::IsUrgent() const {
  const ReplicaContext& node = context_.node;
  const bool is_short_of_memory =
      node.space_level != SpaceLevel::kAllWrites ||
      node.memory_budget.growth_bytes < kMinSpareMemoryFraction * node.memory_limit_bytes;
  return (is_short_of_memory || garbage_.IsCommandWaiting()) &&
         FindPage(queue().header().verified_end(), ComputeDueEnd(context_)).end() != 0;
}

pb::ShardReply VerificationService::AnswerPoll() {
  if (const TimePoint now = context_.loop.Now(); now - sample_time_ >= kMinSampleInterval) {
    const Duration busy_time = context_.loop.GetBusyTime();
    loop_utilization_ = ToSeconds(busy_time - std::exchange(sampled_busy_time_, busy_time)) /
                        ToSeconds(now - std::exchange(sample_time_, now));
    const uint64_t write_count = context_.metrics.write_count;
    has_recent_writes_ = std::exchange(sampled_write_count_, write_count) != write_count;
  }
  const uint64_t due_end = ComputeDueEnd(context_);
  const pb::SequenceRange page = FindPage(queue().header().verified_end(), due_end);
  pb::ShardReply reply;
  pb::VerificationReply& status = *reply.mutable_verification();
  status.set_is_suspended(queue().is_suspended());
  if (page.end() != 0)
    status.set_due_count(std::min(due_end - page.first(), queue().header().location_count()));
  status.set_max_location_count(GetMaxMatcherBytes(context_.node) /
                                LocationMatcher::kBytesPerLocation);
  status.set_is_busy(loop_utilization_ >= kBusyUtilization);
  status.set_is_urgent(IsUrgent());
  return reply;
}

void VerificationService::Begin(const pb::VerificationRequest::Begin& request,
                                ShardReplyCallback respond) {
  pb::ShardCommand command;
  pb::BeginVerification& begin = *command.mutable_garbage()->mutable_begin_verification();
  begin.set_id(context_.loop.GenerateRandom() | 1);
  begin.set_due_end(IsBugInjected("verification_precedes_delay") ? queue().header().next_sequence()
                                                                 : ComputeDueEnd(context_));
  begin.set_settings_version(queue().header().settings().version());
  begin.set_suspension_count(queue().header().suspension_count());
  commands_.Run(command, [this, request, begin,
                          respond = std::move(respond)](const pb::ShardReply& result) mutable {
    if (result.outcome() != pb::ShardReply::OK) return respond(result);
    pb::ShardReply reply;
    reply.mutable_verification()->mutable_begun()->set_id(begin.id());
    reply.mutable_verification()->set_is_busy(has_recent_writes_);
    ListPages(request, begin.due_end(), *reply.mutable_verification());
    respond(reply);
  });
}

// To count the entries it would have to decode them, so it counts sequences in a long queue.
void VerificationService::ListPages(const pb::VerificationRequest::Begin& request, uint64_t due_end,
                                    pb::VerificationReply& reply) const {
  uint64_t remaining_count = queue().header().location_count() <= request.max_location_count()
                                 ? due_end
                                 : request.max_location_count();
  auto& pages = *reply.mutable_begun()->mutable_pages();
  for (uint64_t first = queue().header().verified_end(); first < due_end;) {
    pb::SequenceRange page;
    page.set_first(first);
    page.set_end(std::min(due_end, first + kMaxGarbagePageSize));
    if (pages.size() < kSearchedPageCount || pages.size() % kPageSearchInterval == 0)
      page = FindPage(first, due_end);
    if (page.end() == 0) return;
    if (remaining_count == 0 || static_cast<uint32_t>(pages.size()) == request.max_page_count())
      return reply.set_is_truncated(true);
    page.set_end(std::min(page.end(), page.first() + remaining_count));
    remaining_count -= page.end() - page.first();
    first = page.end();
    *pages.Add() = std::move(page);
  }
}

// Since the begin, entries of the page can only have been removed. So any state with the id has all
// that a later FinishVerification verifies, and the read needs no confirmation.
pb::ShardReply VerificationService::ReadPage(
    const pb::VerificationRequest::ReadPage& request) const {
  if (request.id() != queue().header().verification_id())
    return MakeFailure(ErrorCode::kVersionMismatch, "a shard has reset the verification");
  pb::GarbageReply page =
      ReadQueuePage(queue(), context_.state.name_space.tree(), request.page(), kMaxGarbagePageSize);
  pb::ShardReply reply;
  reply.mutable_verification()->mutable_locations()->Swap(page.mutable_locations());
  reply.mutable_verification()->mutable_ranges()->Swap(page.mutable_ranges());
  return reply;
}

void VerificationService::Scan(const pb::VerificationRequest::Scan& request,
                               ShardReplyCallback respond) {
  const auto index = static_cast<int>(context_.state.shard() - kFirstShard);
  if (!scan_ || scan_->cut_id() != request.cut_id())
    return respond(MakeFailure(ErrorCode::kUnavailable, "its leader does not hold the cut"));
  // The id shows that the cut has followed the begin, and no reset or other verification.
  if (request.shards().empty() ? !scan_->is_started()
                               : index >= request.shards_size() ||
                                     scan_->verification_id() != request.shards(index).id()) {
    return respond(MakeFailure(ErrorCode::kVersionMismatch, "the cut has followed a reset"));
  }
  // The finish would fail, perhaps minutes later.
  if (scan_->verification_id() != queue().header().verification_id())
    return respond(MakeFailure(ErrorCode::kVersionMismatch, "a shard has reset the verification"));
  PostponeExpiry();
  scan_->AwaitResult(request, [this, respond = std::move(respond)](pb::ShardReply reply) mutable {
    reply.mutable_verification()->set_is_urgent(IsUrgent());
    respond(reply);
  });
}

void VerificationService::Finish(const pb::FinishVerification& request,
                                 ShardReplyCallback respond) {
  const auto delay_us = static_cast<int64_t>(queue().header().settings().delay_s() * 1'000'000);
  pb::ShardCommand command;
  command.mutable_garbage()->set_release_time_us(
      context_.node.time.GetIssueTimeUs(context_.loop.Now()) - delay_us);
  *command.mutable_garbage()->mutable_finish_verification() = request;
  commands_.Run(command, std::move(respond));
}

}  // namespace ridgeway
