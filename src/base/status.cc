#include "ridgeway/status.h"

#include <array>

namespace ridgeway {

std::string_view GetErrorName(ErrorCode code) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"ok", "not_found", "exists", "not_directory", "is_directory", "not_empty",
       "invalid_argument", "name_too_long", "permission_denied", "no_space", "version_mismatch",
       "unavailable", "outcome_unknown", "io_error", "corruption", "quota_exceeded", "read_only",
       "link_loop", "cursor_expired"});
  const auto index = static_cast<size_t>(code);
  return index < kNames.size() ? kNames[index] : "unknown_error";
}

std::string Status::ToString() const {
  std::string text(GetErrorName(code_));
  if (!message_.empty()) text.append(": ").append(message_);
  return text;
}

}  // namespace ridgeway
