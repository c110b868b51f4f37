#include "transfer/unknown_field_checker.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <regex>
#include <utility>

#include "base/errors.h"

namespace ridgeway {
namespace {

using enum RecordField;

constexpr size_t kMaxSynonymLength = 32;

// Returns true if `key` is `name` with one letter added, removed, swapped with the next or, in a
// long name, replaced. The first letter must match: `ctime_ns` is not a misspelled `mtime_ns`.
bool IsMisspelling(std::string_view key, std::string_view name) {
  constexpr size_t kMinLengthForReplacement = 6;  // `site` is not a misspelled `size`.
  const size_t index = std::ranges::mismatch(key, name).in1 - key.begin();
  if (index == 0) return false;
  const bool allows_replacement = name.size() >= kMinLengthForReplacement;
  key.remove_prefix(index);
  name.remove_prefix(index);
  if (key.size() > name.size()) return key.substr(1) == name;
  if (key.size() < name.size()) return key == name.substr(1);
  if (key.empty() || key.substr(1) == name.substr(1)) return key.empty() || allows_replacement;
  return key[0] == name[1] && key[1] == name[0] && key.substr(2) == name.substr(2);
}

RecordField FindSimilarField(std::string_view name) {
  static const std::pair<std::regex, RecordField> kSynonyms[] = {
      {std::regex("(file|object|st)?size(in)?(bytes|[kmgt]?i?b)?|(n|num)?bytes|(content)?length"),
       kSize},
      {std::regex("((st)?mtime|(last|date)?modified|mod(ification)?)(at|time|date)?([mun]?s|utc)?"),
       kMtimeNs},
      {std::regex("(location|loc|replica|server|srv|object|obj)(id)?s?[0-9]*"), kLocations},
      {std::regex("kind|entrytype|isdir(ectory)?"), kType}};
  const std::string key = GetLowerCaseLettersAndDigits(name);
  if (key.size() > kMaxSynonymLength) return kUnknown;
  for (const auto& [pattern, field] : kSynonyms) {
    if (std::regex_match(key, pattern) ||
        IsMisspelling(key, GetLowerCaseLettersAndDigits(GetFieldName(field)))) {
      return field;
    }
  }
  return kUnknown;
}

bool IsSimilarToVersion(std::string_view name) {
  static const std::regex kSynonyms(
      "(if|expected|file|entry|old|current)?(ver|vers|versions?|rev|revision)");
  const std::string key = GetLowerCaseLettersAndDigits(name);
  return key.size() <= kMaxSynonymLength &&
         (std::regex_match(key, kSynonyms) || IsMisspelling(key, "version") ||
          IsMisspelling(key, "ifversion"));
}

bool IsAttributeDeclared(RecordField field, FieldSet declared_fields) {
  return declared_fields.Contains(field) ||
         (field == kLocations && declared_fields.Contains(kServer)) ||
         (field == kMtimeNs && declared_fields.Contains(kMtime));
}

std::string_view GetAdvice(RecordField field) {
  switch (field) {
    case kSize:
      return "name it \"size\" if it is in bytes";
    case kMtimeNs:
      return R"(name it "mtime" if it is in seconds or RFC 3339, or "mtime_ns" if in nanoseconds)";
    case kLocations:
      return "put all SERVER:OBJECT pairs into \"locations\"";
    case kIfVersion:
      return R"(name it "version" if the file must have that version)";
    default:
      return R"(name it "type" if it is "file" or "directory")";
  }
}

}  // namespace

Status UnknownFieldChecker::CheckName(std::string_view name, FieldSet declared_fields,
                                      EntryType type) {
  NameInfo& info = GetNameInfo(name);
  const RecordField field = info.similar_field;
  const bool is_numbered_location = field == kLocations && absl::ascii_isdigit(name.back());
  if (field != kUnknown && HasAttribute(type, field) &&
      (is_numbered_location || !IsAttributeDeclared(field, declared_fields))) {
    return MakeArgumentError(
        "the unknown field {0} may mean \"{1}\"; {2}, or pass --ignore-field {0}",
        QuoteExcerpt(name), GetFieldName(field), GetAdvice(field));
  }
  if (std::exchange(info.needs_warning, false)) {
    options_.on_warning(fmt::format(
        "ignoring the field {}; the fields are path, type, size, mtime_ns, mtime, locations, "
        "mode, uid, gid, link_target, layout, stripe_bytes, user_attributes",
        QuoteExcerpt(name)));
  }
  return Status();
}

bool UnknownFieldChecker::MayMeanVersion(std::string_view name) {
  return options_.is_update && GetNameInfo(name).similar_field == kIfVersion;
}

UnknownFieldChecker::NameInfo& UnknownFieldChecker::GetNameInfo(std::string_view name) {
  if (const auto position = names_.find(name); position != names_.end()) return position->second;
  NameInfo& info = names_[std::string(name)];
  if (IsFieldIgnored(name, options_)) return info;
  info = {options_.is_update && IsSimilarToVersion(name) ? kIfVersion : FindSimilarField(name),
          /*needs_warning=*/true};
  return info;
}

}  // namespace ridgeway
