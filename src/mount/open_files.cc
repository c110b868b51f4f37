// The calls that open, synchronize and close handles.

#include <spdlog/spdlog.h>

#include <map>

#include "base/check.h"
#include "base/path.h"
#include "mount/file_system.h"
#include "mount/node_lock.h"

namespace ridgeway::mount {
namespace {

constexpr uint64_t kImpossibleVersion = uint64_t{1} << 53;
constexpr int kMaxAncestorCount = 64;
constexpr size_t kMaxUnreportedErrorCount = 65536;

bool CanMapForWriting(const Handle* writer) { return writer->mode.can_read && writer->error.ok(); }

}  // namespace

Async<Result<HandleId>> FileSystem::Open(NodeId id, OpenMode mode, ThreadId thread) {
  const NodePointer node = nodes_.Get(id);
  if (!node->is_unlinked) RIDGEWAY_CO_RETURN_IF_ERROR(co_await PrepareOpen(node, mode, thread));
  HandleId handle_id = 0;
  {
    NodeLock lock(loop_, mode.can_write ? node : nullptr);
    co_await lock;
    if (mode.can_write && !node->is_unlinked) {
      const TimePoint requested_at = loop_.Now();
      if (node->parent->parent) StartRefresh(node->parent);  // It shares the round trip.
      const Status status = co_await CheckWritable(node);
      RIDGEWAY_CO_RETURN_IF_ERROR(co_await VerifyDirectory(node->parent, requested_at));
      RIDGEWAY_CO_RETURN_IF_ERROR(status);
    }
    if (OpenFile* const file = node->file.get(); file && mode.can_write) {
      if (file->has_diverged && !mode.is_append) co_return MakeStaleError();
      // A child of the killed writer still has its descriptor.
      if (file->overwrite && file->overwrite->IsAbandoned()) std::ignore = co_await Publish(node);
    }
    handle_id = AddHandle(node, mode);
    handles_.at(handle_id).opening_thread = thread;
  }
  co_await WaitForInvalidations(id);
  co_return handle_id;
}

// Makes sure that the node was the current version at some time of the call. After ESTALE, the
// kernel checks the permissions again, and repeats the call once.
Async<Status> FileSystem::PrepareOpen(NodePointer node, OpenMode mode, ThreadId thread) {
  if (node->is_provisional) co_return MakeStaleError();
  const TimePoint now = loop_.Now();
  const bool is_looked_up = TakeRecentLookup(thread, node->id);
  const bool is_cached =
      !mode.can_write && !node->is_stale && now - node->refreshed_at < options_.file_ttl;
  if (!is_cached && !is_looked_up) {
    if (HasAppendsInOtherVersion(node->entry, node))
      co_await PublishAppends(node->entry.id, thread);
    NodeLock lock(loop_, node);
    co_await lock;
    if (node->is_unlinked) co_return Status();
    const Result<Revalidation> result = co_await Revalidate(node);
    RIDGEWAY_CO_RETURN_IF_ERROR(result.status());
    if (*result == Revalidation::kRefreshed) {
      if (!node->is_stale) recent_lookups_.Record(thread, node->id, loop_.Now());
      co_return MakeStaleError();
    }
    // Other handles keep a stale node's version. Only a mere append does not depend on it.
    if (*result == Revalidation::kStale && (mode.can_read || !mode.is_append)) {
      co_return MakeStaleError();
    }
    if (*result == Revalidation::kMissing && mode.can_write) co_return MakeStaleError();
  }
  co_return Status();
}

// Finds a seal or a missing grant now, since many programs ignore the result of close. A file that
// is missing was removed after the lookup, and so counts as removed after the `open`.
Async<Status> FileSystem::CheckWritable(NodePointer node) {
  const UpdateOptions probe{.if_version = kImpossibleVersion};
  const Result<Entry> refusal = co_await calls_.Update(Target(node), probe);
  RIDGEWAY_CHECK(!refusal.ok());
  if (refusal.code() == ErrorCode::kVersionMismatch) co_return Status();
  if (refusal.code() == ErrorCode::kNotFound) co_return Status();
  if (refusal.code() == ErrorCode::kOutcomeUnknown) co_return Status(ErrorCode::kUnavailable);
  co_return ToStaleIfMissing(refusal.status());
}

Async<Status> FileSystem::Flush(HandleId handle_id, ThreadId thread) {
  Handle& handle = handles_.at(handle_id);
  const NodePointer node = handle.node;
  Status status;
  {
    NodeLock lock(loop_, node);
    co_await lock;
    status = handle.error;
    if (status.ok() && node->file->overwrite && !handle.mode.can_write) {
      status = co_await CheckOverwriter(node, thread);
    }
    if (status.ok()) status = co_await Publish(node, PartialAppendPolicy::kPublish, &handle);
  }
  if (HasAppendsInOtherVersion(node->entry, node)) co_await PublishAppends(node->entry.id, thread);
  if (const auto unreported = unreported_errors_.extract(node->entry.id);
      unreported && status.ok()) {
    status = unreported.mapped();
  }
  if (!status.ok()) co_await WaitForInvalidations(node->id);
  co_return status;
}

// Succeeds for a process of the node's overwrite, and for a descendant such as `sync FILE`. For any
// other, a publication could replace the file with a prefix, and a success would be untrue.
Async<Status> FileSystem::CheckOverwriter(NodePointer node, ThreadId thread) {
  const auto& writers = node->file->overwrite->is_killed_by_process;
  const bool is_writer = co_await RunOnWorker([&] {
    pid_t process_id = host_.GetProcessId(thread);
    for (int depth = 0; !writers.contains(process_id); ++depth) {
      process_id = host_.GetParentProcessId(process_id);
      if (process_id == 0 || depth == kMaxAncestorCount) return false;
    }
    return true;
  });
  if (is_writer) co_return Status();
  spdlog::warn("cannot sync {}, because another process is overwriting it",
               QuoteText(calls_.GetPath(Target(node))));
  co_return Status(ErrorCode::kUnavailable);
}

Async<Status> FileSystem::Close(HandleId handle_id, ThreadId thread, uint64_t lock_owner) {
  Handle& handle = handles_.at(handle_id);
  Status status;
  if (handle.mode.can_write) status = co_await PublishAtClose(handle, thread);
  locks_.RemoveByOwner(handle.node->entry.id, lock_owner);
  if (!status.ok()) co_await WaitForInvalidations(handle.node->id);
  co_return status;
}

// The kernel also closes the descriptors of a killed process, and those that a child has inherited.
Async<Status> FileSystem::PublishAtClose(Handle& handle, ThreadId thread) {
  const NodePointer node = handle.node;
  std::ignore = co_await DetectAppendEnd(node, thread, &handle);
  NodeLock lock(loop_, node);
  co_await lock;
  handle.opening_thread.reset();
  RIDGEWAY_CO_RETURN_IF_ERROR(handle.error);
  OpenFile& file = *node->file;
  // Such a descriptor, as that of `touch`, has neither written nor read the refused bytes.
  if (file.HasOrphanedDraft() && !handle.mode.can_read) co_return Status();
  if (file.overwrite) {
    const std::pair<pid_t, bool> caller = co_await RunOnWorker(
        [&] { return std::pair(host_.GetProcessId(thread), host_.IsKilled(thread)); });
    const auto writer = file.overwrite->is_killed_by_process.find(caller.first);
    if (writer == file.overwrite->is_killed_by_process.end()) co_return Status();
    writer->second = caller.second;
    // A child that has inherited the descriptor can still continue the overwrite.
    if (caller.second) co_return Status();
  }
  const Status status = co_await Publish(node, PartialAppendPolicy::kKeep, &handle);
  // A mapping outlives the close of its descriptor, so its Release makes another attempt.
  if (file.is_dirty && !file.is_mapped) file.close_error = status;
  co_return status;
}

Async<Status> FileSystem::Release(HandleId handle_id) {
  Handle& handle = handles_.at(handle_id);
  const NodePointer node = handle.node;
  locks_.RemoveByHandle(node->entry.id, handle_id);
  NodeLock lock(loop_, node);
  co_await lock;
  OpenFile& file = *node->file;
  if (file.partial_append && file.partial_append->handle == &handle) file.partial_append.reset();
  file.reader_count -= std::exchange(handle.mode.can_read, false);
  const bool is_last_writer = std::ranges::none_of(
      file.writers, [&](const Handle* writer) { return writer != &handle && writer->has_changes; });
  const bool ends_draft = file.is_dirty && !file.HasDependentHandle(&handle);
  Status status;
  if (!file.close_error.ok()) {
    if (ends_draft) DiscardDraft(*node, std::exchange(file.close_error, Status()));
  } else if (ends_draft || (handle.has_changes && (is_last_writer || !file.overwrite))) {
    // A shared mapping can write after the last close.
    const bool is_abandoned = file.overwrite && file.overwrite->IsAbandoned();
    status = co_await Publish(node, PartialAppendPolicy::kKeep, &handle);
    if (!status.ok() && !file.is_dirty && !is_abandoned) RecordUnreportedError(*node, status);
  }
  // The remaining handles publish a refused draft, and get the error if it is discarded.
  if (handle.has_changes && file.is_dirty && !(status.ok() && file.close_error.ok())) {
    for (Handle* const writer : file.writers) writer->has_changes |= CanMapForWriting(writer);
  }
  RemoveHandle(handle_id);
  co_return status;
}

void FileSystem::RecordUnreportedError(const Node& node, const Status& error) {
  if (unreported_errors_.size() < kMaxUnreportedErrorCount) {
    unreported_errors_[node.entry.id] = error;
  }
}

// An unmount drops the requests for Release that the kernel has queued.
Async<Status> FileSystem::PublishOpenFiles() {
  std::map<NodeId, NodePointer> nodes;
  for (const auto& [handle_id, handle] : handles_) {
    const OpenFile& file = *handle.node->file;
    if (file.is_dirty && !file.overwrite && (handle.has_changes || file.close_error.ok())) {
      nodes.emplace(handle.node->id, handle.node);
    }
  }
  Status first_failure;
  size_t pending_count = nodes.size();
  Event is_done(loop_);
  const auto publish = [this](NodePointer node) -> Async<Status> {
    NodeLock lock(loop_, node);
    co_await lock;
    co_return co_await Publish(node);
  };
  for (const auto& [id, node] : nodes) {
    Spawn(publish(node), [&](const Status& status) {
      if (first_failure.ok()) first_failure = status;
      if (--pending_count == 0) is_done.Set();
    });
  }
  if (!nodes.empty()) co_await is_done.Wait();
  co_return first_failure;
}

HandleId FileSystem::AddHandle(const NodePointer& node, OpenMode mode) {
  if (!node->file) {
    node->file = std::make_unique<OpenFile>(Draft(CreateContents(node->entry)));
    nodes_.AddOpenNode(*node);
  }
  Handle& handle = handles_[++last_handle_id_] = {node, mode};
  ++node->file->handle_count;
  node->file->reader_count += mode.can_read;
  if (mode.can_write) {
    node->file->writers.push_back(&handle);
    nodes_.RecordChange(*node);  // No earlier lookup may detach it now.
  }
  return last_handle_id_;
}

void FileSystem::RemoveHandle(HandleId handle_id) {
  const auto removed = handles_.extract(handle_id);
  const Handle& handle = removed.mapped();
  Node& node = *handle.node;
  std::erase(node.file->writers, &handle);
  node.file->reader_count -= handle.mode.can_read;
  node.file->ClearRenameErrorUnlessWriterFailed();
  if (node.file->is_mapped && std::ranges::none_of(node.file->writers, CanMapForWriting)) {
    node.file->is_mapped = false;
    if (!node.file->unstored_block_indexes.empty()) InvalidatePages(node);
    node.file->unstored_block_indexes.clear();
  }
  if (--node.file->handle_count > 0) return;
  RIDGEWAY_CHECK(!node.file->is_dirty || node.is_unlinked);
  nodes_.RemoveOpenNode(node);
  DropUntruncatedDraft(*node.file);
  std::unique_ptr<OpenFile> file = std::move(node.file);
  if (file->has_diverged) {
    node.has_stale_size = true;
    InvalidatePages(node);
  }
  if (file->draft.HasOpenObjects()) host_.RunOnWorker([file = std::move(file)] {}, nullptr);
}

// Keeps open files readable if the collector frees their objects soon after their removal.
Async<Status> FileSystem::RetainObjects(const std::vector<NodePointer>& nodes) {
  for (const NodePointer& node : nodes) {
    if (!node->file || !node->file->draft.UsesBase()) continue;
    RIDGEWAY_CO_RETURN_IF_ERROR(co_await RunOnWorker([&] {
      node->file->draft.base().OpenObjects();
      return Status();
    }));
  }
  co_return Status();
}

}  // namespace ridgeway::mount
