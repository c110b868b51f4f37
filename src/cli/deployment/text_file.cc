#include "cli/deployment/text_file.h"

#include <fcntl.h>

#include <cstdio>
#include <fstream>

#include "base/check.h"
#include "runtime/linux/descriptor.h"

namespace ridgeway {

Status WriteTextFile(const std::filesystem::path& file_path, std::string_view contents) {
  const std::string temporary_path = file_path.native() + ".tmp";
  const Descriptor file(
      open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644));
  if (!file.IsOpen()) return MakeSystemError("create", temporary_path);
  RIDGEWAY_RETURN_IF_ERROR(WriteFully(file.get(), 0, contents, temporary_path));
  if (fsync(file.get()) != 0 || rename(temporary_path.c_str(), file_path.c_str()) != 0) {
    return MakeSystemError("write", file_path.native());
  }
  return SyncParentDirectory(file_path);
}

std::string ReadFileTail(const std::filesystem::path& file_path, size_t max_bytes) {
  std::error_code error;
  const uintmax_t size_bytes = std::filesystem::file_size(file_path, error);
  std::ifstream file(file_path, std::ios::binary);
  if (!error && size_bytes > max_bytes) file.seekg(size_bytes - max_bytes);
  std::string contents(max_bytes, '\0');
  file.read(contents.data(), std::ssize(contents));
  contents.resize(file.gcount());
  return contents;
}

}  // namespace ridgeway
