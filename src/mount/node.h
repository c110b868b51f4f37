#pragma once

#include <coroutine>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "mount/data/draft.h"
#include "ridgeway/entry.h"

namespace ridgeway::mount {

using NodeId = uint64_t;  // Never reused.
inline constexpr NodeId kRootNodeId = 1;

// What all handles of one file share.
struct OpenFile {
  explicit OpenFile(Draft initial_draft) : draft(std::move(initial_draft)) {}

  Draft draft;
  uint32_t handle_count = 0;
  uint32_t writer_count = 0;

  bool is_dirty = false;
  bool has_only_appends = true;  // All unpublished changes are writes with O_APPEND.
  int64_t mtime_ns = 0;          // Of the unpublished changes.
  bool drops_contents = false;   // They include the truncation of a non-empty file to 0 bytes.
  bool is_abandoned = false;     // The last call was the close of a killed process.

  // Once an append has been published after another host's change, the kernel's size and pages
  // lack this many bytes of the draft.
  int64_t foreign_bytes = 0;

  Status error;  // Of a failed publication. All later calls return it.
  std::optional<Attributes> unlinked_attributes;

  uint64_t GetVisibleSize() const { return draft.size() - foreign_bytes; }
};

// An inode of the kernel. That of a directory stands for its path. That of a file stands for one
// id and its contents, which only this mount's own writes change.
struct Node {
  NodeId id = 0;
  std::shared_ptr<Node> parent;  // Null for the root.
  std::string name;
  Entry entry;  // As the service last returned it.

  uint64_t kernel_reference_count = 0;
  bool is_attached = false;     // It is what its parent has under `name`.
  bool is_unlinked = false;     // This mount has deleted or replaced it.
  bool is_provisional = false;  // Its creation is in progress or has failed.
  // The kernel's pages are those of no version. It is detached, and only takes appends.
  bool has_diverged = false;
  std::optional<std::list<Node*>::iterator> eviction_position;

  // NodeTable's sequence number of the last change of it or of one of its children. A reply to an
  // earlier request may be older than that change.
  uint64_t change_sequence = 0;

  bool is_locked = false;
  std::vector<std::coroutine_handle<>> lock_waiters;

  std::unique_ptr<OpenFile> file;  // Null unless it is open.

  // Directories only.
  TimePoint refreshed_at;
  size_t attached_child_count = 0;
  bool is_refreshing = false;
  bool is_moving = false;
  uint32_t pin_count = 0;  // The calls in progress whose paths lead through it.
};

using NodePointer = std::shared_ptr<Node>;

}  // namespace ridgeway::mount
