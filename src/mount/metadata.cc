// Changes of modes, owners, times, sizes and user attributes.

#include <fmt/format.h>

#include <ranges>

#include "base/path.h"
#include "mount/file_identity.h"
#include "mount/file_system.h"
#include "mount/node_lock.h"

namespace ridgeway::mount {
namespace {

constexpr int kMinAttemptCount = 100;
constexpr Duration kBackoffStep = 1ms;
constexpr Duration kMaxBackoff = 20ms;

void MergeAttributes(const Attributes& changes, Attributes& attributes) {
  if (changes.mode) attributes.mode = changes.mode;
  if (changes.uid) attributes.uid = changes.uid;
  if (changes.gid) attributes.gid = changes.gid;
  if (changes.user_attributes) attributes.user_attributes = changes.user_attributes;
}

}  // namespace

Async<Result<NodeInfo>> FileSystem::ChangeMetadata(NodeId id, MetadataChange change) {
  const NodePointer node = nodes_.Get(id);
  // A truncation and a change of the owner start with the same request as a `write`.
  if (node->file) node->file->write_started_at.reset();
  NodeLock lock(loop_, node);
  co_await lock;
  if (change.size && !change.attributes.empty()) {
    // The kernel clears the set-ID bits. That comes first, since a truncation cannot be undone.
    const UpdateBuilder build_update = [&](const Attributes&, UpdateOptions& update) {
      update.attributes = change.attributes;
      return Status();
    };
    RIDGEWAY_CO_RETURN_IF_ERROR(co_await UpdateMetadata(node, build_update));
    change.attributes = {};
  }
  if (change.size) {
    RIDGEWAY_CO_RETURN_IF_ERROR(co_await ChangeSize(node, change));
    if (change.uses_current_time) change.mtime_ns.reset();
  }
  // The time of unpublished changes is published with them. Refused ones may never be.
  // The current time is also stored at once, since the holder of a lock file may keep it open.
  const bool defers_time = change.mtime_ns && node->file && node->file->is_dirty;
  const bool stores_time =
      change.mtime_ns && (!defers_time || node->file->is_refused ||
                          (change.uses_current_time && !node->file->overwrite));
  if (!change.attributes.empty() || stores_time) {
    const UpdateBuilder build_update = [&](const Attributes&, UpdateOptions& update) {
      update.attributes = change.attributes;
      if (stores_time) update.mtime_ns = change.mtime_ns;
      return Status();
    };
    RIDGEWAY_CO_RETURN_IF_ERROR(co_await UpdateMetadata(node, build_update));
  }
  if (defers_time) {
    // Other hosts may have seen the stored time with the former bytes.
    node->file->mtime_ns = *change.mtime_ns + (stores_time && change.uses_current_time ? 1 : 0);
    node->file->has_reported_mtime = false;
    node->file->has_explicit_mtime = !change.uses_current_time;
  }
  NodeInfo info = Describe(*node);
  // The kernel takes this reply even after an invalidation.
  if (!node->entry.is_directory()) info.attribute_ttl = 0s;
  co_return info;
}

// It also gives the file the current time.
Async<Status> FileSystem::ChangeSize(NodePointer node, const MetadataChange& change) {
  const uint64_t size = *change.size;
  // A `truncate` has a lookup after the thread's `open`. Other threads share the id 0.
  const bool has_lookup = recent_lookups_.Take(change.thread, node->id) && change.thread != 0;
  if (size == 0 && !change.handle && !has_lookup && node->file) {
    for (Handle* const writer : node->file->writers | std::views::reverse) {
      if (writer->opening_thread != change.thread) continue;
      co_return co_await BeginOverwrite(*writer, change.thread);
    }
  }
  if (change.handle) RIDGEWAY_CO_RETURN_IF_ERROR(handles_.at(*change.handle).error);
  if (!change.handle || !handles_.at(*change.handle).mode.can_read) {
    std::ignore = co_await PublishOrDiscardOrphanedDraft(node);
  }
  // The size may be that of a former version. Appends would follow that version's successor.
  OpenFile* const file = node->file.get();
  const bool is_dirty = file && file->is_dirty;
  if (size == static_cast<uint64_t>(Describe(*node).attributes.st_size) &&
      !(file && file->has_diverged) && !(is_dirty && file->change_kind == ChangeKind::kAppends)) {
    const int64_t now_ns = loop_.GetWallTimeNs();
    const UpdateBuilder build_update = [&](const Attributes&, UpdateOptions& update) {
      update.mtime_ns = now_ns;
      return Status();
    };
    Status status;
    if (!is_dirty || file->is_refused) {
      status = co_await UpdateMetadata(node, build_update,
                                       is_dirty ? std::nullopt : std::optional(size));
    }
    if (status.ok() && is_dirty) {
      file->mtime_ns = now_ns;
      file->has_explicit_mtime = file->has_reported_mtime = false;
    }
    if (status.code() != ErrorCode::kVersionMismatch || change.handle || is_dirty ||
        node->is_unlinked) {
      co_return status;
    }
  }
  if (change.handle) {
    co_return co_await Truncate(handles_.at(*change.handle), size, ChangeKind::kOther,
                                change.thread);
  }
  RIDGEWAY_CO_RETURN_IF_ERROR(co_await VerifyDirectory(node->parent, loop_.Now()));
  const HandleId handle_id = AddHandle(node, {.can_read = false, .can_write = true});
  // Earlier changes are published apart, so that a refusal of the truncation does not lose them.
  Status status = co_await Publish(node);
  if (status.ok()) {
    status =
        co_await Truncate(handles_.at(handle_id), size, ChangeKind::kTruncation, change.thread);
  }
  if (status.ok()) status = co_await Publish(node);
  RemoveHandle(handle_id);
  co_return status;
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
  const UpdateBuilder build_update = [&](const Attributes& current, UpdateOptions& update) {
    UserAttributes attributes = current.user_attributes.value_or(UserAttributes());
    const bool exists = attributes.erase(name) > 0;
    if (exists && condition == AttributeCondition::kMustBeMissing) {
      return Status(ErrorCode::kExists);
    }
    if (!exists && condition == AttributeCondition::kMustExist) return Status(ErrorCode::kNotFound);
    if (value) attributes.emplace(name, *value);
    if (!IsWithinLimits(attributes)) attributes.erase(std::string(kGenerationAttribute));
    if (!IsWithinLimits(attributes)) return Status(ErrorCode::kNoSpace);
    update.attributes.user_attributes = std::move(attributes);
    return Status();
  };
  co_return co_await UpdateMetadata(node, build_update);
}

// For a file that replaces another. An incremental backup knows the name, and would otherwise skip
// the file because of its age. A refusal is no error: the rename has its own checks.
Async<Status> FileSystem::AdvanceChangeTime(NodePointer node) {
  const int64_t now_ns = loop_.GetWallTimeNs();
  if (node->entry.is_directory() || node->entry.is_symlink() ||
      node->entry.mtime_ns > now_ns - kMaxReportedTimeAge.count()) {
    co_return Status();
  }
  const UpdateBuilder build_update = [&](const Attributes& current, UpdateOptions& update) {
    update.attributes.user_attributes =
        AdvanceGeneration(current, update.if_version.value_or(0), now_ns);
    return update.attributes.user_attributes ? Status() : Status(ErrorCode::kNoSpace);
  };
  const Status status = co_await UpdateMetadata(node, build_update);
  if (status.code() != ErrorCode::kUnavailable && status.code() != ErrorCode::kOutcomeUnknown) {
    co_return Status();
  }
  co_return Status(ErrorCode::kUnavailable, status.message());
}

// Calls `build_update` again whenever the node's entry was out of date. Fails with version_mismatch
// if another client has given the file a size other than `required_size`.
Async<Status> FileSystem::UpdateMetadata(NodePointer node, const UpdateBuilder& build_update,
                                         std::optional<uint64_t> required_size) {
  if (!node->parent && IsRootPath(options_.root_path)) {
    co_return Status(ErrorCode::kPermissionDenied, "the namespace's root has no attributes");
  }
  // A call that has found the file just before this mount removed it precedes that removal. The
  // kernel would repeat the call only once.
  const bool precedes_removal =
      !node->entry.is_directory() &&
      (options_.file_ttl == 0s || loop_.Now() - node->refreshed_at < kLookupLifetime);
  if (node->is_unlinked && (node->file || precedes_removal)) {
    Attributes attributes = GetAttributes(node->id);
    UpdateOptions update;
    RIDGEWAY_CO_RETURN_IF_ERROR(build_update(attributes, update));
    MergeAttributes(update.attributes, attributes);
    if (node->file) node->file->own_attributes = std::move(attributes);
    node->entry.mtime_ns = update.mtime_ns.value_or(node->entry.mtime_ns);
    co_return Status();
  }
  if (node->is_unlinked) co_return MakeStaleError();
  const bool is_by_path = !node->file && !node->entry.is_directory() &&
                          loop_.Now() - node->refreshed_at < kLookupLifetime;
  if (!node->file && node->parent) {
    RIDGEWAY_CO_RETURN_IF_ERROR(co_await VerifyDirectory(node->parent, loop_.Now()));
  }
  Entry base = node->entry;
  for (ConflictHistory history;;) {
    UpdateOptions update{.if_version = base.version};
    RIDGEWAY_CO_RETURN_IF_ERROR(build_update(base.GetAttributes(), update));
    Result<Entry> entry = co_await calls_.Update(Target(node), std::move(update));
    nodes_.RecordChange(*node);
    const bool is_applied = entry.ok();
    if (entry.code() == ErrorCode::kVersionMismatch) {
      entry = co_await ReadConflictingEntry(Target(node), history);
    }
    if (!entry.ok()) co_return ToStaleIfMissing(entry.status());
    if (!node->parent && entry->is_directory()) base.id = node->entry.id = entry->id;
    // A call by path goes on with a replacement of the file, if the kernel's check covers that.
    if (!is_applied && entry->id != base.id &&
        !(is_by_path && HasSamePermissions(Describe(*node).attributes,
                                           Describe(Node{.entry = *entry}).attributes))) {
      co_return MakeStaleError();
    }
    if (!is_applied && required_size && entry->size != *required_size) {
      nodes_.MarkStale(*node);
      co_return MakeStaleError();
    }
    base = std::move(*entry);
    // Metadata does not depend on the contents, so a node of a former version keeps its own.
    if (!AdoptEntry(*node, base) && base.id == node->entry.id) {
      // But with a cached name, the kernel asks for no other node.
      const bool is_cached = options_.file_ttl > 0s && !node->file && !base.is_symlink();
      is_cached ? AdoptOtherVersion(*node, base) : nodes_.MarkStale(*node);
    }
    if (is_applied) co_return Status();
  }
}

// Returns the entry that made a conditional call fail.
Async<Result<Entry>> FileSystem::ReadConflictingEntry(Target target, ConflictHistory& history) {
  if (history.count == 0) history.started_at = loop_.Now();
  if (history.count >= kMinAttemptCount &&
      loop_.Now() - history.started_at >= options_.conflict_timeout) {
    co_return Status(ErrorCode::kUnavailable,
                     fmt::format("other clients changed {} before each of {} attempts",
                                 QuoteText(calls_.GetPath(target)), history.count));
  }
  const Duration max_backoff = std::min(history.count++ * kBackoffStep, kMaxBackoff);
  if (max_backoff > 0s) {
    co_await AwaitCallback<bool>([&](auto done) {
      loop_.StartTimer(loop_.GenerateDuration(max_backoff), [done] { done(true); });
    });
  }
  co_return co_await calls_.Lookup(target);
}

}  // namespace ridgeway::mount
