#include "base/stage_trace.h"

#include <fmt/format.h>

#include <boost/core/demangle.hpp>
#include <iterator>

namespace ridgeway {
namespace {

constexpr std::array kStageNames = {
    "read_received",  "read_confirmed", "read_answered", "write_received", "write_proposed",
    "write_answered", "log_sync",       "task",          "wakeup_delay",   "background_job"};

}  // namespace

void StageTrace::StartSecond(TimePoint now) {
  if (seconds_.size() == kMaxSecondCount) seconds_.pop_front();
  seconds_.push_back({.start_time = std::chrono::floor<std::chrono::seconds>(now)});
  second_end_time_ = seconds_.back().start_time + 1s;
}

std::string StageTrace::FormatCsv(Duration unix_offset) const {
  static_assert(kStageNames.size() == kSlowLengths.size());
  const auto to_unix_seconds = [&](TimePoint time) {
    return ToSeconds(time.time_since_epoch() + unix_offset);
  };
  std::string text = "time,stage,count,slow_count,mean_us,max_us,max_time,max_group,max_source\n";
  for (const Second& second : seconds_) {
    for (size_t index = 0; index < kStageNames.size(); ++index) {
      const Summary& summary = second.summaries[index];
      if (summary.count == 0) continue;
      fmt::format_to(std::back_inserter(text), "{:.3f},{},{},{},{:.1f},{},{:.3f},{},\"{}\"\n",
                     to_unix_seconds(second.start_time), kStageNames[index], summary.count,
                     summary.slow_count, 1e6 * ToSeconds(summary.sum) / summary.count,
                     summary.max_length / 1us, to_unix_seconds(summary.max_end_time),
                     summary.max_source.group, boost::core::demangle(summary.max_source.name));
    }
  }
  return text;
}

}  // namespace ridgeway
