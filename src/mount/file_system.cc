#include "mount/file_system.h"

#include <cerrno>

#include "base/errors.h"
#include "base/path.h"

namespace ridgeway::mount {

int ToErrorNumber(const Status& status) {
  switch (status.code()) {
    case ErrorCode::kOk:
      return 0;
    case ErrorCode::kNotFound:
      return ENOENT;
    case ErrorCode::kExists:
      return EEXIST;
    case ErrorCode::kNotDirectory:
      return ENOTDIR;
    case ErrorCode::kIsDirectory:
      return EISDIR;
    case ErrorCode::kNotEmpty:
      return ENOTEMPTY;
    case ErrorCode::kInvalidArgument:
      return EINVAL;
    case ErrorCode::kNameTooLong:
      return ENAMETOOLONG;
    case ErrorCode::kPermissionDenied:
      return EACCES;
    case ErrorCode::kNoSpace:
      return ENOSPC;
    case ErrorCode::kQuotaExceeded:
      return EDQUOT;
    case ErrorCode::kVersionMismatch:
      return ESTALE;
    case ErrorCode::kReadOnly:
      return EROFS;
    case ErrorCode::kLinkLoop:
      return ELOOP;
    case ErrorCode::kOutcomeUnknown:
      return ETIMEDOUT;
    // Programs take EAGAIN for a non-blocking descriptor, or repeat the call forever.
    case ErrorCode::kUnavailable:
    case ErrorCode::kIoError:
    case ErrorCode::kCorruption:
    case ErrorCode::kCursorExpired:
      break;
  }
  return EIO;
}

FileSystem::FileSystem(EventLoop& loop, AsyncClient& client, Host& host, ObjectStore* store,
                       Options options)
    : loop_(loop),
      host_(host),
      store_(store),
      options_(std::move(options)),
      nodes_(loop, host, options_.max_cached_names),
      calls_(loop, client, options_.root_path) {}

Async<Status> FileSystem::LoadRoot() {
  const Status status = co_await RefreshDirectory(nodes_.Get(kRootNodeId));
  co_return AddContext("cannot mount " + QuoteText(options_.root_path), status);
}

void FileSystem::DiscardOpenFiles() {
  nodes_.VisitNodes([](Node& node) { node.file = nullptr; });
}

Async<Result<struct statvfs>> FileSystem::GetSpace() {
  constexpr struct statvfs kNoSpace {};
  Result<struct statvfs> space = kNoSpace;
  if (store_ != nullptr) space = co_await RunOnWorker([&] { return store_->GetSpace(); });
  if (space.ok()) {
    space->f_files = space->f_ffree = space->f_favail = 0;  // No fixed number of inodes.
    space->f_namemax = kMaxNameBytes;
  }
  co_return space;
}

bool FileSystem::HasSamePermissions(const struct stat& first, const struct stat& second) {
  return first.st_mode == second.st_mode && first.st_uid == second.st_uid &&
         first.st_gid == second.st_gid;
}

bool FileSystem::IsMissing(const Status& status) {
  return status.code() == ErrorCode::kNotFound || status.code() == ErrorCode::kNotDirectory;
}

Status FileSystem::MakeStaleError() {
  return Status(ErrorCode::kVersionMismatch, "another client has changed, moved or removed it");
}

Status FileSystem::ToStaleIfMissing(const Status& status) {
  const bool is_missing = IsMissing(status) || status.code() == ErrorCode::kIsDirectory;
  return is_missing ? MakeStaleError() : status;
}

}  // namespace ridgeway::mount
