#include "cli/errors.h"

#include <cerrno>

#include "base/path.h"
#include "runtime/linux/descriptor.h"

namespace ridgeway {

Status MakeFileError(std::string_view action, std::string_view file_path, int error_number) {
  errno = error_number;
  return MakeSystemError(action, file_path);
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
