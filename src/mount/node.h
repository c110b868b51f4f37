#pragma once

#include <coroutine>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "mount/event.h"
#include "mount/open_file.h"
#include "ridgeway/entry.h"

namespace ridgeway::mount {

using NodeId = uint64_t;  // Never reused.
inline constexpr NodeId kRootNodeId = 1;

// A lookup of a directory, which all calls that need it share.
struct DirectoryRefresh {
  TimePoint started_at;
  Event is_done;
  Status status;
};

// An inode of the kernel. That of a directory stands for one id at one path. That of a file stands
// for one id and its contents, which only this mount's own writes change while it is open.
struct Node {
  NodeId id = 0;
  std::shared_ptr<Node> parent;  // Null for the root.
  std::string name;
  Entry entry;             // As the service last returned it.
  TimePoint refreshed_at;  // The start of the last lookup that confirmed or refuted `entry`.
  std::optional<TimePoint> changed_at;  // When a file's `entry` last changed.

  uint64_t kernel_reference_count = 0;
  bool is_attached = false;     // It is what its parent has under `name`.
  bool is_unlinked = false;     // This mount has deleted or replaced it.
  bool is_provisional = false;  // Its creation is in progress or has failed.
  // Another client has written the file, or has taken the directory from its path. It is detached.
  bool is_stale = false;
  bool has_stale_size = false;  // The kernel may still have the size of discarded contents.
  std::optional<std::list<Node*>::iterator> eviction_position;

  // NodeTable's sequence number of the last change of it or of one of its children. A reply to an
  // earlier request may be older than that change.
  uint64_t change_sequence = 0;

  bool is_locked = false;
  std::vector<std::coroutine_handle<>> lock_waiters;

  std::unique_ptr<OpenFile> file;  // Null unless it is open.

  // Directories only.
  std::shared_ptr<DirectoryRefresh> refresh;  // Null unless one is in progress.
  std::optional<TimePoint> child_created_at;  // By this mount, the last time.
  std::optional<TimePoint> child_missing_at;  // The start of such a lookup since that creation.
  size_t attached_child_count = 0;
  bool is_moving = false;
  uint32_t listing_count = 0;  // Its open descriptors.
  uint32_t pin_count = 0;      // The calls in progress whose paths lead through it.
};

using NodePointer = std::shared_ptr<Node>;

}  // namespace ridgeway::mount
