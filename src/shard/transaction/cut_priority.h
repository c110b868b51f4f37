#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "base/time.h"

namespace ridgeway {

// Decides whether a cut yields to the handovers below its path, or cancels them. It yields until
// the cuts of that path have aborted for a while without a commit. They then have priority until
// all waiting clients have retried, and yield again afterwards, so neither side starves.
class CutPriority {
 public:
  bool ShouldYield(const std::string& path, TimePoint now) const {
    const auto aborts = aborts_.find(path);
    return aborts == aborts_.end() || HasExpired(aborts->second, now) ||
           !aborts->second.has_priority;
  }

  // `max_yield_time` exceeds the duration of one handover, and the interval of a client's retries.
  void RecordDecision(const std::string& path, bool is_committed, TimePoint now,
                      Duration max_yield_time) {
    std::erase_if(aborts_, [&](const auto& item) { return HasExpired(item.second, now); });
    AbortSeries& series = aborts_.try_emplace(path, AbortSeries{now}).first->second;
    if (!is_committed) {
      series.last_time = now;
      series.has_priority |= now - series.first_time >= max_yield_time;
    } else if (series.has_priority) {
      series.priority_expiry =
          std::min(series.priority_expiry, now + kPriorityTimeFactor * max_yield_time);
    } else {
      aborts_.erase(path);
    }
  }

 private:
  struct AbortSeries {
    TimePoint first_time;
    TimePoint last_time;
    bool has_priority = false;
    TimePoint priority_expiry = TimePoint::max();  // Set by the first commit with priority.
  };

  // Longer than the interval of a client's retries.
  static constexpr Duration kSeriesLifetime = 5s;
  // Cuts also abort each other, so a client needs several attempts.
  static constexpr int kPriorityTimeFactor = 3;

  static bool HasExpired(const AbortSeries& series, TimePoint now) {
    return now >= std::min(series.last_time + kSeriesLifetime, series.priority_expiry);
  }

  std::map<std::string, AbortSeries> aborts_;
};

}  // namespace ridgeway
