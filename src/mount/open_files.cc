// Handles, reads and writes.

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/path.h"
#include "mount/file_identity.h"
#include "mount/file_system.h"
#include "mount/node_lock.h"

namespace ridgeway::mount {
namespace {

constexpr uint64_t kImpossibleVersion = uint64_t{1} << 53;

}  // namespace

Async<Status> FileSystem::Open(NodeId id, Access access) {
  const NodePointer node = nodes_.Get(id);
  NodeLock lock(loop_, access == Access::kRead ? nullptr : node);
  co_await lock;
  if (node->has_diverged) co_return MakeStaleError();
  if (access != Access::kRead && !node->is_unlinked) {
    RIDGEWAY_CO_RETURN_IF_ERROR(co_await CheckWritable(node));
  }
  AddHandle(*node, access);
  if (access != Access::kTruncate) co_return Status();
  const Status status = co_await Truncate(node, 0);
  if (!status.ok()) RemoveHandle(*node, access);
  co_return status;
}

Async<Status> FileSystem::Read(NodeId id, uint64_t offset, size_t byte_count,
                               std::function<void(std::string_view)> deliver) {
  const NodePointer node = nodes_.Get(id);
  OpenFile& file = *node->file;  // Once `deliver` has run, Release may destroy it.
  if (node->has_diverged) co_return file.error.ok() ? MakeStaleError() : file.error;
  Status status = co_await ReadDraft(file, offset, byte_count, deliver);
  if (status.ok()) co_return status;

  // The read may have overlapped a truncation, or its objects may have been replaced.
  NodeLock lock(loop_, node);
  co_await lock;
  if (node->has_diverged) co_return MakeStaleError();
  const Status reload_status = co_await ReloadDraft(node, /*is_append=*/false);
  status = co_await ReadDraft(file, offset, byte_count, deliver);
  if (status.ok()) co_return status;
  spdlog::warn("cannot read {}: {}", QuoteText(calls_.GetPath(Target(node))), status.message());
  co_return reload_status.ok() ? status : reload_status;
}

Async<Status> FileSystem::Write(NodeId id, uint64_t offset, std::string data, bool is_append) {
  const NodePointer node = nodes_.Get(id);
  NodeLock lock(loop_, node);
  co_await lock;
  is_append = is_append && offset == node->file->GetVisibleSize();
  const DraftChange write = [&](Draft& draft) {
    return draft.Write(is_append ? draft.size() : offset, data);
  };
  co_return co_await ChangeDraft(node, is_append, write);
}

Async<Status> FileSystem::Flush(NodeId id) {
  const NodePointer node = nodes_.Get(id);
  NodeLock lock(loop_, node);
  co_await lock;
  co_return co_await Publish(node);
}

Async<Status> FileSystem::Close(NodeId id, std::function<bool()> is_caller_killed) {
  const NodePointer node = nodes_.Get(id);
  NodeLock lock(loop_, node);
  co_await lock;
  OpenFile& file = *node->file;
  if (file.drops_contents) {
    file.is_abandoned = co_await RunOnWorker([&] { return is_caller_killed(); });
  }
  if (file.is_abandoned) co_return Status();
  co_return co_await Publish(node);
}

Async<Status> FileSystem::Release(NodeId id, Access access) {
  const NodePointer node = nodes_.Get(id);
  NodeLock lock(loop_, node);
  co_await lock;
  Status status;
  if (access != Access::kRead && node->file->writer_count == 1) {
    if (node->file->is_abandoned && !node->is_unlinked) {
      spdlog::warn("{} keeps its former contents, because its writer was killed",
                   QuoteText(calls_.GetPath(Target(node))));
      node->file->error = MakeStaleError();
      MarkDiverged(*node);
    }
    status = co_await Publish(node);  // A shared mapping can write after the last close.
  }
  RemoveHandle(*node, access);
  co_return status;
}

Draft FileSystem::CreateDraft(const Entry& entry) const {
  RIDGEWAY_CHECK(store_ != nullptr);
  const std::optional<Layout> layout = entry.GetAttributes().layout;
  return Draft(std::make_shared<Contents>(*store_, entry.size, entry.locations,
                                          layout ? layout : options_.default_layout));
}

// To close or delete an object may block, so a worker destroys the former draft.
void FileSystem::ReplaceDraft(OpenFile& file, Draft draft) {
  std::swap(file.draft, draft);
  if (draft.HasSameObjects(file.draft) || !draft.HasOpenObjects()) return;
  host_.RunOnWorker([former = std::move(draft)] {}, nullptr);
}

void FileSystem::AddHandle(Node& node, Access access) {
  if (!node.file) {
    node.file = std::make_unique<OpenFile>(CreateDraft(node.entry));
    nodes_.AddOpenNode(node);
  }
  ++node.file->handle_count;
  if (access == Access::kRead) return;
  ++node.file->writer_count;
  nodes_.RecordChange(node);  // No earlier lookup may detach it now.
}

void FileSystem::RemoveHandle(Node& node, Access access) {
  if (access != Access::kRead) --node.file->writer_count;
  if (--node.file->handle_count > 0) return;
  nodes_.RemoveOpenNode(node);
  std::unique_ptr<OpenFile> file = std::move(node.file);
  if (file->draft.HasOpenObjects()) host_.RunOnWorker([file = std::move(file)] {}, nullptr);
}

void FileSystem::MarkDiverged(Node& node) {
  node.has_diverged = true;
  nodes_.Detach(node);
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

// Finds a seal or a missing grant now, since many programs ignore the result of close.
Async<Status> FileSystem::CheckWritable(NodePointer node) {
  if (options_.file_ttl > 0s) {
    const Result<Entry> entry = co_await calls_.Lookup(Target(node));
    RIDGEWAY_CO_RETURN_IF_ERROR(ToStaleIfMissing(entry.status()));
    if (!IsSameNode(node->entry, *entry)) co_return MakeStaleError();
  }
  const UpdateOptions probe{.if_version = kImpossibleVersion};
  const Result<Entry> refusal = co_await calls_.Update(Target(node), probe);
  RIDGEWAY_CHECK(!refusal.ok());
  if (refusal.code() == ErrorCode::kVersionMismatch) co_return Status();
  if (refusal.code() == ErrorCode::kOutcomeUnknown) co_return Status(ErrorCode::kUnavailable);
  co_return ToStaleIfMissing(refusal.status());
}

Async<Status> FileSystem::ReadDraft(const OpenFile& file, uint64_t offset, size_t byte_count,
                                    const std::function<void(std::string_view)>& deliver) {
  Draft snapshot = file.draft;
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
  if (file.is_dirty || node->is_unlinked) co_return Status();
  Result<Entry> entry = co_await calls_.Lookup(Target(node));
  if (entry.code() == ErrorCode::kUnavailable) co_return Status();
  if (!entry.ok() || entry->id != node->entry.id) co_return MakeStaleError();
  if (!IsRepairOf(node->entry, *entry) && !IsSameNode(node->entry, *entry)) {
    if (!is_append) co_return MakeStaleError();
    file.foreign_bytes += entry->size - node->entry.size;
    MarkDiverged(*node);
  }
  nodes_.SetEntry(*node, std::move(*entry));
  ReplaceDraft(file, CreateDraft(node->entry));
  co_return Status();
}

Async<Status> FileSystem::ChangeDraft(NodePointer node, bool is_append, const DraftChange& change) {
  OpenFile& file = *node->file;
  RIDGEWAY_CO_RETURN_IF_ERROR(file.error);
  if (node->has_diverged && !is_append) co_return MakeStaleError();
  for (bool is_reloaded = false;; is_reloaded = true) {
    Draft draft = file.draft;
    const Status status = co_await RunOnWorker([&] { return change(draft); });
    ReplaceDraft(file, std::move(draft));
    if (status.ok()) break;
    if (is_reloaded || file.is_dirty || status.code() != ErrorCode::kIoError) {
      spdlog::warn("cannot write {}: {}", QuoteText(calls_.GetPath(Target(node))),
                   status.message());
      co_return status;
    }
    RIDGEWAY_CO_RETURN_IF_ERROR(co_await ReloadDraft(node, is_append));
  }
  file.has_only_appends = is_append && (file.has_only_appends || !file.is_dirty);
  file.drops_contents |= file.draft.size() == 0 && node->entry.size > 0;
  file.is_abandoned = false;
  file.is_dirty = true;
  file.mtime_ns = loop_.GetWallTimeNs();
  co_return Status();
}

Async<Status> FileSystem::Truncate(NodePointer node, uint64_t size) {
  const DraftChange truncate = [&](Draft& draft) { return draft.Truncate(size); };
  co_return co_await ChangeDraft(node, /*is_append=*/false, truncate);
}

}  // namespace ridgeway::mount
