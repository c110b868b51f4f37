#include "base/trash_path.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "ridgeway/entry.h"

namespace ridgeway {
namespace {

constexpr std::string_view kRootPrefix = "/../trash-";
constexpr absl::string_view kNul("\0", 1);

// Removes `prefix` and a positive decimal number without leading zeros from `text`.
template <typename Number>
bool ConsumeNumber(std::string_view prefix, std::string_view& text, Number& number) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || text.starts_with('0')) return false;
  text.remove_prefix(end - text.data());
  return true;
}

}  // namespace

std::string FormatTrashId(TrashId id) { return fmt::format("{}-{}", id.shard, id.number); }

std::optional<TrashId> ParseTrashId(std::string_view text) {
  TrashId id;
  const bool is_valid = ConsumeNumber("", text, id.shard) && id.shard <= kMaxShard &&
                        ConsumeNumber("-", text, id.number) && text.empty();
  return is_valid ? std::optional(id) : std::nullopt;
}

bool TrashPath::IsTreeRoot() const {
  return tree_depth > 0 && std::cmp_equal(std::ranges::count(original_path, '/'), tree_depth);
}

bool TrashPath::IsInTree() const {
  return tree_depth > 0 &&
         std::cmp_greater_equal(std::ranges::count(original_path, '/'), tree_depth);
}

std::string TrashPath::GetCredential() const {
  return absl::StrReplaceAll({escaped_credential.data(), escaped_credential.size()},
                             {{"%25", "%"}, {"%2F", "/"}, {"%00", kNul}});
}

std::optional<TrashPath> ParseTrashPath(std::string_view path) {
  TrashPath parsed;
  std::string_view rest = path;
  if (!ConsumeNumber(kRootPrefix, rest, parsed.id.shard) || parsed.id.shard > kMaxShard) {
    return std::nullopt;
  }
  parsed.root_path = path.substr(0, path.size() - rest.size());
  if (rest.empty()) return parsed;
  if (!ConsumeNumber("/", rest, parsed.id.number)) return std::nullopt;
  if (rest.empty()) return parsed;
  if (!ConsumeNumber("/", rest, parsed.tree_depth) || !rest.starts_with('-')) return std::nullopt;
  parsed.escaped_credential = GetFirstComponent(rest.substr(1));
  parsed.original_path = rest.substr(1 + parsed.escaped_credential.size());
  return parsed;
}

std::string_view GetOriginalPath(std::string_view path) {
  if (!IsTrashPath(path)) return path;
  const std::optional<TrashPath> parsed = ParseTrashPath(path);
  if (!parsed) return path;
  return parsed->original_path.empty() ? "/" : parsed->original_path;
}

std::string FormatTrashRootPath(ShardId shard) { return fmt::format("{}{}", kRootPrefix, shard); }

std::string FormatTrashItemPath(TrashId id) {
  return fmt::format("{}/{}", FormatTrashRootPath(id.shard), id.number);
}

std::string FormatTrashPath(TrashId id, std::string_view credential,
                            std::string_view original_path) {
  const std::string name =
      fmt::format("{}-{}", std::ranges::count(original_path, '/'),
                  absl::StrReplaceAll({credential.data(), credential.size()},
                                      {{"%", "%25"}, {"/", "%2F"}, {kNul, "%00"}}));
  return fmt::format("{}/{}{}", FormatTrashItemPath(id), name.substr(0, kMaxNameBytes),
                     original_path);
}

}  // namespace ridgeway
