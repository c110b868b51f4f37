#pragma once

#include <string>

#include "ridgeway/status.h"

namespace ridgeway {

// Returns the text of a TOML file, which may be a pipe. Fails with not_found, io_error, or
// invalid_argument above 1 MiB or for keys that nest too deeply to parse. The message has only the
// cause, without `path`.
Result<std::string> ReadConfigFile(const std::string& path);

}  // namespace ridgeway
