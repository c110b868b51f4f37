// The operations that add, remove and move names.

#include <algorithm>

#include "mount/file_system.h"
#include "mount/node_lock.h"

namespace ridgeway::mount {

Async<Result<NodeInfo>> FileSystem::Create(NodeId parent_id, std::string name, NewEntry new_entry) {
  const NodePointer parent = nodes_.Get(parent_id);
  Result<Entry> entry = co_await CreateEntry(parent, name, std::move(new_entry));
  if (!entry.ok()) co_return entry.status();
  const NodeInfo info = Register(parent, name, std::move(*entry));
  nodes_.RecordChange(*nodes_.Get(info.id));
  co_return info;
}

NodeInfo FileSystem::OpenProvisional(NodeId parent_id, std::string_view name, Access access) {
  const NodePointer parent = nodes_.Get(parent_id);
  nodes_.RecordChange(*parent);
  // No other node has this id.
  const NodePointer node = nodes_.Register(parent, name, {.id = ~nodes_.sequence()});
  node->is_provisional = true;
  AddHandle(*node, access);
  return {.id = node->id, .attributes = Describe(*node).attributes};
}

Async<Result<NodeInfo>> FileSystem::CompleteCreation(NodeId id, NewEntry new_entry,
                                                     bool is_exclusive) {
  const NodePointer node = nodes_.Get(id);
  NodeLock lock(loop_, node);
  co_await lock;
  Result<Entry> entry = co_await CreateEntry(node->parent, node->name, std::move(new_entry));
  nodes_.RecordChange(*node);
  if (!entry.ok()) {
    // If another host was faster, the kernel then opens that file, and checks its mode.
    const bool is_repeated = entry.code() == ErrorCode::kExists && !is_exclusive;
    node->file->error = is_repeated ? MakeStaleError() : entry.status();
    MarkDiverged(*node);
    co_return node->file->error;
  }
  nodes_.RemoveOpenNode(*node);
  node->entry = std::move(*entry);
  node->is_provisional = false;
  nodes_.AddOpenNode(*node);
  co_return Describe(*node);
}

Async<Result<Entry>> FileSystem::CreateEntry(NodePointer parent, std::string_view name,
                                             NewEntry new_entry) {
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
    status = co_await calls_.Rmdir(Target(parent, name));
  } else {
    const Result<Entry> deleted = co_await calls_.Delete(Target(parent, name));
    status = deleted.status();
    is_same_entry = deleted.ok() && node && deleted->id == node->entry.id;
  }
  nodes_.RecordChange(node ? *node : *parent);
  if (status.ok()) DetachRemoved(versions, is_same_entry);
  if (!status.ok()) CheckAncestors(node && node->entry.is_directory() ? node : parent, status);
  co_return status;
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
    const Status status = co_await Publish(version);
    if (version == source) RIDGEWAY_CO_RETURN_IF_ERROR(status);
  }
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
  for (const NodePointer& version : sources) nodes_.Move(version, new_parent, new_name);
  co_return Status();
}

void FileSystem::DetachRemoved(const std::vector<NodePointer>& versions, bool is_same_entry) {
  for (const NodePointer& version : versions) {
    version->is_unlinked |= is_same_entry;
    nodes_.Detach(*version);
  }
}

}  // namespace ridgeway::mount
