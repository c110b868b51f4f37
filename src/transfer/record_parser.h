#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "transfer/entry_record.h"

namespace ridgeway {

// Turns the lines of one input format into records.
class RecordParser {
 public:
  static constexpr size_t kPaddingBytes = 64;  // For simdjson.

  virtual ~RecordParser() = default;

  // Returns a parser for the same input that is at the start of a record.
  virtual std::unique_ptr<RecordParser> Clone() const = 0;

  // `line` has its terminator, and kPaddingBytes readable bytes after it. Returns
  // nothing if it completes no record. After a failure the parser continues with the next line.
  virtual Result<std::optional<EntryRecord>> ParseLine(std::string_view line) = 0;

  // Has the effect of ParseLine on HasPartialRecord, and is much faster.
  virtual void SkipLine(std::string_view /*line*/) {}

  // True if the last line ended inside a record.
  virtual bool HasPartialRecord() const { return false; }

  // True if only the line terminator shows that the last parsed record is complete.
  virtual bool NeedsLineTerminator() const { return false; }

  // False after a failure that leaves the meaning of the following lines unknown.
  virtual bool CanContinue() const { return true; }
};

// In both functions, `options` must outlive the parser and its clones.
std::unique_ptr<RecordParser> CreateJsonLinesParser(const ParseOptions& options);

// Returns null unless `line` is a CSV header with a `path` column, separated by commas, semicolons,
// tabs or vertical bars. Fails if the header has a column twice.
Result<std::unique_ptr<RecordParser>> CreateCsvParser(std::string_view line,
                                                      const ParseOptions& options);

// Appends the locations of a JSON array: of {"server": S, "object": O}, of [S, O] or of "S:O".
Status AppendJsonLocations(std::string_view json_text, std::vector<Location>& locations);

// Adds the members of a JSON object, whose values are strings.
Status AddJsonUserAttributes(std::string_view json_text, UserAttributes& attributes);

}  // namespace ridgeway
