#include "shard/coordination/conflict_queue.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/path.h"
#include "shard/coordination/preparation.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxWaiterCount = 32768;
constexpr size_t kMaxBarrierCount = 64;
constexpr Duration kMaxUpdatePause = 500ms;
constexpr Duration kPollInterval = 10ms;
// A poll visits every waiter, so one for each released lock would be quadratic in a burst. Above
// this length, a poll is followed by a pause of several times its cost.
constexpr size_t kMaxShortQueueLength = 256;
constexpr Duration kPausePerWaiter = 500ns;

}  // namespace

ConflictQueue::Waiter* ConflictQueue::Add(Waiter waiter) {
  if (waiters_.size() >= kMaxWaiterCount || context_.loop.Now() >= waiter.deadline) {
    waiter.resume(/*timed_out=*/true);
    return nullptr;
  }
  SchedulePoll();
  return &waiters_.emplace_back(std::move(waiter));
}

void ConflictQueue::Wait(Conflict conflict, TimePoint deadline, Callback resume) {
  const Waiter* waiter = Add({std::move(conflict), {}, deadline, std::move(resume)});
  if (waiter == nullptr || !waiter->conflict) return;
  const auto* lock = std::get_if<LockConflict>(&*waiter->conflict);
  if (lock != nullptr && lock->scope == LockScope::kSubtree &&
      barriers_.size() < kMaxBarrierCount) {
    barriers_.push_back(
        {waiter, lock->path, context_.loop.Now() + GetPrepareTimeout(context_) / 2});
  }
}

bool ConflictQueue::IsBlocked(std::string_view path) const {
  return std::ranges::any_of(barriers_, [&](const Barrier& barrier) {
    return path.size() > barrier.path.size() && HasPathPrefix(path, barrier.path);
  });
}

void ConflictQueue::WaitForBarrier(std::string_view path, TimePoint deadline, Callback resume) {
  RIDGEWAY_COVER("shard.rename_blocked");
  Add({std::nullopt, std::string(path), deadline, std::move(resume)});
}

void ConflictQueue::PauseUpdates(std::string_view path, uint64_t pause_id) {
  const TimePoint now = context_.loop.Now();
  std::erase_if(update_pauses_,
                [&](const UpdatePause& pause) { return pause.id == pause_id || now >= pause.end; });
  if (update_pauses_.size() < kMaxBarrierCount)
    update_pauses_.push_back({pause_id, std::string(path), now + kMaxUpdatePause});
}

void ConflictQueue::ResumeUpdates(uint64_t pause_id) {
  std::erase_if(update_pauses_, [&](const UpdatePause& pause) { return pause.id == pause_id; });
}

bool ConflictQueue::AreUpdatesPaused(std::string_view path) const {
  return std::ranges::any_of(update_pauses_, [&](const UpdatePause& pause) {
    return context_.loop.Now() < pause.end && HasPathPrefix(pause.path, path);
  });
}

void ConflictQueue::OnLocksReleased() {
  const Duration delay = next_long_poll_time_ - context_.loop.Now();
  if (waiters_.size() <= kMaxShortQueueLength || delay <= 0ns) return Poll();
  timer_.Start(delay, [this] { Poll(); });
}

void ConflictQueue::Poll() {
  const TimePoint now = context_.loop.Now();
  next_long_poll_time_ = now + std::min<Duration>(kPausePerWaiter * waiters_.size(), kPollInterval);
  std::erase_if(barriers_, [&](const Barrier& barrier) { return now >= barrier.end; });
  std::vector<std::pair<Callback, bool>> resumed;
  for (auto waiter = waiters_.begin(); waiter != waiters_.end();) {
    const bool is_ready = waiter->conflict ? HasEnded(context_.state, *waiter->conflict)
                                           : !IsBlocked(waiter->blocked_path) &&
                                                 !AreUpdatesPaused(waiter->blocked_path);
    if (!is_ready && now < waiter->deadline) {
      ++waiter;
      continue;
    }
    std::erase_if(barriers_, [&](const Barrier& barrier) { return barrier.waiter == &*waiter; });
    resumed.emplace_back(std::move(waiter->resume), !is_ready);
    waiter = waiters_.erase(waiter);
  }
  for (auto& [resume, timed_out] : resumed) resume(timed_out);
  if (!waiters_.empty()) SchedulePoll();
}

void ConflictQueue::SchedulePoll() {
  if (!timer_.IsRunning()) timer_.Start(kPollInterval, [this] { Poll(); });
}

}  // namespace ridgeway
