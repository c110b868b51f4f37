// Makes a draft the file's contents, with one conditional update.

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "mount/file_identity.h"
#include "mount/file_system.h"

namespace ridgeway::mount {
namespace {

// A private view that no handle can read is dropped once it has this many appended bytes.
constexpr uint64_t kMaxUnreadViewBytes = 16 << 20;

// Other hosts see the changes only at their publication, and may have compared the file's time
// before. So it has its own time, unless one was set. But git, for one, expects that a `close`
// keeps the time of the `fstat` just before it.
bool KeepsDraftTime(const OpenFile& file, int64_t now_ns) {
  return file.has_explicit_mtime ||
         (file.has_reported_mtime && Duration(now_ns - file.mtime_ns) < kMaxReportedTimeAge);
}

// True if `status` proves that a write was not applied, and never will be.
bool IsRefusal(const Status& status) {
  const ErrorCode code = status.code();
  return code != ErrorCode::kOk && code != ErrorCode::kOutcomeUnknown &&
         code != ErrorCode::kIoError && code != ErrorCode::kCorruption;
}

UpdateOptions BuildUpdate(const OpenFile& file, const Entry& base, uint64_t size,
                          const std::vector<Location>& locations, int64_t mtime_ns,
                          int64_t now_ns) {
  UpdateOptions update{
      .size = size, .locations = locations, .mtime_ns = mtime_ns, .if_version = base.version};
  if (locations.size() > 1) update.attributes.layout = {LayoutKind::kConcatenation};
  // An incremental backup may know the file, even an empty one, and skip it because of a set time.
  if ((file.change_kind != ChangeKind::kAppends && base.size > 0) ||
      (file.has_explicit_mtime && !file.is_created)) {
    update.attributes.user_attributes = AdvanceGeneration(
        base.GetAttributes(), base.version, file.has_explicit_mtime ? now_ns : mtime_ns);
  }
  return update;
}

}  // namespace

// The state of one publication. Workers use it while the loop waits for them.
struct FileSystem::Publication {
  Draft draft;  // The node's, without `remainder`.
  ChangeKind change_kind;
  uint64_t published_size;  // Of `draft`.
  uint64_t cluster_id;
  bool is_rebased;  // The changes follow those of another client.

  std::optional<Draft> remainder;         // A partial append, which stays unpublished.
  std::optional<Draft> tail;              // The appended bytes of a rebased draft, committed once.
  std::optional<Draft> rebased_draft;     // Of the last attempt. It keeps its object's `flock`.
  uint64_t size = 0;                      // Of the file, in the last attempt.
  std::vector<Location> draft_locations;  // Of `draft`, if it was committed.
  std::vector<PendingObject> unused_objects;                 // No file has them, or ever will.
  std::optional<std::vector<Location>> uncertain_locations;  // Of an update that may be applied.

  Result<Draft::Committed> Commit(Draft& source) {
    RIDGEWAY_ASSIGN_OR_RETURN(committed, source.Commit(cluster_id));
    if (committed.new_object) AddUnusedObject(*committed.new_object);
    size = source.size();
    return committed;
  }

  void AddUnusedObject(const PendingObject& object) {
    RemoveUnusedObject(object);
    unused_objects.push_back(object);
  }

  void RemoveUnusedObject(const PendingObject& object) {
    std::erase_if(unused_objects,
                  [&](const PendingObject& other) { return other.location == object.location; });
  }
};

Async<Status> FileSystem::Publish(NodePointer node, PartialAppendPolicy policy,
                                  const Handle* caller) {
  OpenFile& file = *node->file;
  if (!file.is_dirty || node->is_unlinked) co_return Status();
  if (file.overwrite && file.overwrite->IsAbandoned()) {
    spdlog::warn("{} keeps its former contents, because its writer was killed",
                 QuoteText(calls_.GetPath(Target(node))));
    const Status error(ErrorCode::kIoError);
    DiscardDraft(*node, error);
    co_return error;
  }
  // Another client's append could otherwise come between the parts of one `write`.
  if (file.partial_append &&
      (policy == PartialAppendPolicy::kPublish || file.partial_append->call->has_ended)) {
    file.partial_append.reset();
  }
  if (file.partial_append && !file.partial_append->follows_changes) co_return Status();

  auto publication = std::make_unique<Publication>(
      file.draft, file.change_kind, file.published_size, calls_.GetClusterId(), file.has_diverged);
  if (file.partial_append && file.has_diverged) {
    publication->draft.DropTail(file.partial_append->offset);
  } else if (file.partial_append) {
    // Without the space for this copy, a split `write` is better than a lost draft.
    const bool is_split = co_await RunOnWorker([&] {
      Result<Draft> remainder = publication->draft.ExtractTail(file.partial_append->offset);
      if (!remainder.ok() || !publication->draft.Truncate(file.partial_append->offset).ok()) {
        return false;
      }
      publication->remainder = std::move(*remainder);
      return true;
    });
    if (!is_split) file.partial_append.reset();
  }

  Result<Entry> entry = co_await PublishDraft(node, *publication);
  const Status status = ToStaleIfMissing(entry.status());
  Status draft_status = status;
  if (entry.ok()) {
    nodes_.SetEntry(*node, std::move(*entry));
    for (const NodePointer& other : nodes_.ListOpenNodes(node->entry.id)) {
      if (!IsSameNode(other->entry, node->entry)) nodes_.MarkStale(*other);
    }
    draft_status = co_await ContinueDraft(node, *publication);
  }
  nodes_.RecordChange(*node);
  if (publication->is_rebased) last_rebase_sequence_ = nodes_.sequence();
  if (!draft_status.ok()) {
    spdlog::error("cannot store {}: {}", QuoteText(calls_.GetPath(Target(node))),
                  (entry.ok() ? draft_status : entry.status()).ToString());
    // As in the page cache after a failed fsync, the bytes stay. A program can have described them
    // in another file, as SQLite does with the frames of -wal in -shm.
    const bool keeps_draft = file.HasDependentHandle(caller) && !entry.ok() &&
                             status.code() != ErrorCode::kVersionMismatch &&
                             file.change_kind == ChangeKind::kOther && !file.overwrite &&
                             !file.partial_append;
    if (keeps_draft) {
      file.is_refused = true;
      file.draft.DetachObjects();
      if (publication->uncertain_locations) {
        file.uncertain_updates.emplace_back(publication->size, *publication->uncertain_locations);
      }
    } else {
      DiscardDraft(*node, draft_status);
    }
  }
  if (publication->unused_objects.empty()) {
    host_.RunOnWorker([publication = std::move(publication)] {}, nullptr);
    co_return status;
  }
  co_await RunOnWorker([&] {
    for (const PendingObject& object : publication->unused_objects) {
      std::ignore = store_->DeleteObject(object);
    }
    publication.reset();
    return true;
  });
  co_return status;
}

// Precedes a change that cannot depend on the bytes of an orphaned draft, so that they do not make
// its publication fail too.
Async<Status> FileSystem::PublishOrDiscardOrphanedDraft(NodePointer node) {
  if (!node->file || !node->file->HasOrphanedDraft()) co_return Status();
  const bool is_reported = !node->file->close_error.ok();
  const Status status = co_await Publish(node);
  if (!status.ok() && node->file->is_dirty) DiscardDraft(*node, status);
  if (!status.ok() && !is_reported) RecordUnreportedError(*node, status);
  node->file->ClearRenameErrorUnlessWriterFailed();
  co_return status;
}

// Returns the published entry.
Async<Result<Entry>> FileSystem::PublishDraft(NodePointer node, Publication& publication) {
  const OpenFile& file = *node->file;
  const bool keeps_time = KeepsDraftTime(file, loop_.GetWallTimeNs());
  Entry base = node->entry;
  Result<Draft::Committed> committed =
      co_await RunOnWorker([&] { return CommitAttempt(publication, base); });
  for (ConflictHistory history;;) {
    if (committed.ok()) {
      const std::optional<PendingObject>& new_object = committed->new_object;
      const int64_t now_ns = loop_.GetWallTimeNs();
      UpdateOptions update = BuildUpdate(file, base, publication.size, committed->locations,
                                         keeps_time ? file.mtime_ns : now_ns, now_ns);
      Result<Entry> updated = co_await calls_.Update(Target(node), std::move(update));
      if (new_object && !IsRefusal(updated.status())) publication.RemoveUnusedObject(*new_object);
      if (!IsRefusal(updated.status())) publication.uncertain_locations = committed->locations;
      if (updated.ok() && new_object) {
        const Status status =
            co_await RunOnWorker([&] { return store_->ConfirmObject(*new_object); });
        if (!status.ok()) co_return Status(ErrorCode::kOutcomeUnknown, status.message());
      }
      if (updated.code() != ErrorCode::kVersionMismatch) co_return updated;
    } else if (!publication.tail && committed.code() != ErrorCode::kIoError) {
      co_return committed.status();
    }
    // A commit also fails if the objects of `base` have been replaced and freed.
    Result<Entry> entry = co_await ReadConflictingEntry(Target(node), history);
    if (!entry.ok()) co_return entry;
    if (entry->id != base.id) co_return MakeStaleError();
    if (AdoptUncertainUpdate(*node, *entry)) base = *entry;
    const bool is_same_node = IsSameNode(base, *entry);
    if (is_same_node && !committed.ok()) co_return committed.status();
    if (!is_same_node && !publication.is_rebased && !IsRepairOf(base, *entry)) {
      nodes_.MarkStale(*node);
      if (publication.change_kind == ChangeKind::kOther) co_return MakeStaleError();
      publication.is_rebased = true;
    }
    base = std::move(*entry);
    if (is_same_node) continue;
    committed = co_await RunOnWorker([&] {
      if (!publication.is_rebased) publication.draft.ReplaceBase(CreateContents(base));
      return CommitAttempt(publication, base);
    });
  }
}

// Returns the objects of an update of `base`. It blocks.
Result<Draft::Committed> FileSystem::CommitAttempt(Publication& publication,
                                                   const Entry& base) const {
  if (!publication.is_rebased) {
    RIDGEWAY_ASSIGN_OR_RETURN(committed, publication.Commit(publication.draft));
    publication.draft_locations = committed.locations;
    return committed;
  }
  if (publication.change_kind == ChangeKind::kTruncation) {
    Draft& draft = publication.rebased_draft.emplace(CreateContents(base));
    RIDGEWAY_RETURN_IF_ERROR(draft.Truncate(publication.draft.size()));
    return publication.Commit(draft);
  }
  RIDGEWAY_CHECK(publication.change_kind == ChangeKind::kAppends);
  if (!publication.tail) {
    RIDGEWAY_ASSIGN_OR_RETURN(tail, publication.draft.ExtractTail(publication.published_size));
    RIDGEWAY_RETURN_IF_ERROR(publication.Commit(tail).status());
    publication.tail = std::move(tail);
  }
  publication.rebased_draft = publication.tail->PrependBase(CreateContents(base));
  return publication.Commit(*publication.rebased_draft);
}

// Gives the node the draft that follows a publication. A failure loses only the partial append.
Async<Status> FileSystem::ContinueDraft(NodePointer node, Publication& publication) {
  OpenFile& file = *node->file;
  const uint64_t size = publication.draft.size();
  std::optional<Draft> next;
  if (!publication.is_rebased) {
    next.emplace(CreateContents(node->entry));
  } else if (!file.has_diverged) {
    next.emplace(std::make_shared<Contents>(*store_, size, publication.draft_locations,
                                            Layout{LayoutKind::kConcatenation}));
  } else if (file.reader_count == 0 && !file.partial_append &&
             size - file.draft.base().size() > kMaxUnreadViewBytes) {
    next.emplace(std::make_shared<Contents>(*store_, size, std::vector<Location>(), std::nullopt));
  }
  Status status;
  if (next && (publication.is_rebased || publication.remainder)) {
    status = co_await RunOnWorker([&] {
      if (publication.is_rebased) next->base().OpenObjects();  // Its last one may be unused.
      if (!publication.remainder) return Status();
      RIDGEWAY_RETURN_IF_ERROR(publication.is_rebased ? next->StageEmptyTail() : Status());
      return next->AppendTail(*publication.remainder, 0);
    });
  }
  if (next) ReplaceDraft(file, std::move(*next));
  file.has_diverged = publication.is_rebased;
  file.published_size = size;
  file.change_kind = ChangeKind::kAppends;
  file.overwrite.reset();
  file.own_attributes.reset();
  file.uncertain_updates.clear();
  file.close_error = file.rename_error = Status();
  file.is_refused = false;
  file.is_dirty = file.partial_append.has_value();
  if (file.partial_append) file.partial_append->follows_changes = false;
  for (Handle* const writer : file.writers) {
    writer->has_changes = file.partial_append && file.partial_append->handle == writer;
  }
  co_return status;
}

}  // namespace ridgeway::mount
