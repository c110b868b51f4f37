#include "shard/load/write_burst_detector.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace ridgeway {
namespace {

constexpr size_t kMaxDirectoryCount = 64;
constexpr double kMinObservedWriteCount = 128;  // Their samples give the rate within about 18%.
// A shorter burst ends before a split could help.
constexpr double kMinWriteCount = 512;
constexpr double kWritesPerRecentSplit = 128;
constexpr double kSplitDecaySeconds = 60;
constexpr Duration kMinWindow = 10ms;
constexpr Duration kInterval = 400ms;
constexpr double kMinRateFraction = 1.0 / 8;
// Of the replica's requests. A write costs about twice as much as a lookup.
constexpr double kMinShare = 0.25;
// At a steady rate, one gap between samples in 160,000 exceeds this multiple of the mean gap.
constexpr double kMaxGapFactor = 12;
constexpr int kMinNameCount = 16;

Duration GetMaxGap(double writes_per_second) {
  return std::chrono::duration_cast<Duration>(
      1s * (kMaxGapFactor * WriteBurstDetector::kSamplePeriod / writes_per_second));
}

}  // namespace

void WriteBurstDetector::Directory::AddSample(const Sample& sample, Duration max_gap,
                                              double new_min_write_count) {
  if (sample.is_batched) {
    last.batched_count += kSamplePeriod;
    return;
  }
  const Duration gap = sample.arrival - last.time;
  last = {sample.arrival, last.write_count + kSamplePeriod, sample.request_count,
          last.batched_count};
  const bool is_new_burst = gap > max_gap || min_write_count == 0;
  if (is_new_burst || new_min_write_count < min_write_count) min_write_count = new_min_write_count;
  if (gap > max_gap) {
    start = midpoint = last;
    hash_masks = {};
  } else if (last.write_count - midpoint.write_count >= min_write_count) {
    start = std::exchange(midpoint, last);
    hash_masks = {hash_masks[1], 0};
  }
  hash_masks[1] |= uint64_t{1} << sample.hash % 64;
  min_delay = std::min(min_delay, sample.now - sample.arrival + sample.log_delay);
  if (const Duration elapsed = last.time - interval_start.time; elapsed >= kInterval) {
    const double rate = (last.write_count - interval_start.write_count + last.batched_count -
                         interval_start.batched_count) /
                        ToSeconds(elapsed);
    const bool causes_queue = rate * ToSeconds(min_delay) >= kMinObservedWriteCount &&
                              GetShare(interval_start) >= 2 * kMinShare;
    intervals = {intervals[1], {rate, causes_queue}};
    interval_start = last;
    min_delay = Duration::max();
  }
}

double WriteBurstDetector::Directory::GetShare(const Position& begin) const {
  return static_cast<double>(last.write_count - begin.write_count) /
         std::max<uint64_t>(last.request_count - begin.request_count, 1);
}

double WriteBurstDetector::Directory::GetWindowRate() const {
  return CountWindowWrites() / ToSeconds(std::max(last.time - start.time, kMinWindow));
}

double WriteBurstDetector::Directory::GetWindowRateWithBatches() const {
  return GetWindowRate() * (1 + (last.batched_count - start.batched_count) / CountWindowWrites());
}

std::optional<WriteBurstDetector::Estimate> WriteBurstDetector::AddSample(
    const Sample& sample, double hot_writes_per_second) {
  const double min_rate = kMinRateFraction * hot_writes_per_second;
  const double min_write_count =
      kMinWriteCount + kWritesPerRecentSplit * CountRecentSplits(sample.now);
  Directory& directory = AcquireDirectory(sample);
  directory.AddSample(sample, GetMaxGap(min_rate), min_write_count);
  const double rate = directory.GetWindowRate();
  // The product includes the writes that are queued behind the sample.
  if (directory.CountWindowWrites() < kMinObservedWriteCount ||
      rate * ToSeconds(std::max(sample.now - directory.start.time, kMinWindow)) <
          directory.min_write_count) {
    return std::nullopt;
  }

  const double total_rate = std::max(rate, SumWindowRates(sample.arrival, min_rate));
  const double share = directory.GetShare(directory.start);
  const bool is_single_burst = rate >= hot_writes_per_second && share >= kMinShare;
  const bool is_among_bursts = rate >= min_rate && total_rate >= 2 * hot_writes_per_second &&
                               share * total_rate / rate >= 2 * kMinShare;
  const bool has_many_names =
      std::popcount(directory.hash_masks[0] | directory.hash_masks[1]) >= kMinNameCount;
  const auto& [first, second] = directory.intervals;
  const double sustained_rate = std::min(first.writes_per_second, second.writes_per_second);
  const bool causes_queue = !sample.is_spread && first.causes_queue && second.causes_queue;
  const bool is_sustained =
      std::min(sustained_rate, directory.GetWindowRateWithBatches()) >= hot_writes_per_second ||
      causes_queue;
  if (!sample.is_spread && (is_single_burst || is_among_bursts)) {
    return Estimate{rate, total_rate, has_many_names, is_sustained, causes_queue};
  }
  if (!is_sustained) return std::nullopt;
  return Estimate{sustained_rate, sustained_rate, has_many_names, is_sustained, causes_queue};
}

WriteBurstDetector::Directory& WriteBurstDetector::AcquireDirectory(const Sample& sample) {
  auto directory = std::ranges::find(directories_, sample.directory, &Directory::path);
  if (directory != directories_.end()) return *directory;
  directory = directories_.size() < kMaxDirectoryCount
                  ? directories_.emplace(directories_.end())
                  : std::ranges::min_element(
                        directories_, {}, [](const Directory& known) { return known.last.time; });
  directory->path.assign(sample.directory);
  const Position first{sample.arrival, 0, sample.request_count};
  return *directory = {.path = std::move(directory->path),
                       .start = first,
                       .midpoint = first,
                       .last = first,
                       .interval_start = first};
}

void WriteBurstDetector::RecordSplit(std::string_view directory, TimePoint now) {
  std::erase_if(directories_, [&](const Directory& known) { return known.path == directory; });
  recent_split_count_ = CountRecentSplits(now) + 1;
  last_split_ = now;
}

double WriteBurstDetector::CountRecentSplits(TimePoint now) const {
  return recent_split_count_ * std::exp(-ToSeconds(now - last_split_) / kSplitDecaySeconds);
}

double WriteBurstDetector::SumWindowRates(TimePoint now, double min_writes_per_second) const {
  double total_rate = 0;
  for (const Directory& directory : directories_) {
    if (directory.CountWindowWrites() < kMinObservedWriteCount / 2) continue;
    const double rate = directory.GetWindowRate();
    if (rate >= min_writes_per_second && now - directory.last.time <= GetMaxGap(rate)) {
      total_rate += rate;
    }
  }
  return total_rate;
}

}  // namespace ridgeway
