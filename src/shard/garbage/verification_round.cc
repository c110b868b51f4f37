#include "shard/garbage/verification_round.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "base/coverage.h"
#include "shard/garbage/verification_limits.h"

namespace ridgeway {
namespace {

// Of all shards together, for sparse queues, beyond the full pages that their locations need.
constexpr size_t kSparePageCount = 2048;
// Each request has the pages of all shards, so each is built in a task of its own.
constexpr Duration kScanStartInterval = 100us;
constexpr Duration kCutTimeout = 10s;
// A cut holds the writes of all shards until the slowest one has committed. If that takes longer
// than kSlowCommitTime, the cuts take at most 0.5% of the time, so they stay out of the p99.
constexpr Duration kSlowCommitTime = 20ms;
constexpr int kIntervalPerSlowCommitTime = 200;

}  // namespace

Status GetVerificationStatus(ShardId shard, const pb::ShardReply& reply) {
  if (reply.outcome() == pb::ShardReply::OK && reply.admin().error() == 0) return {};
  if (reply.timed_out())
    return Status(ErrorCode::kUnavailable, fmt::format("shard {} did not answer", shard));
  const uint32_t error = std::max(reply.error(), reply.admin().error());
  return Status(error == 0 ? ErrorCode::kUnavailable : static_cast<ErrorCode>(error),
                fmt::format("shard {}: {}", shard,
                            reply.has_admin() ? reply.admin().message() : reply.message()));
}

VerificationRound::VerificationRound(const ShardContext& context, Options options,
                                     std::function<void(Summary)> done)
    : context_(context),
      start_time_(context.loop.Now()),
      options_(std::move(options)),
      done_(std::move(done)),
      open_call_count_(options_.max_location_counts.size()),
      scan_timer_(context.loop),
      caller_(context) {
  const size_t spare_page_count = std::max<size_t>(kSparePageCount / open_call_count_, 1);
  pb::VerificationRequest request;
  for (const uint64_t count : options_.max_location_counts) {
    scan_.add_shards();
    request.mutable_begin()->set_max_location_count(count);
    request.mutable_begin()->set_max_page_count(count / kMaxGarbagePageSize + spare_page_count);
    CallShard(shard_count(), request, std::bind_front(&VerificationRound::OnBegun, this));
  }
}

void VerificationRound::CallShard(ShardId shard, pb::VerificationRequest request,
                                  ReplyHandler handler) {
  pb::ShardRequest call;
  *call.mutable_verification() = std::move(request);
  auto on_reply = [this, shard, handler = std::move(handler)](const pb::ShardReply& reply) {
    Status status = GetVerificationStatus(shard, reply);
    status.ok() ? handler(shard, reply.verification()) : Fail(std::move(status));
  };
  caller_.Call(shard, call, kScanReplyInterval + kVerificationCallTimeout, std::move(on_reply));
}

void VerificationRound::OnBegun(ShardId shard, const pb::VerificationReply& reply) {
  RIDGEWAY_CHECK(reply.begun().id() != 0);
  *scan_.mutable_shards(static_cast<int>(shard - kFirstShard)) = reply.begun();
  page_count_ += reply.begun().pages_size();
  summary_.is_truncated |= reply.is_truncated();
  has_writes_ |= reply.is_busy();
  if (--open_call_count_ > 0) return;
  if (page_count_ == 0) return Complete();
  summary_.deferral_end = FindDeferralEnd();
  if (summary_.deferral_end) return Complete();
  pb::ShardRequest request;
  pb::BeginCutRequest& cut = *request.mutable_admin()->mutable_begin_cut();
  cut.set_shard_count(shard_count());
  cut.set_keeps_no_image(true);
  cut.set_verifies_garbage(true);
  cut_start_time_ = context_.loop.Now();
  caller_.Call(context_.state.shard(), request, kCutTimeout,
               std::bind_front(&VerificationRound::OnCutReply, this));
}

// The begin has measured a commit on every shard, and has held no write.
std::optional<TimePoint> VerificationRound::FindDeferralEnd() const {
  const TimePoint now = context_.loop.Now();
  const Duration commit_time = now - start_time_;
  if (!options_.last_cut_time || options_.is_urgent || !has_writes_ || summary_.is_truncated ||
      commit_time <= kSlowCommitTime) {
    return std::nullopt;
  }
  const TimePoint end = *options_.last_cut_time + kIntervalPerSlowCommitTime * commit_time;
  return now < end ? std::optional(end) : std::nullopt;
}

void VerificationRound::OnCutReply(const pb::ShardReply& reply) {
  summary_.cut_time = context_.loop.Now() - cut_start_time_;
  if (Status status = GetVerificationStatus(context_.state.shard(), reply); !status.ok())
    return Fail(std::move(status));
  const pb::ShardAdminReply& cut = reply.admin();
  cut_ids_.resize(shard_count());
  if (cut.cut_shards_size() != std::ssize(cut_ids_))
    return Fail(Status(ErrorCode::kUnavailable, "a shard was added during the cut"));
  for (int index = 0; index < cut.cut_shards_size(); ++index)
    cut_ids_.at(cut.cut_shards(index) - kFirstShard) = cut.cut_ids(index);
  held_bits_.resize(page_count_);
  StartScan(kFirstShard);
}

void VerificationRound::StartScan(ShardId shard) {
  RequestHeldBits(shard, scan_);
  if (shard < shard_count())
    scan_timer_.Start(kScanStartInterval, [this, shard] { StartScan(shard + 1); });
}

void VerificationRound::RequestHeldBits(ShardId shard, pb::VerificationRequest::Scan scan) {
  scan.set_cut_id(cut_ids_[shard - kFirstShard]);
  scan.set_max_pause_factor(options_.is_urgent ? 0 : options_.max_pause_factor);
  const size_t page_index = scan.first_page_index();
  pb::VerificationRequest request;
  *request.mutable_scan() = std::move(scan);
  CallShard(shard, std::move(request),
            std::bind_front(&VerificationRound::OnScanReply, this, page_index));
}

void VerificationRound::OnScanReply(size_t page_index, ShardId shard,
                                    const pb::VerificationReply& reply) {
  RIDGEWAY_CHECK(reply.is_pending() == reply.held_bits().empty());
  for (const std::string& shard_bits : reply.held_bits()) {
    std::string& bits = held_bits_.at(page_index++);
    bits.resize(std::max(bits.size(), shard_bits.size()));
    for (size_t index = 0; index < shard_bits.size(); ++index)
      bits[index] = static_cast<char>(bits[index] | shard_bits[index]);
  }
  options_.is_urgent |= reply.is_urgent();
  summary_.is_long |= reply.is_pending();
  summary_.scan_cost = std::max<Duration>(summary_.scan_cost, reply.scan_cost_us() * 1us);
  if (page_index < page_count_) {
    pb::VerificationRequest::Scan scan;
    scan.set_first_page_index(page_index);
    return RequestHeldBits(shard, std::move(scan));
  }
  if (++scanned_shard_count_ == shard_count()) FinishShards();
}

void VerificationRound::FinishShards() {
  size_t page_index = 0;
  for (ShardId shard = kFirstShard; shard <= shard_count(); ++shard) {
    const int page_count = scan_.shards(static_cast<int>(shard - kFirstShard)).pages_size();
    if (page_count == 0) continue;
    ++open_call_count_;
    FinishPage(shard, 0, page_index);
    page_index += page_count;
  }
}

// One page at a time, so that clients' writes are applied in between.
void VerificationRound::FinishPage(ShardId shard, int index, size_t page_index) {
  const pb::VerifiedPages& begun = scan_.shards(static_cast<int>(shard - kFirstShard));
  if (index == begun.pages_size()) {
    if (--open_call_count_ > 0) return;
    RIDGEWAY_COVER("garbage.verification_finished");
    return Complete();
  }
  pb::VerificationRequest request;
  request.mutable_finish()->set_id(begun.id());
  *request.mutable_finish()->mutable_page() = begun.pages(index);
  request.mutable_finish()->set_held_bits(std::move(held_bits_[page_index]));
  CallShard(shard, std::move(request), [this, index, page_index](ShardId callee, const auto&) {
    FinishPage(callee, index + 1, page_index + 1);
  });
}

void VerificationRound::Fail(Status status) {
  RIDGEWAY_COVER("garbage.verification_failed");
  summary_.status = std::move(status);
  pb::ShardRequest request;
  for (ShardId shard = kFirstShard; shard <= shard_count() && cut_start_time_ != TimePoint();
       ++shard) {
    request.mutable_verification()->set_abort_id(
        scan_.shards(static_cast<int>(shard - kFirstShard)).id());
    caller_.Call(shard, request, kVerificationCallTimeout, [](const pb::ShardReply&) {});
  }
  Complete();
}

void VerificationRound::Complete() { std::exchange(done_, nullptr)(summary_); }

}  // namespace ridgeway
