#pragma once

#include <string>
#include <string_view>

#include "base/descriptor.h"

namespace ridgeway {

struct TemporaryFile {
  Descriptor descriptor;
  std::string path;  // For error messages.
};

// Creates and unlinks a file in $TMPDIR or /var/tmp, whose name has `purpose`.
Result<TemporaryFile> CreateTemporaryFile(std::string_view purpose);

}  // namespace ridgeway
