#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "ridgeway/status.h"

namespace ridgeway::verify {

// Runs `arguments`, a program of the Debian package `package`, and waits for it. Its output goes to
// `log_path`, and into the error if it fails.
Status RunProgram(std::string_view package, const std::vector<std::string>& arguments,
                  const std::filesystem::path& log_path);

}  // namespace ridgeway::verify
