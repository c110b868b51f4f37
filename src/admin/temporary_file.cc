#include "admin/temporary_file.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <cstdlib>

namespace ridgeway {

Result<TemporaryFile> CreateTemporaryFile(std::string_view purpose) {
  const char* directory = secure_getenv("TMPDIR");
  if (directory == nullptr || *directory == '\0')
    directory = "/var/tmp";  // /tmp is often in memory.
  std::string path = fmt::format("{}/ridgeway-{}-XXXXXX", directory, purpose);
  Descriptor file(mkostemp(path.data(), O_CLOEXEC));
  if (!file.IsOpen()) return MakeSystemError("create", path);
  if (unlink(path.c_str()) != 0) return MakeSystemError("unlink", path);
  return TemporaryFile{std::move(file), std::move(path)};
}

}  // namespace ridgeway
