#pragma once

#include <csv.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "ridgeway/status.h"

namespace ridgeway {

// Splits lines into the fields of CSV rows with libcsv. Removes the spaces around unquoted fields.
class CsvRowSplitter {
 public:
  explicit CsvRowSplitter(char delimiter);
  CsvRowSplitter(const CsvRowSplitter&) = delete;
  CsvRowSplitter& operator=(const CsvRowSplitter&) = delete;
  ~CsvRowSplitter();

  // Returns the fields of the row that `line` completes, valid until the next call. Returns none if
  // the line is blank or ends inside quotes. A failure discards the row.
  Result<std::span<const std::string>> SplitLine(std::string_view line);

  // Returns field `index` of the row that SplitLine has just returned, with its quotes and spaces.
  std::string_view GetRawField(size_t index) const;

  char delimiter() const { return static_cast<char>(parser_.delim_char); }
  bool has_partial_row() const { return partial_row_bytes_ > 0; }

 private:
  bool Feed(std::string_view text);
  void DiscardRow();

  csv_parser parser_{};
  std::vector<std::string> fields_;  // Never shrinks, so that the strings keep their capacity.
  std::string row_text_;
  size_t field_count_ = 0;
  size_t partial_row_bytes_ = 0;
};

}  // namespace ridgeway
