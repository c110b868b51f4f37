#include "simulation/environment/thread_model.h"

#include <algorithm>

namespace ridgeway::simulation {
namespace {

constexpr Duration kMaxBatchingInterval = 100us;
// The system calls and the cryptography of a datagram. See journal/design/main-job.md.
constexpr int kIoPercent = 75;
// The loop does the work itself while this many datagrams wait for the I/O thread.
constexpr int kMaxQueuedDatagramCount = 96;

}  // namespace

ThreadModel::ThreadModel(size_t thread_count) : has_io_thread_(thread_count > 1) {
  pacer_.SetInterval(kMaxBatchingInterval);
}

void ThreadModel::OnSliceStarted(TimePoint now) {
  if (now >= pacer_.GetNextPollTime()) pacer_.RecordPoll(now);
}

ThreadModel::Offload ThreadModel::OffloadDatagram(TimePoint now, Duration cpu_time) {
  if (!has_io_thread_) return {};
  const Duration io_time = cpu_time * kIoPercent / 100;
  policy_.AddIoTime(io_time);
  UpdateActivity(now);
  if (!is_io_thread_active_ || io_busy_until_ - now > kMaxQueuedDatagramCount * io_time) return {};
  io_busy_until_ = std::max(io_busy_until_, now) + io_time;
  io_thread_time_ += io_time;
  return {io_time, io_busy_until_ - now};
}

void ThreadModel::UpdateActivity(TimePoint now) {
  if (is_io_thread_active_ && now < next_stop_check_time_) return;
  is_io_thread_active_ = is_io_thread_active_
                             ? !policy_.ShouldStop(now)
                             : policy_.ShouldStart(now, GetBatchingInterval() > 0ns);
  next_stop_check_time_ = now + OffloadPolicy::kStopWindow;
}

}  // namespace ridgeway::simulation
