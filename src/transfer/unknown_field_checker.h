#pragma once

#include <map>
#include <string>
#include <string_view>

#include "transfer/entry_record.h"
#include "transfer/parse_options.h"

namespace ridgeway {

// Decides by its name whether an unknown key or column can be ignored, as `owner` can, or may be an
// attribute under another name, as `location` or `bytes`. For one thread.
class UnknownFieldChecker {
 public:
  // `options` must outlive the checker.
  explicit UnknownFieldChecker(const ParseOptions& options) : options_(options) {}

  // Fails if `name` is a synonym or a misspelling of an attribute that an entry of `type` has and
  // `declared_fields` lacks, or names a further location. Warns of any other name.
  Status CheckName(std::string_view name, FieldSet declared_fields, EntryType type);

  // Returns true if `name` is a synonym or a misspelling of the condition of an update.
  bool MayMeanVersion(std::string_view name);

 private:
  struct NameInfo {
    RecordField similar_field = RecordField::kUnknown;
    bool needs_warning = false;
  };

  NameInfo& GetNameInfo(std::string_view name);

  const ParseOptions& options_;
  std::map<std::string, NameInfo, std::less<>> names_;
};

}  // namespace ridgeway
