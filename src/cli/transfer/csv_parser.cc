#include <simdjson.h>

#include <algorithm>

#include "base/check.h"
#include "base/errors.h"
#include "cli/transfer/csv_row_splitter.h"
#include "cli/transfer/line_reader.h"
#include "cli/transfer/record_parser.h"
#include "cli/transfer/unknown_field_checker.h"

namespace ridgeway {
namespace {

constexpr std::string_view kDelimiters = ",;\t|";

std::vector<std::string> SplitHeader(std::string_view line, char delimiter) {
  CsvRowSplitter splitter(delimiter);
  const auto fields = splitter.SplitLine(line);
  if (!fields.ok()) return {};
  return {fields->begin(), fields->end()};
}

// Returns true if `field` stands in `line` with a space after it, which the splitter has removed.
bool HasTrailingSpace(std::string_view line, std::string_view field) {
  const size_t index = line.find(field);
  return index != std::string_view::npos && line.substr(index + field.size()).starts_with(' ');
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

struct CsvHeader {
  char delimiter = ',';
  std::vector<std::string> names;
  std::vector<RecordField> columns;  // One for each of `names`.
  bool has_padded_paths = false;     // The name of the path column has trailing spaces too.
};

class CsvParser : public RecordParser {
 public:
  CsvParser(CsvHeader header, const ParseOptions& options)
      : header_(std::move(header)),
        options_(options),
        splitter_(header_.delimiter),
        checker_(options) {}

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
  bool NeedsLineTerminator() const override { return !has_trailing_delimiter_; }
  bool CanContinue() const override { return !has_other_header_; }

 private:
  // Concatenated files have one header each.
  Status CheckRepeatedHeader(std::span<const std::string> fields) {
    if (std::ranges::equal(fields, header_.columns, {}, ParseFieldName)) return Status();
    has_other_header_ = true;
    return MakeArgumentError(
        "the header differs from the first one; import the lines from here on as a separate file");
  }

  Result<EntryRecord> ParseRow(std::string_view line, std::span<const std::string> fields) {
    if (fields.size() > header_.columns.size()) {
      return MakeFieldCountError(fields.size(), "quote a field that contains the delimiter");
    }
    has_trailing_delimiter_ = fields.size() == header_.names.size() && header_.names.back().empty();
    RecordBuilder builder;
    unknown_fields_.clear();
    for (size_t index = 0; index < fields.size(); ++index) {
      RIDGEWAY_RETURN_IF_ERROR(ParseField(line, index, fields[index], builder));
    }
    const FieldSet declared_fields = builder.declared_fields();
    RIDGEWAY_ASSIGN_OR_RETURN(record, std::move(builder).Build(options_));
    RIDGEWAY_RETURN_IF_ERROR(CheckMissingFields(line, fields.size(), record.type));
    RIDGEWAY_RETURN_IF_ERROR(checker_.CheckFields(unknown_fields_, declared_fields, record.type));
    return std::move(record);
  }

  Status ParseField(std::string_view line, size_t index, std::string_view text,
                    RecordBuilder& builder) {
    const RecordField column = header_.columns[index];
    if (header_.names[index].empty()) {
      // Data frames write their row numbers as a first column with no name.
      if (index == 0 || text.empty()) return Status();
      return MakeArgumentError("column {} has the value {} but no name in the header", index + 1,
                               QuoteExcerpt(text));
    }
    if (column == RecordField::kUnknown) unknown_fields_.push_back({header_.names[index], text});
    if (column == RecordField::kPath && !text.empty()) {
      RIDGEWAY_RETURN_IF_ERROR(CheckPath(line, text));
    }
    if (column == RecordField::kLocations && text.starts_with('[')) {
      RIDGEWAY_RETURN_IF_ERROR(builder.SetField(column, {}));
      return AppendJsonLocations(text, builder.locations());
    }
    return builder.SetField(column, text);
  }

  // A terminated row may omit the columns at its end that cannot have a value.
  Status CheckMissingFields(std::string_view line, size_t field_count, EntryType type) const {
    for (size_t index = field_count; index < header_.columns.size(); ++index) {
      if (header_.names[index].empty()) continue;
      if (!HasLineTerminator(line) || HasAttribute(type, header_.columns[index])) {
        return MakeFieldCountError(
            field_count, "if the row is not truncated, add a delimiter for each empty field");
      }
    }
    return Status();
  }

  Status MakeFieldCountError(size_t field_count, std::string_view advice) const {
    return MakeArgumentError("the row has {} fields and the header has {}; {}", field_count,
                             header_.columns.size(), advice);
  }

  Status CheckPath(std::string_view line, std::string_view path) const {
    if (!simdjson::validate_utf8(path)) {
      return MakeArgumentError(
          "path {} is not valid UTF-8; save the file as UTF-8, or use JSON Lines for such names",
          QuoteExcerpt(path));
    }
    if (!header_.has_padded_paths && HasTrailingSpace(line, path)) {
      return MakeArgumentError(
          "path {} is followed by a space, which may be part of the name; remove the space or "
          "quote the path",
          QuoteExcerpt(path));
    }
    return Status();
  }

  const CsvHeader header_;
  const ParseOptions& options_;
  CsvRowSplitter splitter_;
  UnknownFieldChecker checker_;
  std::vector<UnknownField> unknown_fields_;  // Of the current row.
  bool has_trailing_delimiter_ = false;       // The current row ends in one, as the header does.
  bool has_other_header_ = false;
};

}  // namespace

Result<std::unique_ptr<RecordParser>> CreateCsvParser(std::string_view line,
                                                      const ParseOptions& options) {
  for (const char delimiter : kDelimiters) {
    CsvHeader header{.delimiter = delimiter, .names = SplitHeader(line, delimiter)};
    const auto path_name = std::ranges::find_if(header.names, IsPathColumnName);
    if (path_name == header.names.end()) continue;
    header.has_padded_paths = HasTrailingSpace(line, *path_name);
    RecordBuilder duplicate_detector;
    for (const std::string& name : header.names) {
      header.columns.push_back(ParseFieldName(name));
      RIDGEWAY_RETURN_IF_ERROR(duplicate_detector.SetField(header.columns.back(), {}));
    }
    return std::unique_ptr<RecordParser>(std::make_unique<CsvParser>(std::move(header), options));
  }
  return std::unique_ptr<RecordParser>();
}

}  // namespace ridgeway
