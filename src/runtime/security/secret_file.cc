#include "runtime/security/secret_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

#include "base/check.h"
#include "base/descriptor.h"
#include "runtime/security/openssl.h"

namespace ridgeway {
namespace {

constexpr off_t kMaxSecretFileBytes = 1 << 20;
constexpr char kFormatLabel[] = "RIDGEWAY FORMAT";
constexpr char kTicketKeyLabel[] = "RIDGEWAY TICKET KEY";

std::string GetFormatName(std::string_view kind) { return fmt::format("{} 1", kind); }

// A service may read its credentials as their owner, or as a member of their group.
bool CopyReaders(const struct stat& source, const std::string& path) {
  const mode_t group_mode = source.st_mode & S_IRGRP;
  const gid_t group = group_mode != 0 ? source.st_gid : static_cast<gid_t>(-1);
  return chown(path.c_str(), source.st_uid, group) == 0 &&
         chmod(path.c_str(), 0600 | group_mode) == 0;
}

}  // namespace

Status WriteSecretFile(const std::string& path, std::string_view content) {
  struct stat replaced {};
  if (stat(path.c_str(), &replaced) != 0 || (replaced.st_mode & S_IRWXO) != 0)
    return WriteFileAtomically(path, content, 0600);
  const std::string staging_path = fmt::format("{}.new.{}", path, getpid());
  RIDGEWAY_RETURN_IF_ERROR(WriteFileAtomically(staging_path, content, 0600));
  if (CopyReaders(replaced, staging_path) && rename(staging_path.c_str(), path.c_str()) == 0)
    return SyncParentDirectory(path);
  Status error = MakeSystemError("replace, with the same owner and group,", path);
  unlink(staging_path.c_str());
  return error;
}

Result<std::string> ReadSecretFile(const std::string& path) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct stat attributes {};
  if (!file.IsOpen() || fstat(file.get(), &attributes) != 0) return MakeSystemError("open", path);
  if (!S_ISREG(attributes.st_mode) || attributes.st_size > kMaxSecretFileBytes) {
    return Status(ErrorCode::kInvalidArgument,
                  fmt::format("{} is not a regular file of at most {} bytes", QuoteText(path),
                              kMaxSecretFileBytes));
  }
  if ((attributes.st_mode & S_IRWXO) != 0) {
    return Status(ErrorCode::kPermissionDenied,
                  fmt::format("key file {} has mode {:04o}, which gives all users access; run "
                              "chmod 600 on it",
                              QuoteText(path), attributes.st_mode & 07777));
  }
  return ReadFully(file.get(), 0, attributes.st_size, path);
}

std::string EncodeFormatBlock(std::string_view kind) {
  return EncodePem(kFormatLabel, GetFormatName(kind));
}

Status CheckFormatBlock(std::string_view pem, std::string_view kind) {
  const std::vector<std::string> formats = FindPemBlocks(pem, kFormatLabel);
  if (!formats.empty() && formats[0] == GetFormatName(kind)) return {};
  return Status(
      ErrorCode::kInvalidArgument,
      fmt::format("expected the Ridgeway format {}, found {}", QuoteText(GetFormatName(kind)),
                  formats.empty() ? "none" : QuoteText(formats[0])));
}

std::string EncodeTicketKeyBlock(const TicketKey& key) {
  return EncodePem(kTicketKeyLabel, {reinterpret_cast<const char*>(key.data()), key.size()});
}

std::optional<TicketKey> FindTicketKeyBlock(std::string_view pem) {
  const std::vector<std::string> blocks = FindPemBlocks(pem, kTicketKeyLabel);
  TicketKey key;
  if (blocks.empty() || blocks[0].size() != key.size()) return std::nullopt;
  std::memcpy(key.data(), blocks[0].data(), key.size());
  return key;
}

}  // namespace ridgeway
