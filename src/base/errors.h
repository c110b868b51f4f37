#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>
#include <utility>

#include "ridgeway/status.h"

namespace ridgeway {

template <typename... Arguments>
Status MakeArgumentError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return Status(ErrorCode::kInvalidArgument,
                fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Returns `status` with "`context`: " before its message. Success stays success.
Status AddContext(std::string_view context, const Status& status);

// QuoteText of at most the first 100 bytes of `text`.
std::string QuoteExcerpt(std::string_view text);

}  // namespace ridgeway

// Declares `name` as a reference to the value of a Result, or returns the Result's error.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define RIDGEWAY_ASSIGN_OR_RETURN(name, expression)       \
  auto name##_result = (expression);                      \
  if (!name##_result.ok()) return name##_result.status(); \
  auto& name = *name##_result
// NOLINTEND(bugprone-macro-parentheses)
