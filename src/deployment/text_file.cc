#include "deployment/text_file.h"

#include <fstream>

#include "base/descriptor.h"

namespace ridgeway {

Status WriteTextFile(const std::filesystem::path& file_path, std::string_view contents) {
  return WriteFileAtomically(file_path, contents, 0644);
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
