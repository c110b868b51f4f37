#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "base/time.h"
#include "mount/data/draft.h"
#include "runtime/event_loop.h"

namespace ridgeway::mount {

struct Node;

// By how much a file's time may precede the change that other hosts see.
inline constexpr Duration kMaxReportedTimeAge = 1s;

// The kernel takes a smaller size only while no append is in progress. Until then, it would pad a
// short read with zeros, and return those.
inline constexpr Duration kMaxSizeCorrectionDelay = 100ms;

using HandleId = uint64_t;  // Never reused.

// Of the thread that makes a call. It is 0 for all threads outside the mount's PID namespace.
using ThreadId = pid_t;

struct OpenMode {
  bool can_read = true;
  bool can_write = false;
  bool is_append = false;
};

// One successful `open`. Duplicated and inherited descriptors share it.
struct Handle {
  std::shared_ptr<Node> node;
  OpenMode mode;
  std::optional<ThreadId> opening_thread;  // Until its first change or close.
  bool has_changes = false;                // In the current draft.
  Status error;                            // Its changes were lost. All later calls return it.
};

// A draft that O_TRUNC began on a file that was not empty. It must not be published in part.
struct Overwrite {
  absl::flat_hash_set<ThreadId> threads;                  // Those that have changed it.
  absl::flat_hash_map<pid_t, bool> is_killed_by_process;  // Of their processes.

  bool IsAbandoned() const {
    return std::ranges::all_of(is_killed_by_process, [](const auto& item) { return item.second; });
  }
};

// One `write` with O_APPEND. The kernel can split it after any byte, and does not mark its last
// request.
struct AppendCall {
  ThreadId thread = 0;
  bool has_ended = false;
  bool is_likely_split = false;  // By the range of its last request.
  uint32_t request_count = 0;
  uint32_t reply_count = 0;
  TimePoint replied_at;
  std::optional<TimePoint> returned_at;  // The time of its thread's next request.
};

// The bytes of a draft's last change, if that is an append.
struct PartialAppend {
  const Handle* handle = nullptr;
  std::shared_ptr<AppendCall> call;
  uint64_t offset = 0;
  bool follows_changes = false;  // The draft has other unpublished changes.
};

// A draft as it was before a truncation.
struct UntruncatedDraft {
  UntruncatedDraft(Draft former_draft, EventLoop& loop)
      : draft(std::move(former_draft)), expiry_timer(loop) {}

  Draft draft;
  Timer expiry_timer;
};

// Consecutive reads of a file's end that the kernel would have padded with zeros.
struct InterruptedReads {
  TimePoint first_at;
  TimePoint last_at;
};

enum class ChangeKind : uint8_t {
  kAppends,     // Only writes with O_APPEND. They can follow another client's change.
  kTruncation,  // One `truncate` by path. It can be repeated after another client's change.
  kOther,
};

// What all handles of one node share.
struct OpenFile {
  explicit OpenFile(Draft initial_draft)
      : draft(std::move(initial_draft)), published_size(draft.size()) {}

  // True if a discard of the draft would revert bytes that a handle can read, or has written.
  // The changes of `caller` do not count, since it gets the error. It may be null.
  bool HasDependentHandle(const Handle* caller) const {
    const auto is_failed_reader = [](const Handle* writer) {
      return writer->mode.can_read && !writer->error.ok();
    };
    return reader_count > std::ranges::count_if(writers, is_failed_reader) ||
           std::ranges::any_of(writers, [&](const Handle* writer) {
             return writer != caller && writer->has_changes;
           });
  }

  // True if only readers keep a refused draft. All who have changed it have got the error.
  bool HasOrphanedDraft() const {
    return is_refused && std::ranges::none_of(writers, &Handle::has_changes);
  }

  // True if the kernel may be inside a `write`, and so would ignore a smaller size.
  bool IsAppending(TimePoint now) const {
    return pending_append_count > 0 ||
           (write_started_at && now - *write_started_at < kMaxSizeCorrectionDelay);
  }

  // For a reply with attributes. Returns false if the kernel will keep a size that is too large.
  // It ignores the reply unless the last `write` had returned at the request.
  bool ConfirmSizeCorrection(TimePoint requested_at, TimePoint now) {
    const bool has_returned =
        !last_append || (last_append->returned_at && *last_append->returned_at <= requested_at);
    if (size_exceeded_at && has_returned && !IsAppending(now)) {
      size_exceeded_at.reset();
      size_corrected_at = now;
    }
    return !size_exceeded_at;
  }

  // A rename fails only while a descriptor that has lost changes is open.
  void ClearRenameErrorUnlessWriterFailed() {
    if (std::ranges::all_of(writers, &Status::ok, &Handle::error)) rename_error = Status();
  }

  Draft draft;              // The bytes that the kernel's size and pages stand for.
  bool is_created = false;  // By its first `open`.
  uint32_t handle_count = 0;
  uint32_t reader_count = 0;
  std::vector<Handle*> writers;

  uint64_t published_size;  // Of the draft, without its unpublished changes.
  bool is_dirty = false;
  bool is_refused = false;  // The unpublished changes have outlived a failed publication.
  ChangeKind change_kind = ChangeKind::kAppends;
  int64_t mtime_ns = 0;  // Of the unpublished changes.
  bool has_explicit_mtime = false;
  bool has_reported_mtime = false;  // As by `fstat`.
  std::optional<Overwrite> overwrite;
  std::optional<PartialAppend> partial_append;
  std::optional<UntruncatedDraft> untruncated;  // Only if the last change was a truncation.

  // Its changes were published after another client's. The draft is then a private view without
  // that client's bytes, is never committed itself, and takes only appends.
  bool has_diverged = false;

  uint32_t pending_append_count = 0;
  std::shared_ptr<AppendCall> last_append;

  // An invalidation has been in progress since the start of the last `write`, or its last request.
  bool has_recent_invalidation = false;
  // Covers the reads in that time, which may have replaced a page with the written bytes.
  std::optional<std::pair<uint64_t, uint64_t>> reloaded_range;
  // No write has had its right offset since a discard. The kernel truncates its pages after it has
  // taken the smaller size, without a lock, and so can drop or clear the bytes of the first one.
  bool may_truncate_pages = false;

  // The last time at which an append was in progress while the kernel's size exceeded the draft's.
  std::optional<TimePoint> size_exceeded_at;
  // The last discard, or reply with the smaller size. The next append's offset supersedes it.
  std::optional<TimePoint> size_corrected_at;
  std::optional<TimePoint> write_started_at;  // Of a `write` whose first request has not arrived.
  std::optional<InterruptedReads> interrupted_reads;

  // These two are reset when no handle remains that could have a writable mapping.
  bool is_mapped = false;  // The kernel has sent pages of a shared mapping.
  // The blocks whose last mapped write failed. Only the kernel's pages have their bytes.
  absl::btree_set<uint64_t> unstored_block_indexes;

  // The sizes and locations of this draft's updates with an unknown outcome. At most one applies.
  std::vector<std::pair<uint64_t, std::vector<Location>>> uncertain_updates;

  // Of the last close, if the draft has outlived that failure, and has not changed since.
  Status close_error;

  // A rename returns it, so that the file does not replace another without its lost changes.
  Status rename_error;

  // Those of a file that is unlinked, or whose entry is that of a former version.
  std::optional<Attributes> own_attributes;
};

}  // namespace ridgeway::mount
