#include <simdjson.h>

#include <algorithm>

#include "admin/parsing.h"
#include "base/check.h"
#include "base/errors.h"
#include "transfer/csv_row_splitter.h"
#include "transfer/line_reader.h"
#include "transfer/record_parser.h"
#include "transfer/unknown_field_checker.h"

namespace ridgeway {
namespace {

constexpr std::string_view kDelimiters = ",;\t|";

// Returns true if the splitter has removed a space or a tab from the end of an unquoted field.
bool HasTrailingSpace(std::string_view raw_field) {
  return (raw_field.ends_with(' ') || raw_field.ends_with('\t')) &&
         !TrimSpace(raw_field).ends_with('"');
}

// Returns true if the valid time `text` ends in "Z" or in an offset with minutes, such as "+05:30".
bool HasWholeTimeZone(std::string_view text) {
  constexpr size_t kOffsetLength = 6;
  return text.ends_with('Z') || (text.find(':') != std::string_view::npos &&
                                 text.find_last_of("+-") + kOffsetLength == text.size());
}

bool IsPathColumnName(std::string_view name) {
  // With a slash it is a data row, such as "/path". With a delimiter it is part of a header that
  // has another delimiter, such as "path;".
  return name.find('/') == std::string_view::npos &&
         name.find_first_of(kDelimiters) == std::string_view::npos &&
         ParseFieldName(name) == RecordField::kPath;
}

bool IsHeaderRow(std::span<const std::string> fields) {
  return std::ranges::none_of(fields, [](const auto& text) { return text.starts_with('/'); }) &&
         std::ranges::any_of(fields, IsPathColumnName);
}

bool IsAttributeColumn(RecordField column) { return column < RecordField::kAssigned; }

// Returns `fields` without the empty ones at its end.
std::span<const std::string> TrimEmptyFields(std::span<const std::string> fields) {
  while (!fields.empty() && fields.back().empty()) fields = fields.first(fields.size() - 1);
  return fields;
}

struct CsvHeader {
  char delimiter = ',';
  std::string_view line_terminator;
  size_t field_count = 0;
  std::vector<RecordField> columns;  // Up to the last one that has a name.
  size_t path_index = 0;
  bool has_padded_paths = false;  // The name of the path column has trailing spaces too.
};

class CsvParser : public RecordParser {
 public:
  CsvParser(CsvHeader header, const ParseOptions& options)
      : header_(std::move(header)), options_(options), splitter_(header_.delimiter) {}

  std::unique_ptr<RecordParser> Clone() const override {
    return std::make_unique<CsvParser>(header_, options_);
  }

  Result<std::optional<EntryRecord>> ParseLine(std::string_view line) override {
    RIDGEWAY_ASSIGN_OR_RETURN(fields, splitter_.SplitLine(line));
    if (std::ranges::all_of(fields, &std::string::empty)) return std::optional<EntryRecord>();
    if (IsHeaderRow(fields)) {
      RIDGEWAY_RETURN_IF_ERROR(CheckRepeatedHeader(fields));
      return std::optional<EntryRecord>();
    }
    RIDGEWAY_ASSIGN_OR_RETURN(record, ParseRow(line, fields));
    return std::optional(std::move(record));
  }

  void SkipLine(std::string_view line) override {
    // Only an odd number of quotes can leave a field open.
    if (HasPartialRecord() ||
        (line.find('"') != std::string_view::npos && std::ranges::count(line, '"') % 2 == 1)) {
      (void)splitter_.SplitLine(line);
    }
  }

  bool HasPartialRecord() const override { return splitter_.has_partial_row(); }
  bool NeedsLineTerminator() const override { return may_be_truncated_; }
  bool CanContinue() const override { return !has_other_header_; }

 private:
  // Concatenated files have one header each.
  Status CheckRepeatedHeader(std::span<const std::string> fields) {
    const auto identify = [this](std::string_view name) { return IdentifyField(name, options_); };
    if (std::ranges::equal(TrimEmptyFields(fields), header_.columns, {}, identify)) return Status();
    has_other_header_ = true;
    return MakeArgumentError(
        "the header differs from the first one; import the lines from here on as a separate file");
  }

  Result<EntryRecord> ParseRow(std::string_view line, std::span<const std::string> fields) {
    RIDGEWAY_RETURN_IF_ERROR(CheckExtraFields(fields));
    RecordBuilder builder;
    for (size_t index = 0; index < std::min(fields.size(), header_.columns.size()); ++index) {
      if (index == header_.path_index && !fields[index].empty()) {
        const bool is_last = index + 1 == fields.size();
        RIDGEWAY_RETURN_IF_ERROR(CheckPath(fields[index], is_last ? GetLineTerminator(line) : ""));
      }
      RIDGEWAY_RETURN_IF_ERROR(ParseField(header_.columns[index], fields[index], builder));
    }
    RIDGEWAY_ASSIGN_OR_RETURN(record, std::move(builder).Build(options_));
    RIDGEWAY_RETURN_IF_ERROR(CheckMissingFields(line, fields.size(), record.type));
    may_be_truncated_ = !HasLineTerminator(line) && !IsLastFieldComplete(fields);
    return std::move(record);
  }

  static Status ParseField(RecordField column, std::string_view text, RecordBuilder& builder) {
    if (column == RecordField::kLocations && text.starts_with('[')) {
      RIDGEWAY_RETURN_IF_ERROR(builder.SetField(column, {}));
      return AppendJsonLocations(text, builder.StartLocationList());
    }
    if (column == RecordField::kUserAttributes && !text.empty()) {
      RIDGEWAY_RETURN_IF_ERROR(builder.SetField(column, {}));
      return AddJsonUserAttributes(text, builder.StartUserAttributes());
    }
    return builder.SetField(column, text);
  }

  // A row may end in extra delimiters, if an attribute after the path shows that none of the row's
  // delimiters is a part of the path.
  Status CheckExtraFields(std::span<const std::string> fields) const {
    const auto later_columns = std::span(header_.columns).subspan(header_.path_index + 1);
    if (TrimEmptyFields(fields).size() > header_.columns.size() ||
        (fields.size() > header_.field_count &&
         std::ranges::none_of(later_columns, IsAttributeColumn) && !IsQuoted(header_.path_index))) {
      return MakeFieldCountError(fields.size(), "quote a field that contains the delimiter");
    }
    return Status();
  }

  // A terminated row may omit the columns at its end that hold no attribute of its entry.
  Status CheckMissingFields(std::string_view line, size_t field_count, EntryType type) const {
    for (size_t index = field_count; index < header_.columns.size(); ++index) {
      const RecordField column = header_.columns[index];
      if (!HasLineTerminator(line) || (IsAttributeColumn(column) && HasAttribute(type, column))) {
        return MakeFieldCountError(
            field_count, "if the row is not truncated, add a delimiter for each empty field");
      }
    }
    return Status();
  }

  // Returns true if no continuation of the last field could give another valid record.
  bool IsLastFieldComplete(std::span<const std::string> fields) const {
    const size_t index = fields.size() - 1;
    if (index >= header_.columns.size() || !IsAttributeColumn(header_.columns[index])) return true;
    const RecordField column = header_.columns[index];
    // A quote after a path may be the first half of an escaped quote.
    if (column == RecordField::kPath || column == RecordField::kLinkTarget) return false;
    const std::string_view text = fields.back();
    return IsQuoted(index) || (column == RecordField::kType && !text.empty()) ||
           (column == RecordField::kLocations && text.ends_with(']')) ||
           (column == RecordField::kMtime && HasWholeTimeZone(text));
  }

  bool IsQuoted(size_t index) const {
    return TrimSpace(splitter_.GetRawField(index)).ends_with('"');
  }

  Status MakeFieldCountError(size_t field_count, std::string_view advice) const {
    return MakeArgumentError("the row has {} fields and the header has {}; {}", field_count,
                             header_.columns.size(), advice);
  }

  // `line_terminator` is empty unless it follows the path.
  Status CheckPath(std::string_view path, std::string_view line_terminator) const {
    if (!simdjson::validate_utf8(path)) {
      return MakeArgumentError(
          "path {} is not valid UTF-8; save the file as UTF-8, or use JSON Lines for such names",
          QuoteExcerpt(path));
    }
    if (line_terminator.starts_with('\r') && line_terminator != header_.line_terminator &&
        !IsQuoted(header_.path_index)) {
      return MakeArgumentError(
          "path {} is followed by a carriage return, which may be part of the name; end the line "
          "as the header ends, or quote the path",
          QuoteExcerpt(path));
    }
    if (!HasTrailingSpace(splitter_.GetRawField(header_.path_index))) return Status();
    if (header_.has_padded_paths) {
      options_.on_warning(
          "removing the spaces after unquoted paths, because the header has them too");
      return Status();
    }
    return MakeArgumentError(
        "path {} is followed by a space or a tab, which may be part of the name; remove it or "
        "quote the path",
        QuoteExcerpt(path));
  }

  const CsvHeader header_;
  const ParseOptions& options_;
  CsvRowSplitter splitter_;
  bool may_be_truncated_ = false;  // Of the last parsed row.
  bool has_other_header_ = false;
};

}  // namespace

Result<std::unique_ptr<RecordParser>> CreateCsvParser(std::string_view line,
                                                      const ParseOptions& options) {
  for (const char delimiter : kDelimiters) {
    CsvRowSplitter splitter(delimiter);
    const auto fields = splitter.SplitLine(line);
    if (!fields.ok()) continue;
    const std::span<const std::string> names = TrimEmptyFields(*fields);
    const size_t path_index = std::ranges::find_if(names, IsPathColumnName) - names.begin();
    if (path_index == names.size()) continue;
    CsvHeader header{.delimiter = delimiter,
                     .line_terminator = GetLineTerminator(line),
                     .field_count = fields->size(),
                     .path_index = path_index,
                     .has_padded_paths = HasTrailingSpace(splitter.GetRawField(path_index))};
    RecordBuilder builder;
    for (const std::string& name : names) {
      header.columns.push_back(IdentifyField(name, options));
      RIDGEWAY_RETURN_IF_ERROR(builder.SetField(header.columns.back(), {}));
    }
    // Data frames write their index as columns with no name.
    UnknownFieldChecker checker(options);
    for (size_t index = 0; index < names.size(); ++index) {
      if (header.columns[index] != RecordField::kUnknown ||
          (names[index].empty() && index < path_index))
        continue;
      RIDGEWAY_RETURN_IF_ERROR(
          checker.CheckName(names[index], builder.declared_fields(), EntryType::kFile));
    }
    return std::unique_ptr<RecordParser>(std::make_unique<CsvParser>(std::move(header), options));
  }
  return std::unique_ptr<RecordParser>();
}

}  // namespace ridgeway
