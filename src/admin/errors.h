#pragma once

#include <string_view>

#include "base/errors.h"

namespace ridgeway {

// Describes the failure of `action` on the local file `file_path`, from `error_number`.
Status MakeFileError(std::string_view action, std::string_view file_path, int error_number);

}  // namespace ridgeway
