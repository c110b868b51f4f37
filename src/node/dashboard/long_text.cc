#include "node/dashboard/long_text.h"

#include <fmt/format.h>

#include "base/name_hash.h"
#include "base/path.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxTextBytes = 400;

// Returns the start of the UTF-8 character that has the byte `offset`.
size_t FindCharacterStart(std::string_view text, size_t offset) {
  while (offset > 0 && (text[offset] & 0xc0) == 0x80) --offset;
  return offset;
}

}  // namespace

void ShortenEvent(pb::Event& event) {
  for (std::string* text : {event.mutable_description(), event.mutable_reason()}) {
    if (text->size() <= kMaxTextBytes) continue;
    const std::string_view original = *text;
    std::string shortened = fmt::format(
        "{}...{}", original.substr(0, FindCharacterStart(original, kMaxTextBytes / 2)),
        original.substr(FindCharacterStart(original, original.size() - kMaxTextBytes / 2 + 3)));
    text->swap(shortened);  // An assignment may keep the capacity.
  }
}

std::string ShortenPath(std::string_view path) {
  const std::string_view parent_path = GetParentPath(path);
  if (parent_path.size() <= kMaxTextBytes) return std::string(path);
  return fmt::format("{}/...{:08x}/{}", path.substr(0, path.rfind('/', kMaxTextBytes / 2)),
                     HashName(0, parent_path), GetBaseName(path));
}

}  // namespace ridgeway
