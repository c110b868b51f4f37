#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <string>

#include "base/time.h"

namespace ridgeway {

// For a request, the time from its arrival in the kernel until it reached the stage. For the last
// four, the length of the activity. docs/monitoring.md describes them.
enum class Stage : uint8_t {
  kReadReceived,
  kReadConfirmed,
  kReadAnswered,
  kWriteReceived,
  kWriteProposed,
  kWriteAnswered,
  kLogSync,
  kTask,
  kWakeupDelay,
  kBackgroundJob,
};

// Summarizes the stages of one event loop for each second of the last ten minutes, so that a
// latency spike can be attributed afterwards. Not thread-safe.
class StageTrace {
 public:
  static constexpr size_t kMaxSecondCount = 600;

  // What caused a sample: a group, a name with static storage duration, or both.
  struct Source {
    uint64_t group = 0;
    const char* name = "";
  };

  // A `now` before the newest second counts toward that second.
  void Record(Stage stage, Duration length, TimePoint now, Source source) {
    if (now >= second_end_time_) StartSecond(now);
    const auto index = static_cast<size_t>(stage);
    Summary& summary = seconds_.back().summaries[index];
    ++summary.count;
    summary.slow_count += length > kSlowLengths[index];
    summary.sum += length;
    if (length <= summary.max_length && summary.count > 1) return;
    summary.max_length = length;
    summary.max_end_time = now;
    summary.max_source = source;
  }

  // Returns CSV with a header, and a row for each second and stage that has a sample.
  // `unix_offset` is the Unix time minus the monotonic time.
  std::string FormatCsv(Duration unix_offset) const;

  // Makes RecordStage on the calling thread use this trace, which must outlive the thread's calls.
  void AttachToThread() { thread_trace_ = this; }

 private:
  friend void RecordStage(Stage stage, Duration length, TimePoint now, Source source);

  // By Stage.
  static constexpr std::array<Duration, 10> kSlowLengths = {1500us, 1500us, 1500us, 9ms,   9ms,
                                                            9ms,    4ms,    500us,  500us, 100ms};

  struct Summary {
    uint32_t count = 0;
    uint32_t slow_count = 0;
    Duration sum{};
    Duration max_length{};
    TimePoint max_end_time;
    Source max_source;
  };

  struct Second {
    TimePoint start_time;
    std::array<Summary, kSlowLengths.size()> summaries;
  };

  void StartSecond(TimePoint now);

  static inline thread_local StageTrace* thread_trace_ = nullptr;

  TimePoint second_end_time_ = TimePoint::min();
  std::deque<Second> seconds_;
};

// Does nothing on a thread without a trace, as in clients and in the simulator.
inline void RecordStage(Stage stage, Duration length, TimePoint now,
                        StageTrace::Source source = {}) {
  if (StageTrace* trace = StageTrace::thread_trace_) trace->Record(stage, length, now, source);
}

}  // namespace ridgeway
