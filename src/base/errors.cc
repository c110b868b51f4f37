#include "base/errors.h"

#include "base/path.h"

namespace ridgeway {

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
