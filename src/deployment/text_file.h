#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "ridgeway/status.h"

namespace ridgeway {

// Atomically and durably replaces the file.
Status WriteTextFile(const std::filesystem::path& file_path, std::string_view contents);

// Returns at most the last `max_bytes` of the file, and nothing if it cannot be read.
std::string ReadFileTail(const std::filesystem::path& file_path, size_t max_bytes = 64 << 10);

}  // namespace ridgeway
