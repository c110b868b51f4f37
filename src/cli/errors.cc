#include "cli/errors.h"

#include <cerrno>
#include <system_error>

#include "base/path.h"

namespace ridgeway {

Status MakeFileError(std::string_view action, std::string_view file_path, int error_number) {
  return Status(error_number == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoError,
                fmt::format("cannot {} {}: {}", action, QuoteText(file_path),
                            std::generic_category().message(error_number)));
}

Status AddContext(std::string_view context, const Status& status) {
  if (status.ok()) return status;
  return Status(status.code(), fmt::format("{}{}{}", context, status.message().empty() ? "" : ": ",
                                           status.message()));
}

std::string QuoteExcerpt(std::string_view text) {
  constexpr size_t kMaxExcerptBytes = 100;
  return QuoteText(text.substr(0, kMaxExcerptBytes)) +
         (text.size() > kMaxExcerptBytes ? "..." : "");
}

}  // namespace ridgeway
