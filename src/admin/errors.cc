#include "admin/errors.h"

#include <cerrno>

#include "base/descriptor.h"

namespace ridgeway {

Status MakeFileError(std::string_view action, std::string_view file_path, int error_number) {
  errno = error_number;
  return MakeSystemError(action, file_path);
}

}  // namespace ridgeway
