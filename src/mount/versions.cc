// Keeps a file's node, its draft and the kernel's pages on one version.

#include "base/check.h"
#include "mount/file_identity.h"
#include "mount/file_system.h"
#include "mount/node_lock.h"

namespace ridgeway::mount {
namespace {

bool HasUnpublishedAppends(const Node& node) {
  return node.file && node.file->is_dirty && node.file->change_kind == ChangeKind::kAppends;
}

}  // namespace

std::shared_ptr<Contents> FileSystem::CreateContents(const Entry& entry) const {
  RIDGEWAY_CHECK(store_ != nullptr);
  const std::optional<Layout> layout = entry.GetAttributes().layout;
  return std::make_shared<Contents>(*store_, entry.size, entry.locations,
                                    layout ? layout : options_.default_layout);
}

// To close or delete an object may block, so a worker destroys the former draft.
void FileSystem::ReplaceDraft(OpenFile& file, Draft draft) {
  std::swap(file.draft, draft);
  if (draft.HasSameObjects(file.draft) || !draft.HasOpenObjects()) return;
  host_.RunOnWorker([former = std::move(draft)] {}, nullptr);
}

void FileSystem::DropUntruncatedDraft(OpenFile& file) {
  if (!file.untruncated) return;
  host_.RunOnWorker([former = std::move(file.untruncated->draft)] {}, nullptr);
  file.untruncated.reset();
}

// Closes the objects that all files have kept from before a truncation. Returns false without any.
Async<bool> FileSystem::FreeUntruncatedDrafts() {
  std::vector<Draft> drafts;
  for (const auto& [handle_id, handle] : handles_) {
    std::optional<UntruncatedDraft>& untruncated = handle.node->file->untruncated;
    if (untruncated) drafts.push_back(std::move(untruncated->draft));
    untruncated.reset();
  }
  if (drafts.empty()) co_return false;
  co_return co_await RunOnWorker([&] {
    drafts.clear();
    return true;
  });
}

// Makes `entry` that of the node if it results from an update of the node's current draft.
bool FileSystem::AdoptUncertainUpdate(Node& node, const Entry& entry) {
  OpenFile& file = *node.file;
  if (std::ranges::count(file.uncertain_updates, std::pair(entry.size, entry.locations)) == 0) {
    return false;
  }
  RIDGEWAY_CHECK(file.is_dirty && file.draft.is_detached());
  file.uncertain_updates.clear();
  file.published_size = entry.size;
  nodes_.SetEntry(node, entry);
  return true;
}

// Makes `entry` that of the node if it has the node's bytes, at any locations. Otherwise an open
// node takes only the mode, the owner and the user attributes of its file.
bool FileSystem::AdoptEntry(Node& node, const Entry& entry) {
  if (node.entry.id != entry.id) return false;
  OpenFile* const file = node.file.get();
  if (file && !file->uncertain_updates.empty()) AdoptUncertainUpdate(node, entry);
  const bool is_same_node = IsSameNode(node.entry, entry);
  if (!is_same_node && !(file && !file->has_diverged && IsRepairOf(node.entry, entry))) {
    if (file) file->own_attributes = entry.GetAttributes();
    if (file) host_.InvalidateAttributes(node.id);
    return false;
  }
  nodes_.SetEntry(node, entry);
  if (file) file->own_attributes.reset();
  if (is_same_node) return true;
  Draft draft = file->is_dirty ? file->draft : Draft(CreateContents(entry));
  if (file->is_dirty) draft.ReplaceBase(CreateContents(entry));
  ReplaceDraft(*file, std::move(draft));
  InvalidatePages(node);  // The former objects may have been damaged.
  return true;
}

void FileSystem::AdoptOtherVersion(Node& node, const Entry& entry) {
  RIDGEWAY_CHECK(!node.file);
  nodes_.SetEntry(node, entry);
  node.has_stale_size = true;
  InvalidatePages(node);
}

// For a call that no lookup preceded. The kernel then cannot take another inode, so a node that is
// not open becomes the current version. kRefreshed means that the kernel's size or permissions were
// out of date.
Async<Result<FileSystem::Revalidation>> FileSystem::Revalidate(NodePointer node) {
  const TimePoint requested_at = loop_.Now();
  Result<Entry> entry = co_await calls_.Lookup(Target(node));
  if (!entry.ok() && !IsMissing(entry.status())) co_return entry.status();
  if (!entry.ok() || entry->id != node->entry.id) co_return Revalidation::kMissing;
  const struct stat former = Describe(*node).attributes;
  const bool has_same_bytes =
      AdoptEntry(*node, *entry) && !(node->file && node->file->has_diverged);
  if (!has_same_bytes && (node->file || entry->is_symlink())) {
    nodes_.MarkStale(*node);
    const bool has_same_permissions = HasSamePermissions(former, Describe(*node).attributes);
    co_return has_same_permissions ? Revalidation::kStale : Revalidation::kRefreshed;
  }
  if (!has_same_bytes) AdoptOtherVersion(*node, *entry);
  node->refreshed_at = requested_at;
  nodes_.MarkCurrent(node);
  const bool is_unchanged =
      has_same_bytes && HasSamePermissions(former, Describe(*node).attributes);
  co_return is_unchanged ? Revalidation::kUnchanged : Revalidation::kRefreshed;
}

// `current` may be null. If it has other changes than appends, those come first, since they would
// conflict with the publication of the appends.
bool FileSystem::HasAppendsInOtherVersion(const Entry& entry, const NodePointer& current) const {
  if (current && current->file && current->file->is_dirty && !HasUnpublishedAppends(*current)) {
    return false;
  }
  return std::ranges::any_of(nodes_.ListOpenNodes(entry.id), [&](const NodePointer& node) {
    return node != current && HasUnpublishedAppends(*node);
  });
}

// Only a publication shows the appends to a former version in another node. Their handles get any
// error. Returns false if there were none.
Async<bool> FileSystem::PublishAppends(uint64_t entry_id, ThreadId thread) {
  bool has_appends = false;
  const std::vector<NodePointer> versions = nodes_.ListOpenNodes(entry_id);
  for (const NodePointer& node : versions) {
    if (!HasUnpublishedAppends(*node)) continue;
    has_appends = true;
    std::ignore = co_await DetectAppendEnd(node, thread, nullptr);
    NodeLock lock(loop_, node);
    co_await lock;
    if (!HasUnpublishedAppends(*node)) continue;
    std::ignore = co_await Publish(node, PartialAppendPolicy::kKeep);
  }
  co_return has_appends;
}

// Returns the node to its published bytes. Only the handles that have changed them get `error`.
void FileSystem::DiscardDraft(Node& node, const Status& error) {
  OpenFile& file = *node.file;
  for (Handle* const writer : file.writers) {
    if (std::exchange(writer->has_changes, false)) writer->error = error;
  }
  // A log can be rotated without its last lines.
  const bool is_log = file.change_kind == ChangeKind::kAppends && file.published_size > 0;
  if (!is_log) file.rename_error = error;
  if (file.IsAppending(loop_.Now()) && (file.write_started_at || !node.lock_waiters.empty())) {
    file.size_exceeded_at = loop_.Now();
  }
  file.size_corrected_at = loop_.Now();
  file.may_truncate_pages = true;
  if (file.has_diverged) {
    file.draft.DropTail(file.published_size);
  } else if (file.draft.is_detached()) {
    ReplaceDraft(file, Draft(CreateContents(node.entry)));
  } else {
    ReplaceDraft(file, file.draft.GetOriginal());
  }
  DropUntruncatedDraft(file);
  file.uncertain_updates.clear();
  file.unstored_block_indexes.clear();
  file.is_dirty = file.is_refused = false;
  file.close_error = Status();
  file.overwrite.reset();
  file.partial_append.reset();
  node.has_stale_size = true;
  InvalidatePages(node);
}

// Returns the event of its completion.
std::shared_ptr<Event> FileSystem::InvalidatePages(const Node& node, uint64_t offset) {
  const auto is_done = std::make_shared<Event>(loop_);
  pending_invalidations_[node.id].push_back(is_done);
  if (node.file) node.file->has_recent_invalidation = true;
  host_.InvalidateAttributes(node.id);
  host_.InvalidatePages(node.id, offset, [this, id = node.id, is_done] {
    const auto pending = pending_invalidations_.find(id);
    std::erase(pending->second, is_done);
    if (pending->second.empty()) pending_invalidations_.erase(pending);
    is_done->Set();
  });
  return is_done;
}

// Returns false if none was pending.
Async<bool> FileSystem::WaitForInvalidations(NodeId id) {
  const auto found = pending_invalidations_.find(id);
  if (found == pending_invalidations_.end()) co_return false;
  const std::vector<std::shared_ptr<Event>> events = found->second;
  for (const std::shared_ptr<Event>& is_done : events) co_await is_done->Wait();
  co_return true;
}

}  // namespace ridgeway::mount
