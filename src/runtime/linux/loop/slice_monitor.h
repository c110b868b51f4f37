#pragma once

#include <array>
#include <atomic>
#include <string_view>
#include <typeinfo>

#include "base/latency_histogram.h"
#include "runtime/job_scheduler.h"

namespace ridgeway {

// By WorkClass.
using SliceHistograms = std::array<LatencyHistogram, kWorkClassNames.size()>;

// Records for how long each task and each slice keeps an event loop, and logs the long ones. A
// length includes any time in which the thread was preempted.
class SliceMonitor {
 public:
  void RecordSlice(WorkClass work_class, GroupId group, Duration length, TimePoint now);
  // `type` is that of the task or of the descriptor's watcher.
  void RecordEvent(const std::type_info& type, Duration length, TimePoint now);

  const SliceHistograms& histograms() const { return histograms_; }

  // See EventLoop::GetBusyTime.
  Duration GetBusyTime() const;

  // When the last slice of WorkClass::kLookup ended. Any thread may call it.
  TimePoint GetLastLookupTime() const { return last_lookup_time_.load(std::memory_order_relaxed); }

 private:
  // Returns true if the slice should be logged.
  bool Record(WorkClass work_class, Duration length, TimePoint now);

  SliceHistograms histograms_;
  std::atomic<TimePoint> last_lookup_time_;
  TimePoint log_period_end_;
  Duration logged_length_{};  // The longest of the current period.
};

}  // namespace ridgeway
