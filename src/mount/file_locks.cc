// The calls of `flock` and `fcntl`.

#include "mount/file_system.h"

namespace ridgeway::mount {

std::optional<FileLock> FileSystem::FindConflictingLock(const FileLock& lock) const {
  return locks_.FindConflict(handles_.at(lock.handle).node->entry.id, lock);
}

Async<Result<LockOutcome>> FileSystem::SetLock(FileLock lock, std::optional<uint64_t> wait_id) {
  const Handle& handle = handles_.at(lock.handle);
  const NodePointer node = handle.node;
  if (lock.type != LockType::kUnlocked) RIDGEWAY_CO_RETURN_IF_ERROR(handle.error);
  // A database that got this lock would write a journal of obsolete pages before its commit fails.
  const bool precedes_write_in_place =
      lock.type == LockType::kExclusive && lock.end != kMaxLockOffset && !handle.mode.is_append;
  if (precedes_write_in_place && node->is_stale) co_return MakeStaleError();
  LockOutcome outcome = LockOutcome::kGranted;
  if (!locks_.TrySet(node->entry.id, lock)) {
    if (!wait_id) co_return LockOutcome::kConflict;
    Event is_decided(loop_);
    locks_.Wait(node->entry.id, lock, *wait_id, [&](LockOutcome result) {
      outcome = result;
      is_decided.Set();
    });
    co_await is_decided.Wait();
  }
  co_await WaitForInvalidations(node->id);  // The former holder's changes may have been discarded.
  co_return outcome;
}

}  // namespace ridgeway::mount
