#include "raft/hosting/send_pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace ridgeway::raft {
namespace {

constexpr int kBatchingIntervalsPerPeriod = 4;
constexpr Duration kMaxShortRoundTrip = 1ms;

// From about 35,000 creates a second on, an append is too large to share a read round's datagram,
// and its messages take a tenth of the loop. The longer period is still below that of the commits.
constexpr double kHighAppendBytesPerSecond = 10e6;
constexpr int kBatchingIntervalsPerLargeAppend = 16;
constexpr Duration kRateWindow = 10ms;

// Packets cost in proportion to 1 / period, and a request slows by period / round trip. The square
// root minimizes the sum. It gives 1.1 ms for a round trip of 5 ms, and 2.2 ms for one of 20 ms.
Duration ComputePeriod(Duration batching_interval, Duration round_trip) {
  const Duration geometric_mean(
      std::llround(std::sqrt(round_trip.count() * kMaxShortRoundTrip.count())));
  return std::max(kBatchingIntervalsPerPeriod * batching_interval,
                  std::min(round_trip, geometric_mean) / 2);
}

}  // namespace

SendPacer::SendPacer(EventLoop& loop, SendCallback send_reads, SendCallback send_appends)
    : loop_(loop),
      send_reads_(std::move(send_reads)),
      send_appends_(std::move(send_appends)),
      timer_(loop),
      job_(loop.GetScheduler(), WorkClass::kEvent, kNodeService, [this] { return RunSlice(); }) {}

void SendPacer::AddReads(GroupId group) {
  read_groups_.push_back(group);
  if (read_groups_.size() == 1) ScheduleSend();
}

void SendPacer::AddAppends(GroupId group) {
  append_groups_.push_back(group);
  if (append_groups_.size() == 1) ScheduleSend();
}

void SendPacer::SkipAppendDelay() {
  if (append_groups_.empty()) return;
  next_append_time_ = TimePoint();
  job_.Wake();
}

// Appends never precede the next round, with which they would share a datagram.
void SendPacer::ScheduleSend() {
  if (read_groups_.empty() && append_groups_.empty()) return timer_.Cancel();
  const TimePoint send_time =
      read_groups_.empty() ? std::max(next_read_time_, next_append_time_) : next_read_time_;
  const Duration delay = send_time - loop_.Now();
  if (delay <= 0ns) return job_.Wake();
  timer_.Start(delay, [this] { job_.Wake(); });
}

Duration SendPacer::ChooseAppendPeriod(TimePoint now, Duration read_period) {
  if (const Duration elapsed = now - rate_window_start_; elapsed >= kRateWindow) {
    rate_window_start_ = now;
    has_large_appends_ = static_cast<double>(std::exchange(append_bytes_, 0)) >=
                         kHighAppendBytesPerSecond * ToSeconds(elapsed);
  }
  const int interval_count = has_large_appends_ ? kBatchingIntervalsPerLargeAppend : 0;
  return std::max(2 * read_period, interval_count * loop_.GetBatchingInterval());
}

bool SendPacer::RunSlice() {
  const TimePoint now = loop_.Now();
  const Duration interval = loop_.GetBatchingInterval();
  const Duration period = ComputePeriod(interval, round_trip_);
  // The times lie between two polls, so that jitter does not postpone a send by a whole interval.
  const TimePoint period_end_time = now + period - interval / 2;
  if (!read_groups_.empty()) {
    next_read_time_ = period_end_time;
    send_reads_(read_groups_);
  }
  if (!append_groups_.empty() && now >= next_append_time_) {
    next_append_time_ = now + ChooseAppendPeriod(now, period) - interval;
    send_appends_(append_groups_);
  }
  ScheduleSend();
  return false;
}

}  // namespace ridgeway::raft
