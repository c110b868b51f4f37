#include "cli/transfer/unknown_field_checker.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "cli/parsing.h"

namespace ridgeway {
namespace {

using enum RecordField;

constexpr std::pair<std::string_view, RecordField> kNameSubstrings[] = {
    {"size", kSize},        {"bytes", kSize},         {"mtime", kMtimeNs},
    {"modifi", kMtimeNs},   {"location", kLocations}, {"replica", kLocations},
    {"server", kLocations}, {"object", kLocations}};

bool IsPlausibleValue(RecordField field, std::string_view text) {
  if (field == kType) return ParseEntryType(text).ok();
  if (std::ranges::none_of(text, absl::ascii_isdigit)) return false;
  const Result<uint64_t> integer = ParseInteger<uint64_t>("value", text);
  if (field == kSize) return integer.ok();
  constexpr uint64_t kMinTimestamp = 1'000'000'000;  // The year 2001 in seconds, the largest unit.
  if (field == kMtimeNs) return integer.ok() && *integer >= kMinTimestamp;
  // An integer may be a server or an object.
  std::vector<Location> locations;
  return integer.ok() || text.starts_with('[') || text.starts_with('{') ||
         AppendLocations(text, locations).ok();
}

FieldSet GetMissingAttributes(FieldSet declared_fields, EntryType type) {
  if (declared_fields.Contains(kServer)) declared_fields.Insert(kLocations);
  FieldSet missing_fields;
  for (const RecordField field : {kType, kSize, kMtimeNs, kLocations}) {
    if (HasAttribute(type, field) && !declared_fields.Contains(field)) missing_fields.Insert(field);
  }
  return missing_fields;
}

std::optional<RecordField> FindIntendedField(std::string_view text, FieldSet similar_fields,
                                             FieldSet missing_fields) {
  if (text.empty()) return std::nullopt;
  if (similar_fields.Contains(kLocations)) return kLocations;
  for (const RecordField field : {kSize, kMtimeNs}) {
    if (missing_fields.Contains(field) && similar_fields.Contains(field)) return field;
  }
  for (const RecordField field : {kType, kSize, kMtimeNs, kLocations}) {
    if (missing_fields.Contains(field) && IsPlausibleValue(field, text)) return field;
  }
  return std::nullopt;
}

}  // namespace

Status UnknownFieldChecker::CheckFields(std::span<const UnknownField> fields,
                                        FieldSet declared_fields, EntryType type) {
  const FieldSet missing_fields = GetMissingAttributes(declared_fields, type);
  for (const auto& [name, text] : fields) {
    NameInfo& info = GetNameInfo(name);
    if (info.is_ignored) continue;
    if (const auto field = FindIntendedField(text, info.similar_fields, missing_fields)) {
      return MakeArgumentError(
          "the unknown field {0} with the value {1} may mean \"{2}\"; rename it, or pass "
          "--ignore-field {0}",
          QuoteExcerpt(name), QuoteExcerpt(text), GetFieldName(*field));
    }
    if (std::exchange(info.is_reported, true)) continue;
    options_.on_warning(
        fmt::format("ignoring the field {}; the fields are path, type, size, mtime_ns, locations",
                    QuoteExcerpt(name)));
  }
  return Status();
}

UnknownFieldChecker::NameInfo& UnknownFieldChecker::GetNameInfo(std::string_view name) {
  if (const auto position = names_.find(name); position != names_.end()) return position->second;
  NameInfo& info = names_[std::string(name)];
  const std::string key = absl::AsciiStrToLower(std::string(name));
  for (const auto& [substring, field] : kNameSubstrings) {
    if (key.find(substring) != std::string::npos) info.similar_fields.Insert(field);
  }
  info.is_ignored = std::ranges::any_of(options_.ignored_fields, [&](const std::string& ignored) {
    return absl::EqualsIgnoreCase(ignored, {name.data(), name.size()});
  });
  return info;
}

}  // namespace ridgeway
