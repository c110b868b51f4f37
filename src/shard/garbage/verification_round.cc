#include "shard/garbage/verification_round.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "base/coverage.h"
#include "shard/garbage/verification_limits.h"

namespace ridgeway {
namespace {

// Of all shards together, unless there are more shards. It bounds the replies to the scan.
constexpr size_t kMaxPageCount = 2048;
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

VerificationRound::VerificationRound(const ShardContext& context,
                                     const std::vector<uint64_t>& max_location_counts,
                                     std::optional<TimePoint> last_cut_time,
                                     std::function<void(Summary)> done)
    : context_(context),
      start_time_(context.loop.Now()),
      last_cut_time_(last_cut_time),
      done_(std::move(done)),
      open_call_count_(max_location_counts.size()),
      caller_(context) {
  pb::VerificationRequest request;
  request.mutable_begin()->set_max_page_count(
      std::max<size_t>(kMaxPageCount / max_location_counts.size(), 1));
  for (const uint64_t count : max_location_counts) {
    scan_.add_shards();
    request.mutable_begin()->set_max_location_count(count);
    CallShard(shard_count(), request, std::bind_front(&VerificationRound::OnBegun, this));
  }
}

void VerificationRound::CallShard(ShardId shard, pb::VerificationRequest request,
                                  ReplyHandler handler) {
  pb::ShardRequest call;
  *call.mutable_verification() = request;
  auto on_reply = [this, shard, request = std::move(request),
                   handler = std::move(handler)](const pb::ShardReply& reply) mutable {
    if (Status status = GetVerificationStatus(shard, reply); !status.ok())
      return Fail(std::move(status));
    if (reply.verification().is_pending())
      return CallShard(shard, std::move(request), std::move(handler));
    handler(shard, reply.verification());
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
  if (!last_cut_time_ || !has_writes_ || summary_.is_truncated || commit_time <= kSlowCommitTime)
    return std::nullopt;
  const TimePoint end = *last_cut_time_ + kIntervalPerSlowCommitTime * commit_time;
  return now < end ? std::optional(end) : std::nullopt;
}

void VerificationRound::OnCutReply(const pb::ShardReply& reply) {
  summary_.cut_time = context_.loop.Now() - cut_start_time_;
  if (Status status = GetVerificationStatus(context_.state.shard(), reply); !status.ok())
    return Fail(std::move(status));
  const pb::ShardAdminReply& cut = reply.admin();
  std::vector<uint64_t> cut_ids(shard_count());
  if (cut.cut_shards_size() != std::ssize(cut_ids))
    return Fail(Status(ErrorCode::kUnavailable, "a shard was added during the cut"));
  for (int index = 0; index < cut.cut_shards_size(); ++index)
    cut_ids.at(cut.cut_shards(index) - kFirstShard) = cut.cut_ids(index);
  held_bits_.resize(page_count_);
  pb::VerificationRequest request;
  *request.mutable_scan() = scan_;
  for (ShardId shard = kFirstShard; shard <= shard_count(); ++shard) {
    request.mutable_scan()->set_cut_id(cut_ids[shard - kFirstShard]);
    CallShard(shard, request, std::bind_front(&VerificationRound::OnScanned, this));
  }
}

void VerificationRound::OnScanned(ShardId /*shard*/, const pb::VerificationReply& reply) {
  RIDGEWAY_CHECK(reply.held_bits_size() == std::ssize(held_bits_));
  for (int page_index = 0; page_index < reply.held_bits_size(); ++page_index) {
    const std::string& shard_bits = reply.held_bits(page_index);
    std::string& bits = held_bits_[page_index];
    bits.resize(std::max(bits.size(), shard_bits.size()));
    for (size_t index = 0; index < shard_bits.size(); ++index)
      bits[index] = static_cast<char>(bits[index] | shard_bits[index]);
  }
  summary_.scan_cost = std::max<Duration>(summary_.scan_cost, reply.scan_cost_us() * 1us);
  if (++scanned_shard_count_ == shard_count()) FinishPages();
}

void VerificationRound::FinishPages() {
  auto bits = held_bits_.begin();
  for (ShardId shard = kFirstShard; shard <= shard_count(); ++shard) {
    const pb::VerifiedPages& begun = scan_.shards(static_cast<int>(shard - kFirstShard));
    if (begun.pages().empty()) continue;
    pb::VerificationRequest request;
    for (const pb::SequenceRange& range : begun.pages()) {
      pb::FinishVerification& page = *request.mutable_finish()->add_pages();
      page.set_id(begun.id());
      *page.mutable_page() = range;
      page.set_held_bits(std::move(*bits++));
    }
    ++open_call_count_;
    CallShard(shard, std::move(request), [this](ShardId, const auto&) { FinishStep(); });
  }
}

void VerificationRound::FinishStep() {
  if (--open_call_count_ > 0) return;
  RIDGEWAY_COVER("garbage.verification_finished");
  Complete();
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
