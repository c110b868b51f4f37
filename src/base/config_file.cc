#include "base/config_file.h"

#include <cerrno>
#include <fstream>
#include <system_error>

namespace ridgeway {

Result<std::string> ReadConfigFile(const std::string& path) {
  constexpr std::streamsize kMaxFileBytes = 1 << 20;
  constexpr std::streamsize kChunkBytes = 4096;
  std::ifstream file(path, std::ios::binary);
  std::string text;
  for (char chunk[kChunkBytes]; file && std::ssize(text) <= kMaxFileBytes;) {
    text.append(chunk, file.read(chunk, kChunkBytes).gcount());
  }
  if (!file.is_open() || file.bad()) {
    const int error_number = errno;
    return Status(error_number == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoError,
                  std::generic_category().message(error_number));
  }
  if (std::ssize(text) <= kMaxFileBytes) return text;
  return Status(ErrorCode::kInvalidArgument, "it is larger than 1 MiB");
}

}  // namespace ridgeway
