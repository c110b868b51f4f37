// Keeps each cached directory at its path, or marks it as stale.

#include "mount/file_system.h"
#include "mount/node_lock.h"

namespace ridgeway::mount {
namespace {

// After these times of one refresh, the cache answers, so that a paused shard blocks no path that
// is in use. The second is for calls that must not reach another directory.
constexpr Duration kMaxRefreshWait = 20ms;
constexpr Duration kMaxVerificationWait = 500ms;

}  // namespace

// The kernel repeats an `open` after ESTALE, but not a listing.
Async<Status> FileSystem::OpenDirectory(NodeId id, ThreadId thread) {
  const NodePointer directory = nodes_.Get(id);
  if (!directory->is_unlinked && !TakeRecentLookup(thread, id)) {
    RIDGEWAY_CO_RETURN_IF_ERROR(co_await VerifyDirectory(directory, loop_.Now()));
  }
  ++directory->listing_count;
  co_return Status();
}

bool FileSystem::HasStalePath(const Node& directory) {
  const Node* node = &directory;
  while (node != nullptr && !node->is_stale) node = node->parent.get();
  return node != nullptr;
}

// Fails unless each stale directory of the path is back, as from the trash.
Async<Status> FileSystem::RevivePath(NodePointer directory) {
  for (NodePointer node = directory; node; node = node->parent) {
    if (!node->is_stale) continue;
    RIDGEWAY_CO_RETURN_IF_ERROR(co_await AwaitRefresh(node, loop_.Now(), kMaxVerificationWait));
    if (node->is_stale) co_return MakeStaleError();
  }
  co_return Status();
}

// Fails for the root if that no longer exists. The root follows its path.
Async<Status> FileSystem::RefreshDirectory(NodePointer directory) {
  NodeLock lock(loop_, directory);
  co_await lock;
  const TimePoint requested_at = loop_.Now();
  Result<Entry> entry = co_await calls_.Lookup(Target(directory));
  if (entry.ok() && !entry->is_directory()) {
    entry =
        Status(ErrorCode::kNotDirectory,
               entry->is_symlink() ? "it is a symbolic link; pass the output of `ridgeway resolve`"
                                   : "it is a file");
  }
  if (!entry.ok() && !(directory->parent && IsMissing(entry.status()))) co_return entry.status();
  directory->refreshed_at = requested_at;
  if (entry.ok() && (!directory->parent || entry->id == directory->entry.id)) {
    directory->entry = std::move(*entry);
    if (directory->is_stale && !directory->is_unlinked) nodes_.MarkCurrent(directory);
  } else {
    if (directory->is_attached) host_.InvalidateName(directory->parent->id, directory->name);
    nodes_.MarkStale(*directory);
  }
  co_return Status();
}

// Returns the refresh that is in progress, or a new one.
std::shared_ptr<DirectoryRefresh> FileSystem::StartRefresh(const NodePointer& directory) {
  if (directory->refresh) return directory->refresh;
  const auto refresh = std::make_shared<DirectoryRefresh>(loop_.Now(), Event(loop_));
  directory->refresh = refresh;
  Spawn(RefreshDirectory(directory), [directory, refresh](const Status& status) {
    directory->refresh = nullptr;
    refresh->status = status;
    refresh->is_done.Set();
  });
  return refresh;
}

// Waits for a refresh that starts at `min_start` or later, unless one takes over `max_wait`.
Async<Status> FileSystem::AwaitRefresh(NodePointer directory, TimePoint min_start,
                                       Duration max_wait) {
  const bool uses_cache = options_.directory_ttl > 0s;
  while (directory->refreshed_at < min_start) {
    const std::shared_ptr<DirectoryRefresh> refresh = StartRefresh(directory);
    std::optional<Duration> timeout;
    if (uses_cache) timeout = refresh->started_at + max_wait - loop_.Now();
    const bool is_done = co_await refresh->is_done.Wait(timeout);
    if (!is_done || (uses_cache && refresh->status.code() == ErrorCode::kUnavailable)) break;
    RIDGEWAY_CO_RETURN_IF_ERROR(refresh->status);
  }
  co_return Status();
}

Async<Status> FileSystem::RefreshDirectoryBriefly(NodePointer directory) {
  return AwaitRefresh(std::move(directory), loop_.Now(), kMaxRefreshWait);
}

// Fails if the directory had left its path at `min_start`. The service takes only paths, so a call
// that starts at a descriptor or a working directory would otherwise reach its replacement.
Async<Status> FileSystem::VerifyDirectory(NodePointer directory, TimePoint min_start) {
  if (!directory->parent) co_return Status();
  RIDGEWAY_CO_RETURN_IF_ERROR(co_await AwaitRefresh(directory, min_start, kMaxVerificationWait));
  co_return co_await RevivePath(directory);
}

// After an error that a cached directory may have caused, drops those that no longer exist.
void FileSystem::CheckAncestors(const NodePointer& directory, const Status& status) {
  if (!IsMissing(status) && status.code() != ErrorCode::kOutcomeUnknown) return;
  for (NodePointer node = directory; node->parent; node = node->parent) {
    if (node->is_attached) StartRefresh(node);
  }
}

}  // namespace ridgeway::mount
