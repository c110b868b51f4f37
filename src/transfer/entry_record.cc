#include "transfer/entry_record.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include <algorithm>
#include <array>

#include "admin/parsing.h"
#include "base/attribute_block.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "transfer/attribute_fields.h"

namespace ridgeway {
namespace {

// Indexed by RecordField.
constexpr std::array<std::string_view, 17> kFieldNames = {
    "path",      "type",        "size",   "mtime_ns",     "locations",
    "server",    "object",      "mtime",  "mode",         "uid",
    "gid",       "link_target", "layout", "stripe_bytes", "user_attributes",
    "is_shared", "if_version"};

template <typename Value, typename Target>
Status AssignResult(const Result<Value>& result, Target& target) {
  if (result.ok()) target = *result;
  return result.status();
}

// Returns nanoseconds since the Unix epoch.
Result<int64_t> ParseMtime(std::string_view text) {
  constexpr size_t kDateLength = 10;
  constexpr absl::Duration kLimit = absl::Nanoseconds(INT64_MAX);
  std::string value(TrimSpace(text));
  absl::Duration since_epoch;
  bool is_valid = false;
  if (value.find_first_not_of("-0123456789.") == std::string::npos) {
    is_valid = absl::ParseDuration(value + "s", &since_epoch);
  } else if (value.size() > kDateLength) {
    if (value[kDateLength] == ' ') value[kDateLength] = 'T';
    absl::Time time;
    is_valid = absl::ParseTime(absl::RFC3339_full, value, &time, nullptr);
    since_epoch = time - absl::UnixEpoch();
  }
  if (is_valid && absl::AbsDuration(since_epoch) <= kLimit) {
    return absl::ToInt64Nanoseconds(since_epoch);
  }
  return MakeArgumentError(
      "mtime {} is not a time before the year 2262 in Unix seconds, or in RFC 3339 with a time "
      "zone "
      "such as 2024-05-01T12:00:00Z; convert it, or pass --ignore-field mtime",
      QuoteExcerpt(text));
}

}  // namespace

std::string GetLowerCaseLettersAndDigits(std::string_view text) {
  std::string result;
  for (const char character : text) {
    if (absl::ascii_isalnum(character)) result.push_back(absl::ascii_tolower(character));
  }
  return result;
}

RecordField ParseFieldName(std::string_view name) {
  const auto* exact_match = std::ranges::find(kFieldNames, name);
  if (exact_match != kFieldNames.end()) {
    return static_cast<RecordField>(exact_match - kFieldNames.begin());
  }
  const std::string key = GetLowerCaseLettersAndDigits(name);
  for (size_t index = 0; index < kFieldNames.size(); ++index) {
    if (key == GetLowerCaseLettersAndDigits(kFieldNames[index])) {
      return static_cast<RecordField>(index);
    }
  }
  if (key == "shared") return RecordField::kIsShared;
  return key == "id" || key == "version" || key == "sealid" ? RecordField::kAssigned
                                                            : RecordField::kUnknown;
}

RecordField IdentifyField(std::string_view name, const ParseOptions& options) {
  if (IsFieldIgnored(name, options)) return RecordField::kUnknown;
  const RecordField field = ParseFieldName(name);
  const bool is_condition = options.is_update && field == RecordField::kAssigned &&
                            GetLowerCaseLettersAndDigits(name) == "version";
  return is_condition ? RecordField::kIfVersion : field;
}

bool IsFieldIgnored(std::string_view name, const ParseOptions& options) {
  return std::ranges::any_of(options.ignored_fields, [&](const std::string& ignored_name) {
    return absl::EqualsIgnoreCase(ignored_name, {name.data(), name.size()});
  });
}

std::string_view GetFieldName(RecordField field) { return kFieldNames[static_cast<size_t>(field)]; }

bool HasAttribute(EntryType type, RecordField field) {
  using enum RecordField;
  return type == EntryType::kFile ||
         (field != kSize && field != kLocations && field != kServer && field != kObject &&
          field != kLinkTarget && field != kLayout && field != kStripeBytes && field != kIsShared);
}

bool HasAttributesOf(const Entry& entry, const EntryRecord& record, bool is_exact) {
  if (record.attribute_block == entry.attribute_block) return true;
  AttributeFields actual = AttributeFields::ParseValid(entry.attribute_block);
  actual.SetSealId(0);
  // No write clears kShared.
  AttributeFields expected =
      is_exact ? AttributeFields{.flags = actual.flags & AttributeFields::kShared} : actual;
  expected.Merge(AttributeFields::ParseValid(record.attribute_block));
  expected.SetSealId(0);
  return expected.Encode() == actual.Encode();
}

Status RecordBuilder::SetType(std::string_view text) {
  const std::string name = GetLowerCaseLettersAndDigits(text);
  if (name == "symlink" || name == "link" || name == "l") link_type_text_ = text;
  if (name == "file" || name == "f" || !link_type_text_.empty()) return Status();
  if (name == "directory" || name == "dir" || name == "d") {
    record_.type = EntryType::kDirectory;
    return Status();
  }
  if (name == kIncompleteExportType) {
    return MakeArgumentError(
        "the export that wrote this input failed, so it lacks entries; export again");
  }
  return MakeArgumentError("type {} is neither \"file\" nor \"directory\" nor \"symlink\"",
                           QuoteExcerpt(text));
}

Status AppendLocations(std::string_view text, std::vector<Location>& locations) {
  const auto is_separator = [](char character) {
    return character == ',' || character == ';' || character == '|' ||
           absl::ascii_isspace(character);
  };
  if (!text.empty() && std::ranges::all_of(text, is_separator)) {
    return MakeArgumentError("locations {} has only separators, and no SERVER:OBJECT",
                             QuoteExcerpt(text));
  }
  while (!text.empty()) {
    const std::string_view pair(text.begin(), std::ranges::find_if(text, is_separator));
    text.remove_prefix(std::min(pair.size() + 1, text.size()));
    if (pair.empty()) continue;
    const size_t colon = pair.find(':');
    if (colon == std::string_view::npos) {
      return MakeArgumentError("location {} is not SERVER:OBJECT", QuoteExcerpt(pair));
    }
    Location& location = locations.emplace_back();
    RIDGEWAY_RETURN_IF_ERROR(
        AssignResult(ParseInteger<uint32_t>("server", pair.substr(0, colon)), location.server));
    RIDGEWAY_RETURN_IF_ERROR(
        AssignResult(ParseInteger<uint64_t>("object", pair.substr(colon + 1)), location.object));
  }
  return Status();
}

Status RecordBuilder::SetField(RecordField field, std::string_view text) {
  if (field >= RecordField::kAssigned) return Status();
  const std::string_view name = GetFieldName(field);
  if (declared_fields_.Contains(field)) return MakeArgumentError("{} is given twice", name);
  declared_fields_.Insert(field);
  if (field == RecordField::kLocations) text = TrimSpace(text);
  if (text.empty()) return Status();
  set_fields_.Insert(field);
  switch (field) {
    case RecordField::kPath:
      record_.path = text;
      return Status();
    case RecordField::kType:
      return SetType(text);
    case RecordField::kSize:
      return AssignResult(ParseInteger<uint64_t>(name, text), record_.size);
    case RecordField::kMtimeNs:
      return AssignResult(ParseInteger<int64_t>(name, text), record_.mtime_ns);
    case RecordField::kMtime:
      mtime_text_ = text;
      return Status();
    case RecordField::kIfVersion:
      return AssignResult(ParseInteger<uint64_t>("version", text), record_.if_version);
    case RecordField::kServer:
      return AssignResult(ParseInteger<uint32_t>(name, text), single_location_.server);
    case RecordField::kObject:
      return AssignResult(ParseInteger<uint64_t>(name, text), single_location_.object);
    case RecordField::kLocations:
      return AppendLocations(text, record_.locations);
    default:
      return SetAttribute(field, text);
  }
}

Status RecordBuilder::SetAttribute(RecordField field, std::string_view text) {
  const std::string_view name = GetFieldName(field);
  if ((field == RecordField::kLayout || field == RecordField::kStripeBytes) &&
      !attributes_.layout) {
    attributes_.layout.emplace();
  }
  switch (field) {
    case RecordField::kMode:
      return AssignResult(ParseUntypedMode(text), attributes_.mode);
    case RecordField::kUid:
      return AssignResult(ParseInteger<uint32_t>(name, text), attributes_.uid);
    case RecordField::kGid:
      return AssignResult(ParseInteger<uint32_t>(name, text), attributes_.gid);
    case RecordField::kIsShared:
      if (absl::SimpleAtob(std::string(TrimSpace(text)), &attributes_.is_shared)) return Status();
      return MakeArgumentError("{} {} is neither true nor false", name, QuoteExcerpt(text));
    case RecordField::kLinkTarget:
      attributes_.link_target = text;
      return Status();
    case RecordField::kLayout:
      return AssignResult(ParseLayoutName(GetLowerCaseLettersAndDigits(text)),
                          attributes_.layout->kind);
    case RecordField::kStripeBytes:
      return AssignResult(ParseInteger<uint64_t>(name, text), attributes_.layout->stripe_bytes);
    default:
      return MakeArgumentError("{} {} is not a JSON object", name, QuoteExcerpt(text));
  }
}

// The size of a link, which file system listings have, is the length of its target.
Status RecordBuilder::ApplyAttributes() {
  if (!link_type_text_.empty() && !attributes_.link_target)
    return MakeArgumentError("type {} needs a link_target", QuoteExcerpt(link_type_text_));
  if (attributes_.empty()) return Status();
  if (HasField(RecordField::kStripeBytes) && !HasField(RecordField::kLayout)) {
    return MakeArgumentError("stripe_bytes needs the layout \"stripes\"");
  }
  if (record_.type == EntryType::kDirectory && (attributes_.link_target || attributes_.layout)) {
    return MakeArgumentError("a directory cannot have a link_target or a layout");
  }
  if (record_.type == EntryType::kDirectory && attributes_.is_shared) {
    return MakeArgumentError("a directory cannot have is_shared");
  }
  if (attributes_.link_target) {
    if (!record_.locations.empty()) return MakeArgumentError("a symlink cannot have locations");
    record_.size = 0;
  }
  return AssignResult(EncodeAttributes(attributes_), record_.attribute_block);
}

Status RecordBuilder::ApplyDirectorySuffix() {
  if (!HasDirectorySuffix(record_.path) || record_.type == EntryType::kDirectory) return Status();
  if (HasField(RecordField::kType) || record_.size != 0 || !record_.locations.empty()) {
    return MakeArgumentError(
        "path {} has a trailing slash, which means a directory, but the type, size or locations of "
        "a file; remove the slash, or set type to \"directory\"",
        QuoteExcerpt(record_.path));
  }
  record_.type = EntryType::kDirectory;
  return Status();
}

Result<EntryRecord> RecordBuilder::Build(const ParseOptions& options) && {
  if (!HasField(RecordField::kPath)) return MakeArgumentError("path is missing or empty");
  if (HasField(RecordField::kServer) != HasField(RecordField::kObject)) {
    return MakeArgumentError("a location needs both server and object");
  }
  if (HasField(RecordField::kServer)) record_.locations.push_back(single_location_);
  if (record_.locations.size() > kMaxLocationCount) {
    return MakeArgumentError("there are {} locations; the limit is {}", record_.locations.size(),
                             kMaxLocationCount);
  }
  if (HasField(RecordField::kMtime) && !record_.mtime_ns) {
    RIDGEWAY_RETURN_IF_ERROR(AssignResult(ParseMtime(mtime_text_), record_.mtime_ns));
  }
  if (record_.if_version && !options.is_update)
    return MakeArgumentError("if_version needs --update");
  record_.has_empty_version = options.is_update && !record_.if_version &&
                              declared_fields_.Contains(RecordField::kIfVersion);
  record_.has_type = options.is_update && HasField(RecordField::kType);
  record_.keeps_size = options.is_update && !HasField(RecordField::kSize);
  record_.keeps_locations =
      options.is_update && !HasField(RecordField::kLocations) && !HasField(RecordField::kServer);
  RIDGEWAY_RETURN_IF_ERROR(ApplyDirectorySuffix());
  RIDGEWAY_RETURN_IF_ERROR(ApplyAttributes());
  if (!IsCanonicalPath(record_.path)) {
    RIDGEWAY_RETURN_IF_ERROR(AssignResult(NormalizePath(record_.path), record_.path));
  }
  if (record_.type == EntryType::kDirectory) {
    if (!record_.locations.empty()) return MakeArgumentError("a directory cannot have locations");
    if (record_.size != 0)
      options.on_warning("ignoring the size of a directory, which is always 0");
    record_.size = 0;
  }
  return std::move(record_);
}

}  // namespace ridgeway
