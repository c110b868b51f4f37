#pragma once

#include <string>
#include <string_view>

#include "ridgeway/attributes.h"
#include "ridgeway/status.h"

// Attributes as users type them, in arguments and in files. Each failure is invalid_argument.
namespace ridgeway {

// Each removes the bits of a file type, as st_mode has them.
Result<uint32_t> ParseOctalMode(std::string_view text);
Result<uint32_t> ParseDecimalMode(std::string_view text);

// For a format without types. Fails if `text` may be octal or decimal: that is, if it has neither
// a leading zero, nor a digit 8 or 9, nor more digits than an octal mode.
Result<uint32_t> ParseUntypedMode(std::string_view text);

// Fails if `attributes` has the name already.
Status AddUserAttribute(std::string name, std::string value, UserAttributes& attributes);

}  // namespace ridgeway
