#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "ridgeway/status.h"
#include "runtime/security/credentials.h"

// What credentials files and authority files have in common.
namespace ridgeway {

// Atomically and durably replaces the file `path`, with mode 0600. The owner of a replaced file
// and its group keep their read access, unless all users had access.
Status WriteSecretFile(const std::string& path, std::string_view content);

// Fails with permission_denied if users other than the file's owner and group can access it.
Result<std::string> ReadSecretFile(const std::string& path);

// A PEM block that states the kind of a file and its format version.
std::string EncodeFormatBlock(std::string_view kind);
Status CheckFormatBlock(std::string_view pem, std::string_view kind);

std::string EncodeTicketKeyBlock(const TicketKey& key);
std::optional<TicketKey> FindTicketKeyBlock(std::string_view pem);

}  // namespace ridgeway
