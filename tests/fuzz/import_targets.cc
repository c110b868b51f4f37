#include <memory>

#include "base/check.h"
#include "fuzz/targets.h"
#include "transfer/entry_json.h"
#include "transfer/record_parser.h"

namespace ridgeway::fuzz {
namespace {

const ParseOptions kOptions;

std::optional<EntryRecord> ParseRecord(RecordParser& parser, std::string_view line) {
  const std::string padded_line = std::string(line).append(RecordParser::kPaddingBytes, '\0');
  const Result<std::optional<EntryRecord>> record =
      parser.ParseLine(std::string_view(padded_line).substr(0, line.size()));
  return record.ok() ? *record : std::nullopt;
}

// Whatever is imported must be exported as a line that imports as the same record.
bool RunParser(RecordParser& parser, std::string_view line) {
  const std::optional<EntryRecord> record = ParseRecord(parser, line);
  if (!record) return false;
  std::string exported_line;
  AppendRecordJson(*record, exported_line);
  RIDGEWAY_CHECK(ParseRecord(*CreateJsonLinesParser(kOptions), exported_line) == record);
  return true;
}

std::string MakeJsonLine() {
  return R"({"path": "/a/\udcff\u00e9", "type": "file", "size": 1.20e2, "mtime_ns": -1, )"
         R"("locations": [{"server": 1, "object": 2}, [3, 4], "5:6"]})";
}

bool RunJsonLine(std::string_view input) {
  return RunParser(*CreateJsonLinesParser(kOptions), input);
}

std::string MakeCsv() { return "path;Size;locations\n\"/a/\"\"b\";12;[[1, 2]]"; }

// The input is a header and one row.
bool RunCsv(std::string_view input) {
  const size_t row_offset = input.find('\n') + 1;
  const Result<std::unique_ptr<RecordParser>> parser =
      CreateCsvParser(input.substr(0, row_offset), kOptions);
  return parser.ok() && *parser != nullptr && RunParser(**parser, input.substr(row_offset));
}

}  // namespace

const Target kJsonLineTarget{"JsonLine", MakeJsonLine, RunJsonLine};
const Target kCsvTarget{"Csv", MakeCsv, RunCsv};

}  // namespace ridgeway::fuzz
