#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "mount/open_file.h"

namespace ridgeway::mount {

enum class LockType : uint8_t { kUnlocked, kShared, kExclusive };

enum class LockOutcome : uint8_t { kGranted, kConflict, kDeadlock, kCancelled, kUnmounted };

inline constexpr uint64_t kMaxLockOffset = uint64_t{1} << 63;

// A lock of `flock` or `fcntl`. The two kinds do not conflict.
struct FileLock {
  LockType type = LockType::kUnlocked;
  bool is_flock = false;
  uint64_t owner = 0;  // The kernel's token for a process, or for an open file description.
  HandleId handle = 0;
  pid_t process_id = 0;
  uint64_t start = 0;
  uint64_t end = kMaxLockOffset;  // Exclusive.
};

// The locks of one mount, by Entry::id. The kernel would keep them by inode, and a file has one
// inode for each version that is in use.
class LockTable {
 public:
  using Callback = std::function<void(LockOutcome)>;

  std::optional<FileLock> FindConflict(uint64_t file_id, const FileLock& lock) const;

  // Sets, converts or removes the owner's locks in the range, unless that conflicts.
  bool TrySet(uint64_t file_id, const FileLock& lock);

  // Waits after a failed TrySet. `request_id` must differ from those of all other waiters. `done`
  // runs once, possibly before Wait returns, and must not call the table.
  void Wait(uint64_t file_id, const FileLock& lock, uint64_t request_id, Callback done);
  void Cancel(uint64_t request_id);
  void CancelAll();  // With the outcome kUnmounted.

  // For the close of any descriptor of the file, and for the last close of a handle.
  void RemoveByOwner(uint64_t file_id, uint64_t owner);
  void RemoveByHandle(uint64_t file_id, HandleId handle);

 private:
  struct Waiter {
    uint64_t file_id = 0;
    FileLock lock;
    Callback done;
  };

  void Apply(uint64_t file_id, FileLock lock);
  void RemoveIf(uint64_t file_id, const std::function<bool(const FileLock&)>& predicate);
  void GrantWaiters(uint64_t file_id);
  bool WouldDeadlock(uint64_t file_id, const FileLock& lock) const;

  absl::flat_hash_map<uint64_t, std::vector<FileLock>> locks_;
  std::map<uint64_t, Waiter> waiters_;  // By request id.
};

}  // namespace ridgeway::mount
