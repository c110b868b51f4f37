#pragma once

#include <cstdint>
#include <deque>
#include <future>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "transfer/entry_record.h"
#include "transfer/line_reader.h"
#include "transfer/record_parser.h"

namespace ridgeway {

// Streams the records of JSON Lines or CSV input. The first JSON object or CSV header decides the
// format; a title may stand above it. Parses a bounded number of blocks ahead, on other threads.
class RecordReader {
 public:
  // Does not own `descriptor`.
  RecordReader(int descriptor, ParseOptions options);
  RecordReader(const RecordReader&) = delete;
  RecordReader& operator=(const RecordReader&) = delete;

  // Returns nothing at the end of the input. An error message starts with "line N: ". After an
  // error, the next call continues with the next line, or reports the end if it cannot.
  Result<std::optional<EntryRecord>> ReadRecord();

  // The first line of what the last call returned or failed on.
  uint64_t record_line_number() const { return record_line_number_; }

  // The number of lines that the last call failed on, or nothing if no later line can be read.
  std::optional<uint64_t> failed_line_count() const { return failed_line_count_; }

  // Includes the bytes that were read ahead.
  uint64_t consumed_bytes() const { return lines_.consumed_bytes(); }

  // True once a JSON object or a CSV header has been read.
  bool has_format() const { return parser_ != nullptr; }

  // After the end of the input: true if it has lines of an export, but not that export's last one.
  bool IsTruncatedExport() const { return has_continued_line_ && !has_final_line_; }

  // After the end of the input: true if its last line is that of an export, and it has only lines
  // of exports, as many as their last lines state.
  bool IsCompleteExport() const {
    return ends_with_final_record_ && !has_unmarked_line_ && missing_export_line_count_ == 0;
  }

  // After the end of the input: true if an export has written some of its lines.
  bool HasExportLines() const { return has_continued_line_ || ends_with_final_record_; }

  const ParseOptions& options() const { return options_; }

 private:
  // Consecutive lines that hold whole records.
  struct Block {
    uint64_t first_line_number = 0;
    std::string text;
    std::vector<uint32_t> line_sizes;
    Status next_line_error;  // Of the line after the block, if that one alone is unreadable.
  };

  struct Outcome {
    uint64_t line_number;
    Result<EntryRecord> record;
    uint64_t line_count = 1;
    bool is_unterminated = false;  // The record's last field may be truncated.
    bool ends_input = false;       // The lines after this failure cannot be parsed.
  };

  static std::vector<Outcome> ParseBlock(Block block, std::unique_ptr<RecordParser> parser);
  void StartNextBlock();
  void DiscardRemainingInput();

  // Returns the next line after the title and the header. On failure, sets `error_line_number_`.
  Result<std::string_view> ReadDataLine();

  LineReader lines_;
  const ParseOptions options_;
  std::unique_ptr<RecordParser> parser_;  // Only finds where records end.
  bool at_end_of_input_ = false;
  bool has_continued_line_ = false;  // See export_mark.h.
  bool has_final_line_ = false;
  bool has_unmarked_line_ = false;
  bool ends_with_final_record_ = false;
  uint64_t missing_export_line_count_ = 0;  // Modulo 2^64, since a count follows its lines.
  Status input_error_;                      // Reported after the last block.
  uint64_t error_line_number_ = 0;
  std::deque<std::future<std::vector<Outcome>>> pending_blocks_;
  std::vector<Outcome> outcomes_;
  size_t next_outcome_index_ = 0;
  uint64_t record_line_number_ = 0;
  std::optional<uint64_t> failed_line_count_;
};

}  // namespace ridgeway
