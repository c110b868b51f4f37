// The calls that read and change a draft.

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/path.h"
#include "mount/file_system.h"
#include "mount/node_lock.h"

namespace ridgeway::mount {
namespace {

// The kernel keeps the last page of some writes locked until the reply, which blocks the
// invalidation. That page has no valid bytes.
constexpr Duration kMaxInvalidationWait = 50ms;

// A read that the kernel has sent before it took the size of a truncation arrives far sooner.
constexpr Duration kMaxTruncationOverlap = 1s;

constexpr uint64_t kBlockBytes = 4096;  // It divides the size of a page.

void SetBlocksStored(OpenFile& file, const WriteRequest& request, bool is_stored) {
  const uint64_t end = request.offset + request.data.size();
  for (uint64_t index = request.offset / kBlockBytes; index * kBlockBytes < end; ++index) {
    if (is_stored) {
      file.unstored_block_indexes.erase(index);
    } else {
      file.unstored_block_indexes.insert(index);
    }
  }
}

bool HasUnstoredBlock(const OpenFile& file, uint64_t offset, size_t byte_count) {
  const auto index = file.unstored_block_indexes.lower_bound(offset / kBlockBytes);
  return index != file.unstored_block_indexes.end() && *index * kBlockBytes < offset + byte_count;
}

}  // namespace

Async<Status> FileSystem::Read(HandleId handle_id, uint64_t offset, size_t byte_count,
                               std::function<void(std::string_view)> deliver,
                               bool is_within_kernel_size, std::function<void()> request_retry) {
  const Handle& handle = handles_.at(handle_id);  // Once `deliver` has run, Release may destroy it.
  RIDGEWAY_CO_RETURN_IF_ERROR(handle.error);
  const NodePointer node = handle.node;
  // The kernel has evicted such a page. Its former bytes must not reappear in a mapping.
  if (HasUnstoredBlock(*node->file, offset, byte_count)) {
    spdlog::warn("cannot read {} at offset {}, because a write of its mapping has failed",
                 QuoteText(calls_.GetPath(Target(node))), offset);
    co_return Status(ErrorCode::kIoError);
  }
  if (const OpenFile& file = *node->file;
      file.size_exceeded_at && offset + byte_count > file.draft.size() &&
      (file.IsAppending(loop_.Now()) ||
       loop_.Now() - *file.size_exceeded_at < kMaxSizeCorrectionDelay)) {
    std::ignore = co_await DelayReadFailure(node);
    // No reply is safe, and a longer delay could block an appender that keeps the kernel's size.
    if (request_retry && RecordInterruptedRead(*node->file)) {
      request_retry();
      co_return Status(ErrorCode::kIoError);
    }
    spdlog::warn("cannot read the end of {}, because the kernel has the size of discarded bytes",
                 QuoteText(calls_.GetPath(Target(node))));
    co_return Status(ErrorCode::kIoError);
  }
  if (offset + byte_count > node->file->draft.size()) node->file->interrupted_reads.reset();
  if (node->file->has_recent_invalidation) {
    auto& range = node->file->reloaded_range;
    if (!range) range.emplace(offset, offset);
    range = {std::min(range->first, offset), std::max(range->second, offset + byte_count)};
  }
  if (const OpenFile& file = *node->file;
      file.untruncated && is_within_kernel_size && offset >= file.draft.size()) {
    // It overlaps the truncation. The reader would get the zeros that pad an empty reply.
    const Status status = co_await ReadDraft(file.untruncated->draft, offset, byte_count, deliver);
    if (status.ok()) {
      InvalidatePages(*node, offset);  // The truncation may have missed these pages.
      co_return status;
    }
  }
  Status status = co_await ReadDraft(node->file->draft, offset, byte_count, deliver);
  if (status.ok()) co_return status;

  // The read may have overlapped a truncation, or its objects may have been replaced.
  NodeLock lock(loop_, node);
  co_await lock;
  const Status reload_status = co_await ReloadDraft(node, /*is_append=*/false);
  status = co_await ReadDraft(node->file->draft, offset, byte_count, deliver);
  if (status.ok()) co_return status;
  spdlog::warn("cannot read {}: {}", QuoteText(calls_.GetPath(Target(node))), status.message());
  co_return reload_status.ok() ? status : reload_status;
}

Async<Status> FileSystem::Write(HandleId handle_id, WriteRequest request) {
  Handle& handle = handles_.at(handle_id);
  const std::shared_ptr<AppendCall> call =
      request.is_append ? JoinAppendCall(handle, request) : nullptr;
  OpenFile& file = *handle.node->file;
  if (!request.is_mapped) file.write_started_at.reset();
  if (call) {
    ++file.pending_append_count;
    file.last_append = call;
    file.size_exceeded_at.reset();
    file.size_corrected_at.reset();
    if (handle.node->has_stale_size && request.offset > file.draft.size()) {
      file.size_exceeded_at = loop_.Now();
    }
  }
  const Status status = co_await WriteAndInvalidate(handle, request, call);
  if (call) {
    --file.pending_append_count;
    if (file.size_exceeded_at) file.size_exceeded_at = loop_.Now();
    ++call->reply_count;
    call->replied_at = loop_.Now();
    call->has_ended |= !status.ok();
  }
  co_return status;
}

Async<Status> FileSystem::WriteAndInvalidate(Handle& handle, const WriteRequest& request,
                                             std::shared_ptr<AppendCall> call) {
  OpenFile& file = *handle.node->file;
  file.is_mapped |= request.is_mapped;
  const Result<uint64_t> offset = co_await WriteDraft(handle, request, std::move(call));
  // An invalidation would revert memory that processes have already used, such as SQLite's index.
  if (request.is_mapped && handle.error.ok() && offset.code() != ErrorCode::kVersionMismatch) {
    SetBlocksStored(file, request, offset.ok());
    co_return offset.status();
  }
  // A read may have replaced an invalidated page before the draft had these bytes.
  const auto reloaded = std::exchange(file.reloaded_range, std::nullopt);
  file.has_recent_invalidation = pending_invalidations_.contains(handle.node->id);
  const bool has_stale_page = reloaded && reloaded->first < request.offset + request.data.size() &&
                              request.offset < reloaded->second;
  if (offset.ok() && *offset == request.offset && !std::exchange(file.may_truncate_pages, false) &&
      !has_stale_page) {
    co_return Status();
  }
  // The kernel has already copied the bytes to its pages, at the offset of the request.
  const std::shared_ptr<Event> is_invalidated = InvalidatePages(
      *handle.node, offset.ok() ? std::min(*offset, request.offset) : request.offset);
  co_await is_invalidated->Wait(kMaxInvalidationWait);
  co_return offset.status();
}

// Returns the offset of the bytes.
Async<Result<uint64_t>> FileSystem::WriteDraft(Handle& handle, const WriteRequest& request,
                                               std::shared_ptr<AppendCall> call) {
  const NodePointer node = handle.node;
  NodeLock lock(loop_, node);
  co_await lock;
  OpenFile& file = *node->file;
  // An append has the kernel's size as its offset. RWF_NOAPPEND gives another, with the same flags.
  const bool is_append =
      request.is_append && (request.offset == file.draft.size() || node->has_stale_size);
  // After a discard, a write beyond the published size would leave a hole.
  if (file.HasOrphanedDraft() && !handle.mode.can_read && handle.error.ok() &&
      (is_append || request.offset <= file.published_size)) {
    std::ignore = co_await PublishOrDiscardOrphanedDraft(node);
  }
  const uint64_t former_size = file.draft.size();
  const bool was_dirty = file.is_dirty;
  const uint64_t offset = is_append ? former_size : request.offset;
  const DraftChange write = [&](Draft& draft) {
    if (file.has_diverged) RIDGEWAY_RETURN_IF_ERROR(draft.StageEmptyTail());
    return draft.Write(offset, request.data);
  };
  std::optional<PartialAppend> partial = file.partial_append;
  const ChangeKind kind = is_append ? ChangeKind::kAppends : ChangeKind::kOther;
  const auto thread = request.is_mapped ? std::nullopt : std::optional(request.thread);
  const bool joins_draft = !handle.has_changes;
  RIDGEWAY_CO_RETURN_IF_ERROR(co_await ChangeDraft(handle, kind, thread, write));

  if (request.is_mapped) {
    for (Handle* const writer : file.writers) {
      writer->has_changes |= writer->mode.can_read && writer->error.ok();
    }
    file.partial_append = partial;  // Only these writes do not wait for the kernel's inode lock.
    if (partial) file.partial_append->follows_changes = true;
  } else if (is_append) {
    if (joins_draft) file.overwrite.reset();  // To discard it would now lose a logger's lines.
    node->has_stale_size = request.offset != former_size;
    if (!partial || partial->call != call) {
      partial = PartialAppend{&handle, std::move(call), former_size, was_dirty};
    }
    file.partial_append = partial;
  }
  // The kernel waits for a write that extends the file, and then sends its own request to sync.
  if (request.is_synchronous && file.draft.size() == former_size) {
    RIDGEWAY_CO_RETURN_IF_ERROR(co_await Publish(node, PartialAppendPolicy::kPublish, &handle));
  }
  co_return offset;
}

Async<Status> FileSystem::ReadDraft(Draft snapshot, uint64_t offset, size_t byte_count,
                                    const std::function<void(std::string_view)>& deliver) {
  co_return co_await RunOnWorker([&] {
    Draft draft = std::move(snapshot);
    const uint64_t start = std::min(offset, draft.size());
    const size_t size = std::min<uint64_t>(byte_count, draft.size() - start);
    const auto buffer = std::make_unique_for_overwrite<char[]>(size);
    Status status = draft.Read(start, {buffer.get(), size});
    if (status.ok()) deliver({buffer.get(), size});
    return status;
  });
}

// After an error of the store, follows a repair of the locations, or for an append any change of
// the contents. Fails if the file has changed in another way.
Async<Status> FileSystem::ReloadDraft(NodePointer node, bool is_append) {
  OpenFile& file = *node->file;
  if (node->is_unlinked) co_return Status();
  if (file.has_diverged) co_return is_append ? Status() : MakeStaleError();
  Result<Entry> entry = co_await calls_.Lookup(Target(node));
  if (entry.code() == ErrorCode::kUnavailable) co_return Status();
  if (!entry.ok() || entry->id != node->entry.id) co_return MakeStaleError();
  if (AdoptEntry(*node, *entry)) co_return Status();
  nodes_.MarkStale(*node);
  if (!is_append) co_return MakeStaleError();
  if (file.is_dirty) co_return Status();
  file.has_diverged = true;
  nodes_.SetEntry(*node, std::move(*entry));
  co_return Status();
}

// `thread` is absent for the pages of a mapping. `retained_draft`, unless null, is a copy of the
// draft that the caller keeps. No worker then shares its objects, so its destruction frees them.
Async<Status> FileSystem::ChangeDraft(Handle& handle, ChangeKind kind,
                                      std::optional<ThreadId> thread, const DraftChange& change,
                                      const Draft* retained_draft) {
  const NodePointer node = handle.node;
  OpenFile& file = *node->file;
  const bool is_append = kind == ChangeKind::kAppends;
  handle.opening_thread.reset();
  RIDGEWAY_CO_RETURN_IF_ERROR(handle.error);
  if (file.has_diverged && !is_append) co_return MakeStaleError();
  if (file.overwrite && thread && file.overwrite->threads.insert(*thread).second) {
    const pid_t process_id = co_await RunOnWorker([&] { return host_.GetProcessId(*thread); });
    file.overwrite->is_killed_by_process[process_id] = false;
  }
  std::optional<Draft> untruncated_draft;
  if (file.untruncated) untruncated_draft = std::move(file.untruncated->draft);
  file.untruncated.reset();
  Status status;
  for (bool is_reloaded = false;; is_reloaded = true) {
    Draft draft = file.draft;
    const auto apply_change = [&] {
      untruncated_draft.reset();  // The change may need its space.
      return change(draft);
    };
    status = co_await RunOnWorker(apply_change);
    if (status.code() == ErrorCode::kNoSpace) {
      const bool has_freed = co_await FreeUntruncatedDrafts();
      if (has_freed) status = co_await RunOnWorker(apply_change);
    }
    if (retained_draft != nullptr && retained_draft->HasSameObjects(file.draft)) {
      file.draft = std::move(draft);
    } else {
      ReplaceDraft(file, std::move(draft));
    }
    if (is_reloaded || status.code() != ErrorCode::kIoError || file.overwrite) break;
    status = co_await ReloadDraft(node, is_append);
    if (!status.ok()) break;
  }
  if (!status.ok()) {
    spdlog::warn("cannot write {}: {}", QuoteText(calls_.GetPath(Target(node))), status.message());
    const bool ends_overwrite = file.overwrite && !node->is_unlinked;
    if (ends_overwrite || status.code() == ErrorCode::kCorruption) {
      handle.has_changes |= ends_overwrite;
      DiscardDraft(*node, status);
    }
    co_return status;
  }
  file.change_kind = !file.is_dirty || file.change_kind == kind ? kind : ChangeKind::kOther;
  file.is_dirty = handle.has_changes = true;
  file.close_error = Status();
  file.partial_append.reset();
  file.mtime_ns = loop_.GetWallTimeNs();
  file.has_explicit_mtime = file.has_reported_mtime = false;
  co_return Status();
}

Async<Status> FileSystem::Truncate(Handle& handle, uint64_t size, ChangeKind kind,
                                   ThreadId thread) {
  const DraftChange truncate = [&](Draft& draft) { return draft.Truncate(size); };
  OpenFile& file = *handle.node->file;
  Draft former = file.draft;
  const Status status = co_await ChangeDraft(handle, kind, thread, truncate, &former);
  const bool has_shrunk = status.ok() && size < former.size();
  file.untruncated.emplace(std::move(former), loop_);
  file.untruncated->expiry_timer.Start(kMaxTruncationOverlap,
                                       [this, &file] { DropUntruncatedDraft(file); });
  if (!has_shrunk) DropUntruncatedDraft(file);
  RIDGEWAY_CO_RETURN_IF_ERROR(status);
  auto& indexes = file.unstored_block_indexes;
  indexes.erase(indexes.lower_bound((size + kBlockBytes - 1) / kBlockBytes), indexes.end());
  co_return Status();
}

// The truncation of O_TRUNC.
Async<Status> FileSystem::BeginOverwrite(Handle& handle, ThreadId thread) {
  const NodePointer node = handle.node;
  OpenFile& file = *node->file;
  if (!file.overwrite && file.draft.size() > 0 && !node->is_unlinked) {
    // The former contents include the unpublished changes of other handles, which get any error.
    const Status status = co_await Publish(node);
    if (!status.ok() && file.is_dirty) DiscardDraft(*node, status);
    if (file.has_diverged) co_return MakeStaleError();
    RIDGEWAY_CO_RETURN_IF_ERROR(handle.error);
    file.overwrite.emplace();
  }
  co_return co_await Truncate(handle, 0, ChangeKind::kOther, thread);
}

}  // namespace ridgeway::mount
