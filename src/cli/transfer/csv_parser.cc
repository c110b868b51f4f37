#include <simdjson.h>

#include <algorithm>

#include "base/check.h"
#include "base/errors.h"
#include "cli/transfer/csv_row_splitter.h"
#include "cli/transfer/record_parser.h"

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

class CsvParser : public RecordParser {
 public:
  CsvParser(char delimiter, std::vector<RecordField> columns, bool has_padded_paths)
      : splitter_(delimiter), columns_(std::move(columns)), has_padded_paths_(has_padded_paths) {}

  std::unique_ptr<RecordParser> Clone() const override {
    return std::make_unique<CsvParser>(splitter_.delimiter(), columns_, has_padded_paths_);
  }

  Result<std::optional<EntryRecord>> ParseLine(std::string_view line) override {
    RIDGEWAY_ASSIGN_OR_RETURN(fields, splitter_.SplitLine(line));
    if (std::ranges::all_of(fields, &std::string::empty) || IsRepeatedHeader(fields)) {
      return std::optional<EntryRecord>();
    }
    RecordBuilder builder;
    for (size_t index = 0; index < fields.size(); ++index) {
      const std::string& text = fields[index];
      if (text.empty()) continue;
      if (index >= columns_.size()) {
        return MakeArgumentError(
            "the row has {} fields and the header has {}; quote a field that contains the "
            "delimiter",
            fields.size(), columns_.size());
      }
      if (columns_[index] == RecordField::kPath) RIDGEWAY_RETURN_IF_ERROR(CheckPath(line, text));
      RIDGEWAY_RETURN_IF_ERROR(columns_[index] == RecordField::kLocations && text.starts_with('[')
                                   ? AppendJsonLocations(text, builder.locations())
                                   : builder.SetField(columns_[index], text));
    }
    RIDGEWAY_ASSIGN_OR_RETURN(record, std::move(builder).Build());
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

 private:
  // Concatenated files have one header each.
  bool IsRepeatedHeader(std::span<const std::string> fields) const {
    return std::ranges::none_of(fields, [](const auto& text) { return text.starts_with('/'); }) &&
           std::ranges::equal(fields, columns_, {}, ParseFieldName);
  }

  Status CheckPath(std::string_view line, std::string_view path) const {
    if (!simdjson::validate_utf8(path)) {
      return MakeArgumentError(
          "path {} is not valid UTF-8; save the file as UTF-8, or use JSON Lines for such names",
          QuoteExcerpt(path));
    }
    if (!has_padded_paths_ && HasTrailingSpace(line, path)) {
      return MakeArgumentError(
          "path {} is followed by a space, which may be part of the name; remove the space or "
          "quote the path",
          QuoteExcerpt(path));
    }
    return Status();
  }

  CsvRowSplitter splitter_;
  std::vector<RecordField> columns_;
  bool has_padded_paths_;  // The header's path column has trailing spaces too.
};

}  // namespace

std::unique_ptr<RecordParser> CreateCsvParser(std::string_view line,
                                              const UnknownFieldHandler& on_unknown_field) {
  for (const char delimiter : kDelimiters) {
    const std::vector<std::string> names = SplitHeader(line, delimiter);
    std::vector<RecordField> columns(names.size());
    std::ranges::transform(names, columns.begin(), ParseFieldName);
    const auto path_column = std::ranges::find(columns, RecordField::kPath);
    if (path_column == columns.end()) continue;
    const std::string& path_name = names[path_column - columns.begin()];
    // Either a data row, such as "/path", or a header that has another delimiter, such as "path;".
    if (path_name.find('/') != std::string::npos ||
        path_name.find_first_of(kDelimiters) != std::string::npos) {
      continue;
    }
    for (size_t index = 0; index < names.size(); ++index) {
      if (columns[index] == RecordField::kUnknown && !names[index].empty()) {
        on_unknown_field(names[index]);
      }
    }
    return std::make_unique<CsvParser>(delimiter, std::move(columns),
                                       HasTrailingSpace(line, path_name));
  }
  return nullptr;
}

}  // namespace ridgeway
