#pragma once

#include <string>
#include <string_view>

#include "ridgeway/status.h"

namespace ridgeway::bench {

Result<std::string> ReadFile(const std::string& path);

// Writes in place, so `path` may be a pipe or a descriptor's link in /proc.
Status WriteFile(const std::string& path, std::string_view contents);

}  // namespace ridgeway::bench
