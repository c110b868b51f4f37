#pragma once

#include <cstdint>
#include <string>

#include "ridgeway/status.h"

// Keeps a mistyped output path from destroying a backup or a key.
namespace ridgeway {

enum class FileKind : uint8_t { kBackup, kCredentials, kAuthority, kOther };

// Fails if `path` is a backup, a credentials file or an authority, unless that is `new_kind`. Also
// fails if it exists and is not a readable regular file.
Status CheckFileIsReplaceable(const std::string& path, FileKind new_kind);

}  // namespace ridgeway
