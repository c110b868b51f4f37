// The operations that add, remove and move names.

#include <algorithm>

#include "mount/file_system.h"
#include "mount/node_lock.h"

namespace ridgeway::mount {

Async<Result<NodeInfo>> FileSystem::Create(NodeId parent_id, std::string name, NewEntry new_entry) {
  const NodePointer parent = nodes_.Get(parent_id);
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
  if (!entry.ok()) {
    CheckAncestors(parent, entry.status());
    co_return entry.status();
  }
  const NodeInfo info = Register(parent, name, std::move(*entry));
  nodes_.RecordChange(*nodes_.Get(info.id));
  co_return info;
}

Async<Status> FileSystem::Remove(NodeId parent_id, std::string name, EntryType type) {
  const NodePointer parent = nodes_.Get(parent_id);
  const NodePointer node = nodes_.FindChild(*parent, name);
  NodeLock lock(loop_, node);
  co_await lock;
  RIDGEWAY_CO_RETURN_IF_ERROR(co_await RetainObjects(node));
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
  if (status.ok() && node) {
    node->is_unlinked = is_same_entry;
    nodes_.Detach(*node);
  }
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
  const bool is_source_first = source && destination && source->id < destination->id;
  NodeLock first_lock(loop_, is_source_first ? source : destination);
  co_await first_lock;
  NodeLock second_lock(loop_, is_source_first ? destination : source);
  co_await second_lock;

  // Otherwise the rename of an open file would replace the destination with an empty one.
  if (source && source->file) RIDGEWAY_CO_RETURN_IF_ERROR(co_await Publish(source));
  RIDGEWAY_CO_RETURN_IF_ERROR(co_await RetainObjects(destination));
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
  if (destination) {
    destination->is_unlinked = *replaced && (*replaced)->id == destination->entry.id;
    nodes_.Detach(*destination);
  }
  if (source) nodes_.Move(source, new_parent, new_name);
  co_return Status();
}

}  // namespace ridgeway::mount
