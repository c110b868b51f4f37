// Makes a draft the file's contents, with one conditional update.

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/path.h"
#include "mount/file_identity.h"
#include "mount/file_system.h"

namespace ridgeway::mount {
namespace {

// True if `status` proves that a write was not applied, and never will be.
bool IsRefusal(const Status& status) {
  const ErrorCode code = status.code();
  return code != ErrorCode::kOk && code != ErrorCode::kOutcomeUnknown &&
         code != ErrorCode::kIoError && code != ErrorCode::kCorruption;
}

UpdateOptions BuildUpdate(const OpenFile& file, const Entry& base, uint64_t size,
                          const std::vector<Location>& locations) {
  UpdateOptions update{
      .size = size, .locations = locations, .mtime_ns = file.mtime_ns, .if_version = base.version};
  if (locations.size() > 1) update.attributes.layout = {LayoutKind::kConcatenation};
  if (!file.has_only_appends && base.size > 0) {
    update.attributes.user_attributes = AdvanceGeneration(base);
  }
  return update;
}

}  // namespace

Async<Status> FileSystem::Publish(NodePointer node) {
  OpenFile& file = *node->file;
  if (!file.error.ok() || !file.is_dirty || node->is_unlinked) co_return file.error;
  std::optional<PendingObject> unpublished;
  const Status status = co_await PublishDraft(node, unpublished);
  nodes_.RecordChange(*node);
  if (status.ok()) co_return status;
  spdlog::error("cannot store {}: {}", QuoteText(calls_.GetPath(Target(node))), status.ToString());
  file.error = ToStaleIfMissing(status);
  MarkDiverged(*node);
  if (unpublished) {
    (void)co_await RunOnWorker([&] { return store_->DeleteObject(*unpublished); });
  }
  co_return file.error;
}

// Leaves in `unpublished` an object that certainly belongs to no file.
Async<Status> FileSystem::PublishDraft(NodePointer node,
                                       std::optional<PendingObject>& unpublished) {
  OpenFile& file = *node->file;
  Entry base = node->entry;
  const uint64_t append_offset = base.size;
  const uint64_t cluster_id = calls_.GetClusterId();
  bool is_rebased = false;
  uint64_t size = file.draft.size();
  Result<Draft::Committed> committed =
      co_await RunOnWorker([&] { return Draft(file.draft).Commit(cluster_id); });
  for (int attempt = 0; committed.ok(); ++attempt) {
    UpdateOptions update = BuildUpdate(file, base, size, committed->locations);
    unpublished.reset();
    Result<Entry> entry = co_await calls_.Update(Target(node), std::move(update));
    if (entry.ok()) {
      if (committed->new_object) {
        const Status status =
            co_await RunOnWorker([&] { return store_->ConfirmObject(*committed->new_object); });
        if (!status.ok()) co_return Status(ErrorCode::kOutcomeUnknown, status.message());
      }
      if (is_rebased) {
        file.foreign_bytes += base.size - append_offset;
        MarkDiverged(*node);
      }
      nodes_.SetEntry(*node, std::move(*entry));
      file.is_dirty = file.drops_contents = file.is_abandoned = false;
      ReplaceDraft(file, CreateDraft(node->entry));
      co_return Status();
    }
    if (IsRefusal(entry.status())) unpublished = committed->new_object;
    if (entry.code() == ErrorCode::kVersionMismatch) {
      entry = co_await ReadConflictingEntry(node, attempt);
    }
    if (!entry.ok()) co_return entry.status();
    if (entry->id != base.id) co_return MakeStaleError();

    const bool is_overwrite = !file.has_only_appends && !file.draft.UsesBase();
    const bool has_conflict =
        !IsSameNode(base, *entry) && !(is_overwrite && IsRepairOf(base, *entry));
    if (has_conflict && !file.has_only_appends) co_return MakeStaleError();
    base = std::move(*entry);
    if (!has_conflict) continue;

    // An append does not depend on the former contents, so it follows those of the winner.
    is_rebased = true;
    size = base.size + file.draft.size() - append_offset;
    committed = co_await RunOnWorker([&]() -> Result<Draft::Committed> {
      Draft draft = CreateDraft(base);
      RIDGEWAY_RETURN_IF_ERROR(draft.AppendTail(file.draft, append_offset));
      if (unpublished) RIDGEWAY_RETURN_IF_ERROR(store_->DeleteObject(*unpublished));
      return draft.Commit(cluster_id);
    });
  }
  co_return committed.status();
}

}  // namespace ridgeway::mount
