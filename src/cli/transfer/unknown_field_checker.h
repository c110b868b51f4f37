#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>

#include "cli/transfer/entry_record.h"
#include "cli/transfer/parse_options.h"

namespace ridgeway {

struct UnknownField {
  std::string_view name;
  std::string_view text;  // For a JSON array or object, its source text.
};

// Decides whether the unknown keys or columns of a record can be ignored, as `owner` can, or may
// be an attribute under another name, as `location` or `bytes`. For one thread.
class UnknownFieldChecker {
 public:
  // `options` must outlive the checker.
  explicit UnknownFieldChecker(const ParseOptions& options) : options_(options) {}

  // Fails if the name or the value of one of `fields` suits an attribute that a record of `type`
  // has and `declared_fields` lacks, or if the name suggests a further location. Warns of others.
  Status CheckFields(std::span<const UnknownField> fields, FieldSet declared_fields,
                     EntryType type);

 private:
  struct NameInfo {
    FieldSet similar_fields;
    bool is_ignored = false;
    bool is_reported = false;
  };

  NameInfo& GetNameInfo(std::string_view name);

  const ParseOptions& options_;
  std::map<std::string, NameInfo, std::less<>> names_;
};

}  // namespace ridgeway
