#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "ridgeway/entry.h"
#include "ridgeway/status.h"
#include "transfer/parse_options.h"

// The parts of an import record that JSON Lines, CSV and the command line have in common. Every
// failure is invalid_argument or name_too_long, with a message that names the field and the value.
namespace ridgeway {

struct EntryRecord {
  uint64_t line_number = 0;
  std::string path;
  EntryType type = EntryType::kFile;
  uint64_t size = 0;
  std::optional<int64_t> mtime_ns;
  std::vector<Location> locations;
  std::string attribute_block;         // As in a request. That of a backup may also have a seal.
  bool had_future_mtime = false;       // See ExportMark.
  bool had_near_future_mtime = false;  // See kNearFutureMtimeMark.

  // Set only with ParseOptions::is_update.
  bool has_type = false;
  bool keeps_size = false;
  bool keeps_locations = false;
  std::optional<uint64_t> if_version;
  bool has_empty_version = false;  // The file is new, or the input has lost its version.

  bool operator==(const EntryRecord&) const = default;
};

enum class RecordField : uint8_t {
  kPath,
  kType,
  kSize,
  kMtimeNs,
  kLocations,
  kServer,  // With kObject, one location.
  kObject,
  kMtime,  // In seconds or RFC 3339. kMtimeNs takes precedence.
  kMode,
  kUid,
  kGid,
  kLinkTarget,
  kLayout,
  kStripeBytes,
  kUserAttributes,
  kIsShared,
  kIfVersion,  // Only with ParseOptions::is_update, which also takes `version` for it.
  kAssigned,   // An attribute that the cluster assigns: `id`, `version` or `seal_id`.
  kUnknown,
};

class FieldSet {
 public:
  void Insert(RecordField field) { bits_ |= 1U << static_cast<int>(field); }
  bool Contains(RecordField field) const { return (bits_ >> static_cast<int>(field)) & 1; }

 private:
  uint32_t bits_ = 0;
};

// Identifies a JSON key or a CSV column. Ignores letter case, spaces and punctuation.
RecordField ParseFieldName(std::string_view name);

// As ParseFieldName, but returns kUnknown for a name that `options` ignores.
RecordField IdentifyField(std::string_view name, const ParseOptions& options);

bool IsFieldIgnored(std::string_view name, const ParseOptions& options);

std::string GetLowerCaseLettersAndDigits(std::string_view text);

// Requires a `field` before kAssigned.
std::string_view GetFieldName(RecordField field);

// Returns false for the fields of a directory that only a file has.
bool HasAttribute(EntryType type, RecordField field);

// The type of the last line of an export that has failed.
inline constexpr std::string_view kIncompleteExportType = "incomplete";

// Returns true if `entry` has each attribute of `record`, and with `is_exact` no other.
bool HasAttributesOf(const Entry& entry, const EntryRecord& record, bool is_exact);

// Appends the locations of "SERVER:OBJECT" pairs, separated by white space, ',', ';' or '|'.
// Fails if `text` has separators and no pair.
Status AppendLocations(std::string_view text, std::vector<Location>& locations);

// Assembles one record from its fields.
class RecordBuilder {
 public:
  // An empty `text` is an absent value. Fails if `field` was declared before, with a value or not.
  Status SetField(RecordField field, std::string_view text);

  // For a list that the caller parses itself, and that may be empty.
  std::vector<Location>& StartLocationList() {
    set_fields_.Insert(RecordField::kLocations);
    return record_.locations;
  }

  // Likewise.
  UserAttributes& StartUserAttributes() { return attributes_.user_attributes.emplace(); }

  FieldSet declared_fields() const { return declared_fields_; }

  // Normalizes the path and checks that the fields agree. A path with a trailing slash is a
  // directory. Drops a directory's size, which file system listings usually have, with a warning.
  Result<EntryRecord> Build(const ParseOptions& options) &&;

 private:
  bool HasField(RecordField field) const { return set_fields_.Contains(field); }
  Status SetType(std::string_view text);
  Status SetAttribute(RecordField field, std::string_view text);
  Status ApplyDirectorySuffix();
  Status ApplyAttributes();

  EntryRecord record_;
  Location single_location_;
  std::string mtime_text_;
  Attributes attributes_;
  std::string link_type_text_;  // Empty unless the type is that of a link.
  FieldSet declared_fields_;
  FieldSet set_fields_;  // Those with a value.
};

}  // namespace ridgeway
