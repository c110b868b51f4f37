#pragma once

#include <string>

#include "ridgeway/status.h"

namespace ridgeway {

// Returns the text of a configuration file, which may be a pipe. Fails with not_found, io_error, or
// invalid_argument above 1 MiB. The message has only the cause, without `path`.
Result<std::string> ReadConfigFile(const std::string& path);

}  // namespace ridgeway
