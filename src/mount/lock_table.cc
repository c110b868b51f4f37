#include "mount/lock_table.h"

#include <algorithm>
#include <utility>

namespace ridgeway::mount {
namespace {

bool HasSameOwner(const FileLock& first, const FileLock& second) {
  return first.is_flock == second.is_flock && first.owner == second.owner;
}

}  // namespace

std::optional<FileLock> LockTable::FindConflict(uint64_t file_id, const FileLock& lock) const {
  const auto found = locks_.find(file_id);
  if (found == locks_.end() || lock.type == LockType::kUnlocked) return std::nullopt;
  for (const FileLock& held : found->second) {
    if (held.is_flock == lock.is_flock && held.owner != lock.owner && held.start < lock.end &&
        lock.start < held.end &&
        (held.type == LockType::kExclusive || lock.type == LockType::kExclusive)) {
      return held;
    }
  }
  return std::nullopt;
}

bool LockTable::TrySet(uint64_t file_id, const FileLock& lock) {
  const bool is_granted = !FindConflict(file_id, lock);
  if (is_granted) {
    Apply(file_id, lock);
    GrantWaiters(file_id);
  } else if (lock.is_flock) {  // As flock(2) says, a conversion first removes the former lock.
    RemoveIf(file_id, [&](const FileLock& held) { return HasSameOwner(held, lock); });
  }
  return is_granted;
}

void LockTable::Wait(uint64_t file_id, const FileLock& lock, uint64_t request_id, Callback done) {
  if (!lock.is_flock && WouldDeadlock(file_id, lock)) return done(LockOutcome::kDeadlock);
  waiters_.emplace(request_id, Waiter{file_id, lock, std::move(done)});
}

void LockTable::Cancel(uint64_t request_id) {
  if (const auto waiter = waiters_.extract(request_id)) {
    waiter.mapped().done(LockOutcome::kCancelled);
  }
}

void LockTable::CancelAll() {
  for (const auto& [request_id, waiter] : std::exchange(waiters_, {})) {
    waiter.done(LockOutcome::kUnmounted);
  }
}

void LockTable::RemoveByOwner(uint64_t file_id, uint64_t owner) {
  RemoveIf(file_id, [&](const FileLock& held) { return !held.is_flock && held.owner == owner; });
}

void LockTable::RemoveByHandle(uint64_t file_id, HandleId handle) {
  RemoveIf(file_id, [&](const FileLock& held) { return held.handle == handle; });
}

// Merges the owner's adjacent ranges of the same type into `lock`, and cuts it out of the others.
void LockTable::Apply(uint64_t file_id, FileLock lock) {
  std::vector<FileLock> result;
  for (const FileLock& held : locks_[file_id]) {
    if (!HasSameOwner(held, lock) || held.end < lock.start || lock.end < held.start) {
      result.push_back(held);
    } else if (held.type == lock.type) {
      lock.start = std::min(lock.start, held.start);
      lock.end = std::max(lock.end, held.end);
    } else {
      if (held.start < lock.start) result.emplace_back(held).end = lock.start;
      if (lock.end < held.end) result.emplace_back(held).start = lock.end;
    }
  }
  if (lock.type != LockType::kUnlocked) result.push_back(lock);
  locks_[file_id] = std::move(result);
  if (locks_[file_id].empty()) locks_.erase(file_id);
}

void LockTable::RemoveIf(uint64_t file_id, const std::function<bool(const FileLock&)>& predicate) {
  const auto found = locks_.find(file_id);
  if (found == locks_.end() || std::erase_if(found->second, predicate) == 0) return;
  if (found->second.empty()) locks_.erase(found);
  GrantWaiters(file_id);
}

void LockTable::GrantWaiters(uint64_t file_id) {
  for (auto waiter = waiters_.begin(); waiter != waiters_.end();) {
    if (waiter->second.file_id != file_id || FindConflict(file_id, waiter->second.lock)) {
      ++waiter;
      continue;
    }
    Apply(file_id, waiter->second.lock);
    waiters_.extract(waiter).mapped().done(LockOutcome::kGranted);
    waiter = waiters_.begin();  // The conversion to a shared lock can admit an earlier waiter.
  }
}

// As Linux does, follows one blocking lock of each owner.
bool LockTable::WouldDeadlock(uint64_t file_id, const FileLock& lock) const {
  std::optional<FileLock> blocker = FindConflict(file_id, lock);
  for (size_t step = 0; blocker && step <= waiters_.size(); ++step) {
    if (blocker->owner == lock.owner) return true;
    const auto next = std::ranges::find_if(
        waiters_, [&](const auto& item) { return HasSameOwner(item.second.lock, *blocker); });
    if (next == waiters_.end()) break;
    blocker = FindConflict(next->second.file_id, next->second.lock);
  }
  return false;
}

}  // namespace ridgeway::mount
