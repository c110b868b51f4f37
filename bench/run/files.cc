#include "bench/run/files.h"

#include <cerrno>
#include <fstream>
#include <sstream>

#include "admin/errors.h"

namespace ridgeway::bench {

Result<std::string> ReadFile(const std::string& path) {
  const std::ifstream file(path, std::ios::binary);
  if (!file) return MakeFileError("open", path, errno);
  std::ostringstream contents;
  contents << file.rdbuf();
  return std::move(contents).str();
}

Status WriteFile(const std::string& path, std::string_view contents) {
  std::ofstream file(path, std::ios::binary);
  file << contents << std::flush;
  return file ? Status() : MakeFileError("write", path, errno);
}

}  // namespace ridgeway::bench
