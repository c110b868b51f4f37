#include "shard/load/write_burst_detector.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace ridgeway {
namespace {

constexpr size_t kMaxBurstCount = 64;
constexpr double kMinSampleCount = 32;  // They give the rate within about 18%.
// A shorter burst ends before a split could help.
constexpr double kMinWriteCount = 512;
constexpr double kWritesPerRecentSplit = 128;
constexpr double kSplitDecaySeconds = 60;
constexpr double kMinRateFraction = 1.0 / 8;
// At a steady rate, one gap between samples in 160,000 exceeds this multiple of the mean gap.
constexpr double kMaxGapFactor = 12;
constexpr int kMinNameCount = 16;

Duration GetMaxGap(double writes_per_second) {
  return std::chrono::duration_cast<Duration>(
      1s * (kMaxGapFactor * WriteBurstDetector::kSamplePeriod / writes_per_second));
}

}  // namespace

double WriteBurstDetector::Burst::GetWritesPerSecond() const {
  return kSamplePeriod * sample_count / ToSeconds(std::max<Duration>(last_arrival - start, 1ms));
}

void WriteBurstDetector::Burst::DropOlderHalf() {
  start = std::exchange(midpoint, last_arrival);
  sample_count -= older_sample_count;
  older_sample_count = sample_count;
  older_hash_mask = std::exchange(hash_mask, 0);
}

WriteBurstDetector::Estimate WriteBurstDetector::AddSample(std::string_view directory,
                                                           NameHash hash, TimePoint arrival,
                                                           TimePoint now,
                                                           double hot_writes_per_second) {
  const double min_rate = kMinRateFraction * hot_writes_per_second;
  Burst& burst = AcquireBurst(directory, arrival, GetMaxGap(min_rate));
  burst.last_arrival = arrival;
  burst.hash_mask |= uint64_t{1} << hash % 64;
  if (++burst.sample_count < kMinSampleCount) return {};
  const double min_write_count = kMinWriteCount + kWritesPerRecentSplit * CountRecentSplits(now);
  const double rate = burst.GetWritesPerSecond();
  // This includes the writes that are queued behind the sample.
  if (rate * ToSeconds(now - burst.start) < min_write_count) return {};

  const double total_rate = SumWritesPerSecond(arrival, min_rate);
  const Estimate estimate{
      .writes_per_second = rate,
      .total_writes_per_second = total_rate,
      .is_hot = rate >= hot_writes_per_second ||
                (rate >= min_rate && total_rate >= 2 * hot_writes_per_second),
      .has_many_names = std::popcount(burst.hash_mask | burst.older_hash_mask) >= kMinNameCount};
  if (kSamplePeriod * (burst.sample_count - burst.older_sample_count) >= min_write_count) {
    burst.DropOlderHalf();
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
  return *burst = {.directory = std::move(burst->directory), .start = arrival, .midpoint = arrival};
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
    if (burst.sample_count < kMinSampleCount / 2) continue;
    const double rate = burst.GetWritesPerSecond();
    if (rate >= min_writes_per_second && now - burst.last_arrival <= GetMaxGap(rate)) {
      total_rate += rate;
    }
  }
  return total_rate;
}

}  // namespace ridgeway
