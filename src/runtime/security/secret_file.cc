#include "runtime/security/secret_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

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

}  // namespace

Status WriteSecretFile(const std::string& path, std::string_view content) {
  return WriteFileAtomically(path, content, 0600);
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
