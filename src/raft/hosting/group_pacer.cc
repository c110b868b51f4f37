#include "raft/hosting/group_pacer.h"

namespace ridgeway::raft {

GroupPacer::GroupPacer(EventLoop& loop, WorkClass work_class, int interval_count, SendCallback send)
    : loop_(loop),
      interval_count_(interval_count),
      send_(std::move(send)),
      timer_(loop),
      job_(loop.GetScheduler(), work_class, kNodeService, [this] { return RunSlice(); }) {}

void GroupPacer::AddGroup(GroupId group) {
  groups_.push_back(group);
  if (groups_.size() > 1) return;
  const Duration delay = next_send_time_ - loop_.Now();
  if (delay <= 0ns) return job_.Wake();
  timer_.Start(delay, [this] { job_.Wake(); });
}

void GroupPacer::SkipDelay() {
  if (!timer_.IsRunning()) return;
  timer_.Cancel();
  job_.Wake();
}

void GroupPacer::SendIfDueBy(TimePoint time) {
  if (groups_.empty() || next_send_time_ > time) return;
  timer_.Cancel();
  RunSlice();
}

bool GroupPacer::RunSlice() {
  if (groups_.empty()) return false;
  // The time lies between two polls, so that jitter does not postpone a send by a whole interval.
  const Duration interval = loop_.GetBatchingInterval();
  next_send_time_ = loop_.Now() + std::max(interval_count_ * interval - interval / 2, min_period_);
  send_(groups_);
  return false;
}

}  // namespace ridgeway::raft
