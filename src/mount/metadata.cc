// Changes of modes, owners, times, sizes and user attributes.

#include "base/path.h"
#include "mount/file_identity.h"
#include "mount/file_system.h"
#include "mount/node_lock.h"

namespace ridgeway::mount {
namespace {

constexpr Duration kBackoffStep = 1ms;

void MergeAttributes(const Attributes& changes, Attributes& attributes) {
  if (changes.mode) attributes.mode = changes.mode;
  if (changes.uid) attributes.uid = changes.uid;
  if (changes.gid) attributes.gid = changes.gid;
  if (changes.user_attributes) attributes.user_attributes = changes.user_attributes;
}

}  // namespace

Async<Result<NodeInfo>> FileSystem::ChangeMetadata(NodeId id, MetadataChange change) {
  const NodePointer node = nodes_.Get(id);
  NodeLock lock(loop_, node);
  co_await lock;
  if (change.size && *change.size == static_cast<uint64_t>(Describe(*node).attributes.st_size)) {
    if (!change.mtime_ns) change.mtime_ns = loop_.GetWallTimeNs();
  } else if (change.size) {
    AddHandle(*node, Access::kWrite);
    Status status = co_await Truncate(node, *change.size);
    if (status.ok() && !change.has_handle) status = co_await Publish(node);
    RemoveHandle(*node, Access::kWrite);
    RIDGEWAY_CO_RETURN_IF_ERROR(status);
  }
  // The time of unpublished changes is published with them.
  const bool defers_time = change.mtime_ns && node->file && node->file->is_dirty;
  if (!change.attributes.empty() || (change.mtime_ns && !defers_time)) {
    const UpdateBuilder build_update = [&](UpdateOptions& update) {
      update.attributes = change.attributes;
      if (!defers_time) update.mtime_ns = change.mtime_ns;
      return Status();
    };
    RIDGEWAY_CO_RETURN_IF_ERROR(co_await UpdateMetadata(node, build_update));
  }
  if (defers_time) {
    RIDGEWAY_CO_RETURN_IF_ERROR(node->file->error);
    node->file->mtime_ns = *change.mtime_ns;
  }
  NodeInfo info = Describe(*node);
  // The kernel takes this reply even after an invalidation.
  if (!node->entry.is_directory()) info.attribute_ttl = 0s;
  co_return info;
}

UserAttributes FileSystem::GetUserAttributes(NodeId id) const {
  UserAttributes attributes = GetAttributes(id).user_attributes.value_or(UserAttributes());
  attributes.erase(std::string(kGenerationAttribute));
  return attributes;
}

Async<Status> FileSystem::SetUserAttribute(NodeId id, std::string name,
                                           std::optional<std::string> value,
                                           AttributeCondition condition) {
  if (name == kGenerationAttribute) co_return Status(ErrorCode::kPermissionDenied);
  const NodePointer node = nodes_.Get(id);
  NodeLock lock(loop_, node);
  co_await lock;
  const UpdateBuilder build_update = [&](UpdateOptions& update) {
    UserAttributes attributes = GetAttributes(id).user_attributes.value_or(UserAttributes());
    const bool exists = attributes.erase(name) > 0;
    if (exists && condition == AttributeCondition::kMustBeMissing) {
      return Status(ErrorCode::kExists);
    }
    if (!exists && condition == AttributeCondition::kMustExist) return Status(ErrorCode::kNotFound);
    if (value) attributes.emplace(name, *value);
    if (!IsWithinLimits(attributes)) return Status(ErrorCode::kNoSpace);
    update.attributes.user_attributes = std::move(attributes);
    return Status();
  };
  co_return co_await UpdateMetadata(node, build_update);
}

// Calls `build_update` again whenever the node's entry was out of date.
Async<Status> FileSystem::UpdateMetadata(NodePointer node, const UpdateBuilder& build_update) {
  if (!node->parent && IsRootPath(options_.root_path)) {
    co_return Status(ErrorCode::kPermissionDenied, "the namespace's root has no attributes");
  }
  for (int attempt = 0;; ++attempt) {
    UpdateOptions update{.if_version = node->entry.version};
    RIDGEWAY_CO_RETURN_IF_ERROR(build_update(update));
    if (node->is_unlinked && node->file) {
      std::optional<Attributes>& attributes = node->file->unlinked_attributes;
      if (!attributes) attributes = node->entry.GetAttributes();
      MergeAttributes(update.attributes, *attributes);
      node->entry.mtime_ns = update.mtime_ns.value_or(node->entry.mtime_ns);
      co_return Status();
    }
    if (node->is_unlinked) co_return MakeStaleError();
    Result<Entry> entry = co_await calls_.Update(Target(node), std::move(update));
    nodes_.RecordChange(*node);
    const bool is_applied = entry.ok();
    if (entry.code() == ErrorCode::kVersionMismatch) {
      entry = co_await ReadConflictingEntry(node, attempt);
    }
    if (!entry.ok()) co_return ToStaleIfMissing(entry.status());
    if (!IsSameNode(node->entry, *entry)) co_return MakeStaleError();
    nodes_.SetEntry(*node, std::move(*entry));
    if (is_applied) co_return Status();
  }
}

// Returns the entry that made a conditional update fail.
Async<Result<Entry>> FileSystem::ReadConflictingEntry(NodePointer node, int attempt) {
  if (attempt >= kMaxUpdateAttemptCount) co_return MakeStaleError();
  if (attempt > 0) {
    co_await AwaitCallback<bool>([&](auto done) {
      loop_.StartTimer(loop_.GenerateDuration(attempt * kBackoffStep), [done] { done(true); });
    });
  }
  co_return co_await calls_.Lookup(Target(node));
}

}  // namespace ridgeway::mount
