#include <absl/strings/numbers.h>
#include <simdjson.h>

#include <cmath>

#include "admin/json_string.h"
#include "admin/parsing.h"
#include "base/check.h"
#include "base/errors.h"
#include "transfer/attribute_fields.h"
#include "transfer/record_parser.h"
#include "transfer/unknown_field_checker.h"

// simdjson reports malformed input by throwing simdjson_error from any access.
namespace ridgeway {
namespace {

namespace json = simdjson::ondemand;

static_assert(RecordParser::kPaddingBytes >= simdjson::SIMDJSON_PADDING);

Status MakeJsonError(const simdjson::simdjson_error& error) {
  if (error.error() == simdjson::UTF8_ERROR) {
    return MakeArgumentError(
        "the line is not valid UTF-8; save the file as UTF-8, and write a name's other bytes as "
        "\\udc80 to \\udcff");
  }
  return MakeArgumentError("the line is not one complete JSON object: {}", error.what());
}

// JSON writers print a double with all its significant digits, so "2.0E7" is exactly 20000000. A
// number of 2^53 or more may have been rounded before, and is left for ParseInteger to refuse.
std::string_view ExpandNumber(std::string_view token, std::string& buffer) {
  const size_t index = token.find_last_not_of('0');
  const bool has_zero_fraction = index != std::string_view::npos && token[index] == '.';
  if (!has_zero_fraction && token.find_first_of("eE") == std::string_view::npos) return token;
  double number = 0;
  if (!absl::SimpleAtod({token.data(), token.size()}, &number) || std::abs(number) >= 0x1p53) {
    return token;
  }
  buffer = fmt::format("{}", number);
  return buffer;
}

// Returns the digits of a number, the still escaped contents of a string, or nothing for null. The
// result may point into `buffer`.
Result<std::string_view> GetScalarText(std::string_view name, json::value value,
                                       std::string& buffer) {
  const json::json_type type = value.type();
  const std::string_view token = TrimSpace(value.raw_json_token());
  if (type == json::json_type::number) return ExpandNumber(token, buffer);
  if (type == json::json_type::string) {
    value.get_raw_json_string().value();  // Consumes the value.
    return token.substr(1, token.size() - 2);
  }
  if (token == "null") return std::string_view();
  return MakeArgumentError("{} is neither a string nor a number", QuoteExcerpt(name));
}

bool HasValue(json::value value) {
  const std::string_view text = TrimSpace(simdjson::to_json_string(value));
  return text != "null" && text != R"("")";
}

Result<Location> ParseLocationFields(json::value value) {
  std::string_view server_text;
  std::string_view object_text;
  std::string server_buffer;
  std::string object_buffer;
  if (value.type() == json::json_type::array) {
    size_t index = 0;
    for (json::value element : value.get_array()) {
      if (index == 2) return MakeArgumentError("a location array is not [SERVER, OBJECT]");
      RIDGEWAY_ASSIGN_OR_RETURN(
          text, GetScalarText("location", element, index == 0 ? server_buffer : object_buffer));
      (index++ == 0 ? server_text : object_text) = text;
    }
  } else {
    for (json::field member : value.get_object()) {
      const std::string_view key = member.unescaped_key();
      const RecordField field = ParseFieldName(key);
      if (field != RecordField::kServer && field != RecordField::kObject) {
        return MakeArgumentError("a location has the unknown key {}", QuoteExcerpt(key));
      }
      std::string& buffer = field == RecordField::kServer ? server_buffer : object_buffer;
      RIDGEWAY_ASSIGN_OR_RETURN(text, GetScalarText(key, member.value(), buffer));
      std::string_view& target = field == RecordField::kServer ? server_text : object_text;
      if (!target.empty()) return MakeArgumentError("a location has {} twice", GetFieldName(field));
      target = text;
    }
  }
  if (server_text.empty() || object_text.empty()) {
    return MakeArgumentError("a location needs both server and object");
  }
  RIDGEWAY_ASSIGN_OR_RETURN(server, ParseInteger<uint32_t>("server", server_text));
  RIDGEWAY_ASSIGN_OR_RETURN(object, ParseInteger<uint64_t>("object", object_text));
  return Location{server, object};
}

Status AppendLocationArray(json::array array, std::vector<Location>& locations) {
  constexpr size_t kTypicalLocationCount = 3;
  locations.reserve(kTypicalLocationCount);
  for (json::value element : array) {
    if (element.is_scalar()) {
      std::string buffer;
      RIDGEWAY_ASSIGN_OR_RETURN(text, GetScalarText("location", element, buffer));
      if (TrimSpace(text).empty()) return MakeArgumentError("a location is null or empty");
      RIDGEWAY_RETURN_IF_ERROR(AppendLocations(text, locations));
    } else {
      RIDGEWAY_ASSIGN_OR_RETURN(location, ParseLocationFields(element));
      locations.push_back(location);
    }
  }
  return Status();
}

// simdjson would refuse the escapes of bytes that are not UTF-8.
Result<std::string> UnescapeKey(json::field& member) {
  const char* const text = member.key().raw();
  size_t size = 0;
  while (text[size] != '"') size += text[size] == '\\' ? 2 : 1;
  return UnescapeJsonString({text, size});
}

Status AddUserAttributeMembers(json::object object, UserAttributes& attributes) {
  for (json::field member : object) {
    RIDGEWAY_ASSIGN_OR_RETURN(name, UnescapeKey(member));
    if (member.value().type() != json::json_type::string) {
      return MakeArgumentError("the value of user attribute {} is not a string",
                               QuoteExcerpt(name));
    }
    std::string buffer;
    RIDGEWAY_ASSIGN_OR_RETURN(text, GetScalarText(name, member.value(), buffer));
    RIDGEWAY_ASSIGN_OR_RETURN(value, UnescapeJsonString(text));
    RIDGEWAY_RETURN_IF_ERROR(AddUserAttribute(std::move(name), std::move(value), attributes));
  }
  return Status();
}

Status CheckEndOfDocument(json::document& document) {
  if (document.current_location().error() == simdjson::OUT_OF_BOUNDS) return Status();
  return MakeArgumentError("there is text after the JSON value; write one object on each line");
}

class JsonLinesParser : public RecordParser {
 public:
  explicit JsonLinesParser(const ParseOptions& options) : options_(options), checker_(options) {}

  std::unique_ptr<RecordParser> Clone() const override {
    return std::make_unique<JsonLinesParser>(options_);
  }

  Result<std::optional<EntryRecord>> ParseLine(std::string_view line) override {
    line = TrimSpace(line);
    if (line.empty()) return std::optional<EntryRecord>();
    try {
      json::document document =
          parser_.iterate(line.data(), line.size(), line.size() + RecordParser::kPaddingBytes);
      RecordBuilder builder;
      unknown_keys_.clear();
      for (json::field member : document.get_object()) {
        RIDGEWAY_RETURN_IF_ERROR(ParseMember(member, builder));
      }
      RIDGEWAY_RETURN_IF_ERROR(CheckEndOfDocument(document));
      const FieldSet declared_fields = builder.declared_fields();
      RIDGEWAY_ASSIGN_OR_RETURN(record, std::move(builder).Build(options_));
      for (const std::string_view key : unknown_keys_) {
        RIDGEWAY_RETURN_IF_ERROR(checker_.CheckName(key, declared_fields, record.type));
      }
      return std::optional(std::move(record));
    } catch (const simdjson::simdjson_error& error) {
      return MakeJsonError(error);
    }
  }

 private:
  Status ParseMember(json::field& member, RecordBuilder& builder) {
    const std::string_view key = member.unescaped_key();
    const RecordField field = IdentifyField(key, options_);
    json::value value = member.value();
    // A program that selects a misspelled key writes it with null.
    if (field == RecordField::kUnknown && (HasValue(value) || checker_.MayMeanVersion(key))) {
      unknown_keys_.push_back(key);
    }
    if (field >= RecordField::kAssigned) return Status();
    if (field == RecordField::kLocations && value.type() == json::json_type::array) {
      RIDGEWAY_RETURN_IF_ERROR(builder.SetField(field, {}));
      return AppendLocationArray(value.get_array(), builder.StartLocationList());
    }
    if (field == RecordField::kUserAttributes && value.type() == json::json_type::object) {
      RIDGEWAY_RETURN_IF_ERROR(builder.SetField(field, {}));
      return AddUserAttributeMembers(value.get_object(), builder.StartUserAttributes());
    }
    if (field == RecordField::kIsShared && value.type() == json::json_type::boolean) {
      return builder.SetField(field, value.get_bool().value() ? "true" : "false");
    }
    const bool is_numeric_mode =
        field == RecordField::kMode && value.type() == json::json_type::number;
    std::string buffer;
    RIDGEWAY_ASSIGN_OR_RETURN(text, GetScalarText(key, value, buffer));
    if (field == RecordField::kMode && !text.empty()) {
      RIDGEWAY_ASSIGN_OR_RETURN(mode,
                                is_numeric_mode ? ParseDecimalMode(text) : ParseOctalMode(text));
      return builder.SetField(field, fmt::format("0{:o}", mode));
    }
    if (text.find('\\') == std::string_view::npos) return builder.SetField(field, text);
    RIDGEWAY_ASSIGN_OR_RETURN(bytes, UnescapeJsonString(text));
    return builder.SetField(field, bytes);
  }

  const ParseOptions& options_;
  UnknownFieldChecker checker_;
  std::vector<std::string_view> unknown_keys_;  // Of the current line.
  json::parser parser_;
};

}  // namespace

std::unique_ptr<RecordParser> CreateJsonLinesParser(const ParseOptions& options) {
  return std::make_unique<JsonLinesParser>(options);
}

Status AppendJsonLocations(std::string_view json_text, std::vector<Location>& locations) {
  try {
    json::parser parser;
    const simdjson::padded_string padded_text(json_text);
    json::document document = parser.iterate(padded_text);
    RIDGEWAY_RETURN_IF_ERROR(AppendLocationArray(document.get_array(), locations));
    return CheckEndOfDocument(document);
  } catch (const simdjson::simdjson_error& error) {
    return MakeArgumentError("locations {} is not a JSON array: {}", QuoteExcerpt(json_text),
                             error.what());
  }
}

Status AddJsonUserAttributes(std::string_view json_text, UserAttributes& attributes) {
  try {
    json::parser parser;
    const simdjson::padded_string padded_text(json_text);
    json::document document = parser.iterate(padded_text);
    RIDGEWAY_RETURN_IF_ERROR(AddUserAttributeMembers(document.get_object(), attributes));
    return CheckEndOfDocument(document);
  } catch (const simdjson::simdjson_error& error) {
    return MakeArgumentError("user_attributes {} is not a JSON object: {}", QuoteExcerpt(json_text),
                             error.what());
  }
}

}  // namespace ridgeway
