#include "shard/load/write_burst_detector.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace ridgeway {
namespace {

constexpr size_t kMaxBurstCount = 64;
// 512 writes, which give the rate within about 12%.
constexpr double kMinSampleCount = 64;
constexpr double kSamplesPerRecentSplit = 16;
constexpr double kSplitDecaySeconds = 60;
constexpr double kMinRateFraction = 1.0 / 8;
// At a steady rate, one gap between samples in 3,000 exceeds this multiple of the mean gap.
constexpr double kMaxGapFactor = 8;
constexpr int kMinNameCount = 16;

Duration GetMaxGap(double writes_per_second) {
  return std::chrono::duration_cast<Duration>(
      1s * (kMaxGapFactor * WriteBurstDetector::kSamplePeriod / writes_per_second));
}

}  // namespace

double WriteBurstDetector::Burst::GetWritesPerSecond() const {
  return kSamplePeriod * sample_count / ToSeconds(std::max<Duration>(last_arrival - start, 1ms));
}

WriteBurstDetector::Estimate WriteBurstDetector::AddSample(std::string_view directory,
                                                           NameHash hash, TimePoint arrival,
                                                           double hot_writes_per_second) {
  const double min_rate = kMinRateFraction * hot_writes_per_second;
  Burst& burst = AcquireBurst(directory, arrival, GetMaxGap(min_rate));
  burst.last_arrival = arrival;
  burst.hash_mask |= uint64_t{1} << hash % 64;
  if (++burst.sample_count < kMinSampleCount) return {};
  const double min_sample_count =
      kMinSampleCount + kSamplesPerRecentSplit * CountRecentSplits(arrival);
  if (burst.sample_count < min_sample_count) return {};

  const double rate = burst.GetWritesPerSecond();
  const double total_rate = SumWritesPerSecond(arrival, min_rate);
  const Estimate estimate{
      .writes_per_second = rate,
      .total_writes_per_second = total_rate,
      .is_hot = rate >= hot_writes_per_second ||
                (rate >= min_rate && total_rate >= 2 * hot_writes_per_second),
      .has_many_names = std::popcount(burst.hash_mask | burst.previous_hash_mask) >= kMinNameCount};
  if (burst.sample_count >= 2 * min_sample_count) {
    burst.sample_count /= 2;
    burst.start = std::exchange(burst.midpoint, arrival);
    burst.previous_hash_mask = std::exchange(burst.hash_mask, 0);
  } else if (burst.midpoint == TimePoint()) {
    burst.midpoint = arrival;
  }
  return estimate;
}

WriteBurstDetector::Burst& WriteBurstDetector::AcquireBurst(std::string_view directory,
                                                            TimePoint arrival, Duration max_gap) {
  auto burst = std::ranges::find(bursts_, directory, &Burst::directory);
  if (burst != bursts_.end() && arrival - burst->last_arrival <= max_gap) return *burst;
  if (burst == bursts_.end()) {
    burst = bursts_.size() < kMaxBurstCount
                ? bursts_.emplace(bursts_.end())
                : std::ranges::min_element(bursts_, {}, &Burst::last_arrival);
  }
  burst->directory.assign(directory);
  return *burst = {.directory = std::move(burst->directory), .start = arrival};
}

void WriteBurstDetector::RecordSplit(std::string_view directory, TimePoint now) {
  std::erase_if(bursts_, [&](const Burst& burst) { return burst.directory == directory; });
  recent_split_count_ = CountRecentSplits(now) + 1;
  last_split_ = now;
}

double WriteBurstDetector::CountRecentSplits(TimePoint now) const {
  return recent_split_count_ * std::exp(-ToSeconds(now - last_split_) / kSplitDecaySeconds);
}

double WriteBurstDetector::SumWritesPerSecond(TimePoint now, double min_writes_per_second) const {
  double total_rate = 0;
  for (const Burst& burst : bursts_) {
    if (burst.sample_count < kMinSampleCount / 4) continue;
    const double rate = burst.GetWritesPerSecond();
    if (rate >= min_writes_per_second && now - burst.last_arrival <= GetMaxGap(rate)) {
      total_rate += rate;
    }
  }
  return total_rate;
}

}  // namespace ridgeway
