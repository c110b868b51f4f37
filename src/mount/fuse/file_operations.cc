#include "mount/fuse/file_operations.h"

#include <sys/file.h>
#include <unistd.h>

#include "mount/fuse/requests.h"

namespace ridgeway::mount {
namespace {

// That of Linux 5.17. Other kernels, such as gVisor, have lower ones. See CreateFile.
constexpr unsigned kEarlyReplyMinorVersion = 36;

// That of Linux 5.17. Older kernels fill pages of their cache beyond the end of a file too.
constexpr unsigned kBoundedReadMinorVersion = 36;

// The kernel's limit for one request is at least 32 pages, of which the first may be partial.
constexpr size_t kMinFullRequestBytes = 31 << 12;

OpenMode GetOpenMode(const fuse_file_info& file) {
  const int access = file.flags & O_ACCMODE;
  return {.can_read = access != O_WRONLY,
          .can_write = access != O_RDONLY,
          .is_append = (file.flags & O_APPEND) != 0};
}

fuse_file_info DescribeHandle(HandleId handle_id) {
  fuse_file_info file{};
  file.fh = handle_id;
  file.keep_cache = 1;
  return file;
}

void RunAndReplyQuietly(fuse_req_t request, Async<Status> operation) {
  Run(GetContext(request), std::move(operation),
      [request](const Status& status) { fuse_reply_err(request, ToErrorNumber(status)); });
}

// The kernel may forget the node `id` before the release has ended.
void ReleaseHandle(RequestContext& context, NodeId id, HandleId handle_id) {
  context.file_system.AddReference(id);
  Run(context, context.file_system.Release(handle_id),
      [&context, id](const Status&) { context.file_system.Forget(id, 1); });
}

void Open(fuse_req_t request, fuse_ino_t id, fuse_file_info* file) {
  RequestContext& context = GetContext(request);
  if (!context.has_store) return (void)fuse_reply_err(request, EOPNOTSUPP);
  const auto reply = [](fuse_req_t pending, HandleId handle_id) {
    const fuse_file_info handle = DescribeHandle(handle_id);
    return fuse_reply_open(pending, &handle) == 0;
  };
  RunKillably(
      request, id, context.file_system.Open(id, GetOpenMode(*file), GetThread(request)), reply,
      [id](RequestContext& owner, HandleId handle_id) { ReleaseHandle(owner, id, handle_id); });
}

// The kernel holds the directory's lock until the reply. Afterwards, but before `open` returns,
// Linux checks the new inode's permissions, for which it requests attributes that have expired. So
// that request waits for the creation instead, and its error is that of `open`.
void CreateFile(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                fuse_file_info* file) {
  RequestContext& context = GetContext(request);
  if (!context.has_store) return (void)fuse_reply_err(request, EROFS);
  const auto opened = context.file_system.OpenProvisional(parent, name, GetOpenMode(*file));
  const HandleId handle_id = opened.second;
  const auto drop = [&context, handle_id, id = opened.first.id] {
    ReleaseHandle(context, id, handle_id);
    context.file_system.Forget(id, 1);
  };
  const auto reply = [request, handle_id, drop](const NodeInfo& info) {
    const fuse_entry_param entry = ToEntryParameters(info);
    const fuse_file_info handle = DescribeHandle(handle_id);
    if (fuse_reply_create(request, &entry, &handle) != 0) drop();
  };
  const bool replies_early = context.protocol_minor_version >= kEarlyReplyMinorVersion;
  const Creation creation{.new_entry = DescribeNewEntry(request, mode),
                          .is_exclusive = (file->flags & O_EXCL) != 0,
                          .truncates = (file->flags & O_TRUNC) != 0,
                          .thread = GetThread(request)};
  Run(context, context.file_system.CompleteCreation(handle_id, creation),
      [=](const Result<NodeInfo>& info) {
        if (replies_early) return;
        if (info.ok()) return reply(*info);
        ReplyWithStatus(request, info.status());
        drop();
      });
  if (replies_early) reply(opened.first);
}

void Read(fuse_req_t request, fuse_ino_t, size_t byte_count, off_t offset, fuse_file_info* file) {
  const auto deliver = [request](std::string_view data) {
    fuse_reply_buf(request, data.data(), data.size());
  };
  RequestContext& context = GetContext(request);
  const bool is_within_kernel_size =
      !(file->flags & O_DIRECT) && context.protocol_minor_version >= kBoundedReadMinorVersion;
  // The kernel repeats only a read-ahead. Its callers repeat a call that has failed with EINTR.
  const auto needs_retry = std::make_shared<bool>(false);
  Run(context,
      context.file_system.Read(file->fh, offset, byte_count, deliver, is_within_kernel_size,
                               [needs_retry] { *needs_retry = true; }),
      [request, needs_retry](const Status& status) {
        if (!status.ok()) fuse_reply_err(request, *needs_retry ? EINTR : ToErrorNumber(status));
      });
}

// The kernel ends a request when it is full, and after a first page that it has not cached. It also
// does so at a page fault in the caller's buffer, which the range does not show.
bool MayContinue(uint64_t offset, size_t size) {
  static const uint64_t page_bytes = sysconf(_SC_PAGESIZE);
  return size >= kMinFullRequestBytes ||
         (offset % page_bytes != 0 && (offset + size) % page_bytes == 0);
}

void Write(fuse_req_t request, fuse_ino_t, const char* data, size_t size, off_t offset,
           fuse_file_info* file) {
  const int flags = file->writepage ? 0 : file->flags;
  // After asynchronous direct I/O, the kernel sends no request to sync.
  WriteRequest write{.offset = static_cast<uint64_t>(offset),
                     .data = {data, size},
                     .is_append = (flags & O_APPEND) != 0,
                     .may_continue = MayContinue(offset, size),
                     .is_mapped = file->writepage != 0,
                     .is_synchronous = (flags & O_DIRECT) && (flags & O_DSYNC),
                     .thread = GetThread(request)};
  Run(GetContext(request), GetFileSystem(request).Write(file->fh, std::move(write)),
      [request, size](const Status& status) {
        status.ok() ? fuse_reply_write(request, size)
                    : fuse_reply_err(request, ToErrorNumber(status));
      });
}

void Sync(fuse_req_t request, fuse_ino_t, int, fuse_file_info* file) {
  RunAndReplyQuietly(request, GetFileSystem(request).Flush(file->fh, GetThread(request)));
}

void Flush(fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
  RunAndReplyQuietly(request,
                     GetFileSystem(request).Close(file->fh, GetThread(request), file->lock_owner));
}

// The reply has no result. An early one keeps slow publications from filling the kernel's limit of
// background requests, behind which the release of another file's `flock` would wait.
void Release(fuse_req_t request, fuse_ino_t id, fuse_file_info* file) {
  ReleaseHandle(GetContext(request), id, file->fh);
  fuse_reply_err(request, 0);
}

// Locks.

FileLock ToFileLock(const fuse_file_info& file, const struct flock& range) {
  FileLock lock{.owner = file.lock_owner,
                .handle = file.fh,
                .process_id = range.l_pid,
                .start = static_cast<uint64_t>(range.l_start)};
  if (range.l_len > 0) lock.end = lock.start + range.l_len;
  if (range.l_type == F_RDLCK) lock.type = LockType::kShared;
  if (range.l_type == F_WRLCK) lock.type = LockType::kExclusive;
  return lock;
}

int ToErrorNumber(LockOutcome outcome) {
  switch (outcome) {
    case LockOutcome::kGranted:
      return 0;
    case LockOutcome::kConflict:
      return EAGAIN;
    case LockOutcome::kDeadlock:
      return EDEADLK;
    case LockOutcome::kCancelled:
      return EINTR;
    case LockOutcome::kUnmounted:
      break;
  }
  return ENOTCONN;
}

// The reply follows in a later task, since libfuse holds the request's mutex here.
void InterruptLockWait(fuse_req_t request, void*) {
  GetFileSystem(request).CancelLockWait(GetContext(request).lock_wait_ids.at(request));
}

void SetLock(fuse_req_t request, const FileLock& lock, bool waits) {
  RequestContext& context = GetContext(request);
  std::optional<uint64_t> wait_id;
  if (waits) wait_id = context.lock_wait_ids[request] = ++context.last_lock_wait_id;
  Run(context, context.file_system.SetLock(lock, wait_id),
      [&context, request](const Result<LockOutcome>& outcome) {
        context.lock_wait_ids.erase(request);
        fuse_reply_err(request, outcome.ok() ? ToErrorNumber(*outcome)
                                             : mount::ToErrorNumber(outcome.status()));
      });
  if (context.lock_wait_ids.contains(request)) {
    fuse_req_interrupt_func(request, InterruptLockWait, nullptr);
  }
}

void SetRangeLock(fuse_req_t request, fuse_ino_t, fuse_file_info* file, struct flock* range,
                  int waits) {
  SetLock(request, ToFileLock(*file, *range), waits != 0);
}

void SetWholeFileLock(fuse_req_t request, fuse_ino_t, fuse_file_info* file, int operation) {
  FileLock lock{.is_flock = true, .owner = file->lock_owner, .handle = file->fh};
  if (operation & LOCK_SH) lock.type = LockType::kShared;
  if (operation & LOCK_EX) lock.type = LockType::kExclusive;
  SetLock(request, lock, (operation & LOCK_NB) == 0);
}

void GetRangeLock(fuse_req_t request, fuse_ino_t, fuse_file_info* file, struct flock* range) {
  struct flock result = {.l_type = F_UNLCK};
  if (const auto lock = GetFileSystem(request).FindConflictingLock(ToFileLock(*file, *range))) {
    result.l_type = lock->type == LockType::kShared ? F_RDLCK : F_WRLCK;
    result.l_start = static_cast<off_t>(lock->start);
    result.l_len = lock->end == kMaxLockOffset ? 0 : static_cast<off_t>(lock->end - lock->start);
    result.l_pid = lock->process_id;
  }
  fuse_reply_lock(request, &result);
}

}  // namespace

void AddFileOperations(fuse_lowlevel_ops& operations) {
  operations.open = Open;
  operations.create = CreateFile;
  operations.read = Read;
  operations.write = Write;
  operations.fsync = Sync;
  operations.flush = Flush;
  operations.release = Release;
  operations.getlk = GetRangeLock;
  operations.setlk = SetRangeLock;
  operations.flock = SetWholeFileLock;
}

}  // namespace ridgeway::mount
