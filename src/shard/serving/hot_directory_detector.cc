#include "shard/serving/hot_directory_detector.h"

#include <algorithm>

#include "base/path.h"

namespace ridgeway {
namespace {

// A queue stands if no frame of a whole interval had a shorter delay.
constexpr Duration kMinStandingDelay = 5ms;
constexpr Duration kInterval = 10ms;
// A saturated node may read no frame for this long although its queue stands.
constexpr Duration kResultLifetime = 50ms;
// Four receive batches: a socket that gets its share of the CPU time never holds as many.
constexpr double kMinQueuedFrameCount = 128;
// Up to about this many directories can be hot at once.
constexpr size_t kInverseMinShare = 6;
// A directory with that share is almost surely among the first ones of an interval.
constexpr size_t kMaxDirectoryCount = 64;

}  // namespace

void HotDirectoryDetector::ObserveFrame(const Frame& frame, TimePoint now) {
  const TimePoint previous_arrival = last_arrival_;
  last_arrival_ = std::max(last_arrival_, frame.arrival);
  if (frame.delay < kMinStandingDelay || now - last_frame_time_ >= kResultLifetime) {
    frame_count_ = 0;
    hot_directories_.clear();
    if (frame.delay < kMinStandingDelay) return;
  }
  last_frame_time_ = now;
  if (frame_count_++ == 0) {
    counts_.clear();
    interval_start_ = now;
    // A network may deliver frames in bunches, so the gap before the first one counts too.
    first_arrival_ = std::max(previous_arrival, frame.arrival - kResultLifetime);
    min_delay_ = frame.delay;
  }
  min_delay_ = std::min(min_delay_, frame.delay);
  auto counts = counts_.find(frame.directory);
  if (counts == counts_.end() && !frame.directory.empty() && counts_.size() < kMaxDirectoryCount) {
    counts = counts_.emplace(frame.directory, Counts()).first;
  }
  if (counts != counts_.end()) {
    ++counts->second.frame_count;
    counts->second.write_count += frame.write_count;
  }
  if (now - interval_start_ < kInterval || last_arrival_ - first_arrival_ < kInterval ||
      frame_count_ < kMaxDirectoryCount) {
    return;
  }
  FinishInterval();
}

// Rates are taken over the times of arrival, so they do not depend on how fast the node reads.
void HotDirectoryDetector::FinishInterval() {
  const double arrival_seconds = ToSeconds(last_arrival_ - first_arrival_);
  hot_directories_.clear();
  for (const auto& [path, counts] : counts_) {
    const double frame_rate = static_cast<double>(counts.frame_count) / arrival_seconds;
    if (counts.frame_count * kInverseMinShare >= frame_count_ &&
        frame_rate * ToSeconds(min_delay_) >= kMinQueuedFrameCount) {
      hot_directories_.push_back({path, static_cast<double>(counts.write_count) / arrival_seconds});
    }
  }
  std::ranges::stable_sort(hot_directories_, std::greater(), &HotDirectory::offered_rate);
  frame_count_ = 0;
}

std::span<const HotDirectory> HotDirectoryDetector::GetHotDirectories(TimePoint now) const {
  if (now - last_frame_time_ >= kResultLifetime) return {};
  return hot_directories_;
}

bool HotDirectoryDetector::IsColdPath(std::string_view path) const {
  return !hot_directories_.empty() &&
         std::ranges::find(hot_directories_, GetParentPath(path), &HotDirectory::path) ==
             hot_directories_.end();
}

}  // namespace ridgeway
