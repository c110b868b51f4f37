// The operations that add, remove and move names.

#include <algorithm>

#include "mount/file_system.h"
#include "mount/node_lock.h"

namespace ridgeway::mount {
namespace {

// True if the kernel would let the caller open `file` without any effect on its mode, whichever
// capabilities and supplementary groups the caller has.
bool IsCertainlyPermitted(const struct stat& file, const struct stat& directory,
                          const Creation& creation, OpenMode mode) {
  const Owner& caller = creation.new_entry.owner;
  if (!S_ISREG(file.st_mode) || (file.st_mode & (S_ISUID | S_ISGID))) return false;
  if (creation.truncates && !mode.can_write) return false;
  if (file.st_uid != caller.uid && (directory.st_mode & S_ISVTX)) return false;
  mode_t classes = file.st_gid == caller.gid ? S_IRWXG : S_IRWXG | S_IRWXO;
  if (file.st_uid == caller.uid) classes = S_IRWXU;
  const mode_t required = classes & ((mode.can_read ? 0444 : 0) | (mode.can_write ? 0222 : 0));
  return (file.st_mode & required) == required;
}

}  // namespace

Async<Result<NodeInfo>> FileSystem::Create(NodeId parent_id, std::string name, NewEntry new_entry) {
  const NodePointer parent = nodes_.Get(parent_id);
  const TimePoint requested_at = loop_.Now();
  Result<Entry> entry = co_await CreateEntry(parent, name, std::move(new_entry));
  if (!entry.ok()) co_return entry.status();
  const NodeInfo info = Register(parent, name, std::move(*entry), requested_at);
  nodes_.RecordChange(*nodes_.Get(info.id));
  co_return info;
}

std::pair<NodeInfo, HandleId> FileSystem::OpenProvisional(NodeId parent_id, std::string_view name,
                                                          OpenMode mode) {
  const NodePointer parent = nodes_.Get(parent_id);
  nodes_.RecordChange(*parent);
  // No other node has this id.
  const NodePointer node = nodes_.Register(parent, name, {.id = ~nodes_.sequence()});
  node->is_provisional = true;
  const HandleId handle_id = AddHandle(node, mode);
  node->file->is_created = true;
  return {{.id = node->id, .attributes = Describe(*node).attributes}, handle_id};
}

Async<Result<NodeInfo>> FileSystem::CompleteCreation(HandleId handle_id, Creation creation) {
  Handle& handle = handles_.at(handle_id);
  const NodePointer node = handle.node;
  NodeLock lock(loop_, node);
  co_await lock;
  node->refreshed_at = loop_.Now();
  Result<Entry> entry = co_await CreateOrFindEntry(node, creation, handle.mode);
  nodes_.RecordChange(*node);
  Status status = entry.status();
  if (entry.ok()) {
    nodes_.RemoveOpenNode(*node);
    node->entry = std::move(*entry);
    nodes_.AddOpenNode(*node);
    ReplaceDraft(*node->file, Draft(CreateContents(node->entry)));
    node->file->published_size = node->entry.size;
    node->has_stale_size = node->entry.size > 0;
    if (creation.truncates && node->entry.size > 0) {
      status = co_await BeginOverwrite(handle, creation.thread);
    }
  }
  if (!status.ok()) {
    handle.error = node->file->rename_error = status;
    nodes_.MarkStale(*node);
    co_return status;
  }
  node->is_provisional = false;
  co_return Describe(*node);
}

// If another client was faster, the call opens that client's file. The kernel checks no mode then,
// so in a doubtful case ESTALE makes it repeat the call, which it does only once.
Async<Result<Entry>> FileSystem::CreateOrFindEntry(NodePointer node, const Creation& creation,
                                                   OpenMode mode) {
  for (ConflictHistory history;;) {
    Result<Entry> entry = co_await CreateEntry(node->parent, node->name, creation.new_entry);
    if (entry.code() != ErrorCode::kExists || creation.is_exclusive) co_return entry;
    entry = co_await ReadConflictingEntry(Target(node), history);
    if (entry.code() == ErrorCode::kNotFound) continue;
    if (!entry.ok()) co_return entry;
    const struct stat file = Describe(Node{.entry = *entry}).attributes;
    const struct stat directory = Describe(*node->parent).attributes;
    if (!IsCertainlyPermitted(file, directory, creation, mode)) co_return MakeStaleError();
    if (mode.can_write) RIDGEWAY_CO_RETURN_IF_ERROR(co_await CheckWritable(node));
    co_return entry;
  }
}

Async<Result<Entry>> FileSystem::CreateEntry(NodePointer parent, std::string_view name,
                                             NewEntry new_entry) {
  // The kernel looks the name up in the same system call, so a refresh since then suffices.
  TimePoint min_start = std::exchange(parent->child_missing_at, std::nullopt).value_or(loop_.Now());
  if (loop_.Now() - min_start >= kLookupLifetime) min_start = loop_.Now();
  RIDGEWAY_CO_RETURN_IF_ERROR(co_await VerifyDirectory(parent, min_start));
  Attributes attributes{
      .mode = new_entry.mode & kMaxMode, .uid = new_entry.owner.uid, .gid = new_entry.owner.gid};
  if (const struct stat inherited = Describe(*parent).attributes; inherited.st_mode & S_ISGID) {
    attributes.gid = inherited.st_gid;
    if (S_ISDIR(new_entry.mode)) *attributes.mode |= S_ISGID;
  }
  if (S_ISLNK(new_entry.mode)) {
    attributes.mode.reset();
    attributes.link_target = std::move(new_entry.link_target);
  }
  // All times of a mount come from one clock, so a write never precedes its file's creation.
  const int64_t mtime_ns = loop_.GetWallTimeNs();
  Async<Result<Entry>> creation =
      S_ISDIR(new_entry.mode)
          ? calls_.Mkdir(Target(parent, name), {.mtime_ns = mtime_ns, .attributes = attributes})
          : calls_.Create(Target(parent, name), {.mtime_ns = mtime_ns, .attributes = attributes});
  Result<Entry> entry = co_await creation;
  if (!entry.ok()) CheckAncestors(parent, entry.status());
  parent->child_created_at = loop_.Now();
  co_return entry;
}

Async<Status> FileSystem::Remove(NodeId parent_id, std::string name, EntryType type) {
  const NodePointer parent = nodes_.Get(parent_id);
  const NodePointer node = nodes_.FindChild(*parent, name);
  const std::vector<NodePointer> versions = nodes_.ListVersions(node);
  const std::list<NodeLock> locks = co_await LockNodes(loop_, versions);
  RIDGEWAY_CO_RETURN_IF_ERROR(co_await RetainObjects(versions));
  Status status;
  bool is_same_entry = true;
  if (type == EntryType::kDirectory) {
    RIDGEWAY_CO_RETURN_IF_ERROR(co_await VerifyDirectory(parent, loop_.Now()));
    status = co_await calls_.Rmdir(Target(parent, name));
  } else {
    const Result<Entry> deleted = co_await DeleteFile(parent, name, node);
    status = deleted.status();
    is_same_entry = deleted.ok() && node && deleted->id == node->entry.id;
  }
  nodes_.RecordChange(node ? *node : *parent);
  if (status.ok()) DetachRemoved(versions, is_same_entry);
  if (!status.ok()) CheckAncestors(node && node->entry.is_directory() ? node : parent, status);
  co_return status;
}

// Deletes only a version that was seen before `parent` was verified, and so is no file of a
// directory that has replaced it.
Async<Result<Entry>> FileSystem::DeleteFile(NodePointer parent, std::string_view name,
                                            NodePointer node) {
  DeleteOptions options;
  if (node && !node->is_provisional) options.if_version = node->entry.version;
  for (ConflictHistory history;;) {
    RIDGEWAY_CO_RETURN_IF_ERROR(co_await VerifyDirectory(parent, loop_.Now()));
    Result<Entry> entry = co_await calls_.Delete(Target(parent, name), options);
    if (entry.code() != ErrorCode::kVersionMismatch) co_return entry;
    entry = co_await ReadConflictingEntry(Target(parent, name), history);
    if (!entry.ok()) co_return entry;
    options.if_version = entry->version;
    // The version of a file that is being appended to could change during each verification.
    if (node && entry->id == node->entry.id) options.if_version.reset();
  }
}

Async<Status> FileSystem::Rename(NodeId parent_id, std::string name, NodeId new_parent_id,
                                 std::string new_name, bool replace) {
  const NodePointer parent = nodes_.Get(parent_id);
  const NodePointer new_parent = nodes_.Get(new_parent_id);
  const NodePointer source = nodes_.FindChild(*parent, name);
  const NodePointer destination = nodes_.FindChild(*new_parent, new_name);
  if (source && source == destination) co_return Status();
  // The kernel's view of the tree may be newer than that of a detached directory.
  for (const Node* node = new_parent.get(); node != nullptr; node = node->parent.get()) {
    if (node == source.get()) co_return Status(ErrorCode::kInvalidArgument);
  }
  const std::vector<NodePointer> sources = nodes_.ListVersions(source);
  std::vector<NodePointer> destinations = nodes_.ListVersions(destination);
  // After another host's rename, one file can have a node under each name.
  std::erase_if(destinations,
                [&](const NodePointer& node) { return std::ranges::count(sources, node) > 0; });
  std::vector<NodePointer> all_nodes = sources;
  all_nodes.insert(all_nodes.end(), destinations.begin(), destinations.end());
  const std::list<NodeLock> locks = co_await LockNodes(loop_, all_nodes);

  // Otherwise the rename of an open file would replace the destination with an empty one. The
  // writer of an older version gets its error from close.
  for (const NodePointer& version : sources) {
    if (!version->file) continue;
    // The kernel has locked only the source's inode against writes.
    const Status status = co_await Publish(
        version, version == source ? PartialAppendPolicy::kPublish : PartialAppendPolicy::kKeep);
    if (version->file->HasOrphanedDraft()) continue;  // It moves with the file.
    if (version == source) RIDGEWAY_CO_RETURN_IF_ERROR(status);
    if (!version->is_stale) RIDGEWAY_CO_RETURN_IF_ERROR(version->file->rename_error);
  }
  if (source && destination && replace) {
    RIDGEWAY_CO_RETURN_IF_ERROR(co_await AdvanceChangeTime(source));
  }
  const TimePoint published_at = loop_.Now();
  if (new_parent->parent) StartRefresh(new_parent);
  RIDGEWAY_CO_RETURN_IF_ERROR(co_await VerifyDirectory(parent, published_at));
  RIDGEWAY_CO_RETURN_IF_ERROR(co_await VerifyDirectory(new_parent, published_at));
  RIDGEWAY_CO_RETURN_IF_ERROR(co_await RetainObjects(destinations));
  const RenameOptions options{.replace = replace};
  const Result<std::optional<Entry>> replaced =
      co_await calls_.Rename(Target(parent, name), Target(new_parent, new_name), source, options);
  nodes_.RecordChange(*parent);
  nodes_.RecordChange(*new_parent);
  if (!replaced.ok()) {
    CheckAncestors(source && source->entry.is_directory() ? source : parent, replaced.status());
    CheckAncestors(new_parent, replaced.status());
    co_return replaced.status();
  }
  DetachRemoved(destinations, destination && *replaced && (*replaced)->id == destination->entry.id);
  for (const NodePointer& version : sources) {
    if (CanMoveNode(version, parent, name)) nodes_.Move(version, new_parent, new_name);
  }
  co_return Status();
}

void FileSystem::DetachRemoved(const std::vector<NodePointer>& versions, bool is_same_entry) {
  for (const NodePointer& version : versions) {
    version->is_unlinked |= is_same_entry;
    version->entry.is_directory() ? nodes_.MarkStale(*version) : nodes_.Detach(*version);
  }
}

}  // namespace ridgeway::mount
