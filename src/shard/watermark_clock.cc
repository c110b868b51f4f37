#include "shard/watermark_clock.h"

#include "base/injected_bug.h"

namespace ridgeway {
namespace {

constexpr size_t kSampleCount = WatermarkClock::kRetention / WatermarkClock::kSampleInterval + 1;

}  // namespace

WatermarkClock::WatermarkClock(const ShardContext& context)
    : context_(context), timer_(context.loop) {
  SampleIssueTime();
}

std::optional<int64_t> WatermarkClock::ChooseWatermarkUs() const {
  const ShardState& state = context_.state;
  if (samples_us_.size() < kSampleCount ||
      (state.retries.GetClientCount() == 0 && state.fences.fences().empty() &&
       !state.name_space.HasTrash())) {
    return std::nullopt;
  }
  return samples_us_.front();
}

// The next sample follows the last copied one by at least kSampleInterval.
void WatermarkClock::CopySamples(const WatermarkClock& other) {
  if (other.samples_us_.size() <= samples_us_.size()) return;
  samples_us_ = other.samples_us_;
  timer_.Start(kSampleInterval, [this] { SampleIssueTime(); });
}

void WatermarkClock::OnWatermarkChanged() const {
  // A recovery sets the watermark to the present. A jump of the issue time by kRetention would
  // shorten the delay of every garbage queue.
  const bool was_recovered =
      context_.state.WasRecovered() && !IsBugInjected("recovery_advances_issue_time");
  const Duration min_age = was_recovered ? Duration() : kRetention;
  context_.node.time.AdvanceIssueTime(context_.state.retries.watermark_us() + min_age / 1us);
}

void WatermarkClock::SampleIssueTime() {
  samples_us_.push_back(context_.node.time.GetIssueTimeUs(context_.loop.Now()));
  if (samples_us_.size() > kSampleCount) samples_us_.pop_front();
  timer_.Start(kSampleInterval, [this] { SampleIssueTime(); });
}

}  // namespace ridgeway
