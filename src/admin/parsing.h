#pragma once

#include <string>
#include <string_view>

#include "ridgeway/operations.h"
#include "ridgeway/status.h"

// Numbers as users type them, in arguments and in files. Each failure is invalid_argument.
namespace ridgeway {

// Removes the ASCII white space at both ends.
std::string_view TrimSpace(std::string_view text);

// Accepts decimal digits with an optional sign, a fraction of ".0" or ".00", and an exponent that
// hides no digit. Instantiated for uint32_t, uint64_t and int64_t.
template <typename Integer>
Result<Integer> ParseInteger(std::string_view field_name, std::string_view text);

Result<double> ParseNumber(const std::string& text, double minimum, double maximum);

// Accepts INDEX/COUNT.
Status ParsePart(std::string_view text, ListPart& part);

}  // namespace ridgeway
