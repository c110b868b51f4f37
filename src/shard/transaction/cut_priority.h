#pragma once

#include <map>
#include <string>

#include "base/time.h"

namespace ridgeway {

// Decides whether a cut yields to the handovers below its path, or cancels them. It yields until
// the cuts of that path have aborted for a while without a commit, so neither side starves.
class CutPriority {
 public:
  // `max_yield_time` exceeds the duration of one handover.
  bool ShouldYield(const std::string& path, TimePoint now, Duration max_yield_time) const {
    const auto aborts = aborts_.find(path);
    return aborts == aborts_.end() || HasExpired(aborts->second, now) ||
           aborts->second.last_time - aborts->second.first_time < max_yield_time;
  }

  void RecordDecision(const std::string& path, bool is_committed, TimePoint now) {
    std::erase_if(aborts_, [&](const auto& item) { return HasExpired(item.second, now); });
    if (is_committed) {
      aborts_.erase(path);
    } else {
      aborts_.try_emplace(path, AbortSeries{now}).first->second.last_time = now;
    }
  }

 private:
  struct AbortSeries {
    TimePoint first_time;
    TimePoint last_time;
  };

  // Longer than the interval of a client's retries.
  static constexpr Duration kSeriesLifetime = 5s;

  static bool HasExpired(const AbortSeries& series, TimePoint now) {
    return now >= series.last_time + kSeriesLifetime;
  }

  std::map<std::string, AbortSeries> aborts_;
};

}  // namespace ridgeway
