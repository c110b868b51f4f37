#include "backup/file_kind.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>

#include "backup/backup_format.h"
#include "base/check.h"
#include "base/descriptor.h"
#include "base/errors.h"
#include "base/path.h"
#include "runtime/security/secret_file.h"

namespace ridgeway {
namespace {

Result<FileKind> ReadFileKind(const std::string& path) {
  constexpr size_t kHeadBytes = 64 << 10;
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!file.IsOpen() && errno == ENOENT) return FileKind::kOther;
  struct stat attributes {};
  if (!file.IsOpen() || fstat(file.get(), &attributes) != 0) return MakeSystemError("open", path);
  if (!S_ISREG(attributes.st_mode)) {
    return MakeArgumentError("{} exists and is not a regular file", QuoteText(path));
  }
  RIDGEWAY_ASSIGN_OR_RETURN(head, ReadFully(file.get(), 0, kHeadBytes, path));
  if (head.starts_with(kBackupMagic)) return FileKind::kBackup;
  if (CheckFormatBlock(head, "credentials").ok()) return FileKind::kCredentials;
  return CheckFormatBlock(head, "authority").ok() ? FileKind::kAuthority : FileKind::kOther;
}

}  // namespace

Status CheckFileIsReplaceable(const std::string& path, FileKind new_kind) {
  constexpr std::array kDescriptions = {"a backup", "a credentials file",
                                        "a certificate authority"};
  RIDGEWAY_ASSIGN_OR_RETURN(kind, ReadFileKind(path));
  if (kind == new_kind || kind == FileKind::kOther) return Status();
  return Status(ErrorCode::kExists,
                fmt::format("{} is {}, which this command would destroy; pass another file",
                            QuoteText(path), kDescriptions.at(static_cast<size_t>(kind))));
}

}  // namespace ridgeway
