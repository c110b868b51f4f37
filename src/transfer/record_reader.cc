#include "transfer/record_reader.h"

#include "admin/parsing.h"
#include "base/check.h"
#include "base/errors.h"
#include "transfer/export_mark.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxTitleLineCount = 20;
constexpr size_t kBlockBytes = 1 << 20;
constexpr size_t kMaxPendingBlockCount = 8;

// A line that looks like data is never skipped as a title.
bool IsTitleLine(std::string_view text) {
  const size_t index = text.find_first_not_of("\" \t,;|");
  return index == std::string_view::npos ||
         (text[index] != '/' && text.find('{') == std::string_view::npos);
}

Status AddLineNumber(uint64_t line_number, const Status& status) {
  return AddContext(fmt::format("line {}", line_number), status);
}

}  // namespace

RecordReader::RecordReader(int descriptor, ParseOptions options)
    : lines_(descriptor), options_(std::move(options)) {}

Result<std::optional<EntryRecord>> RecordReader::ReadRecord() {
  while (next_outcome_index_ == outcomes_.size()) {
    while (!at_end_of_input_ && pending_blocks_.size() < kMaxPendingBlockCount) StartNextBlock();
    if (pending_blocks_.empty()) {
      if (input_error_.ok()) return std::optional<EntryRecord>();
      record_line_number_ = error_line_number_;
      failed_line_count_.reset();
      return AddLineNumber(record_line_number_, std::exchange(input_error_, Status()));
    }
    outcomes_ = pending_blocks_.front().get();
    pending_blocks_.pop_front();
    next_outcome_index_ = 0;
  }
  auto& [line_number, record, line_count, is_unterminated, ends_input] =
      outcomes_[next_outcome_index_++];
  record_line_number_ = line_number;
  failed_line_count_ = ends_input ? std::nullopt : std::optional(line_count);
  if (ends_input) DiscardRemainingInput();
  if (!record.ok() && line_count > 1) {
    return Status(
        record.code(),
        fmt::format("line {}: {}; a quoted field extends this row to line {}", line_number,
                    record.status().message(), line_number + line_count - 1));
  }
  if (!record.ok()) return AddLineNumber(line_number, record.status());
  if (is_unterminated && !options_.allow_unterminated_row) {
    return MakeArgumentError(
        "line {}: the last row has no line terminator, so the input may be truncated; if it is "
        "complete, append a newline or pass --allow-unterminated-row",
        line_number);
  }
  record->line_number = line_number;
  return std::optional(*std::move(record));
}

void RecordReader::DiscardRemainingInput() {
  at_end_of_input_ = true;
  input_error_ = Status();
  pending_blocks_.clear();
}

std::vector<RecordReader::Outcome> RecordReader::ParseBlock(Block block,
                                                            std::unique_ptr<RecordParser> parser) {
  block.text.append(RecordParser::kPaddingBytes, '\0');
  std::vector<Outcome> outcomes;
  outcomes.reserve(block.line_sizes.size());
  std::string_view text = block.text;
  uint64_t line_number = 0;
  for (size_t index = 0; index < block.line_sizes.size(); ++index) {
    if (!parser->HasPartialRecord()) line_number = block.first_line_number + index;
    const std::string_view line = text.substr(0, block.line_sizes[index]);
    text.remove_prefix(line.size());
    Result<std::optional<EntryRecord>> result = parser->ParseLine(line);
    const uint64_t line_count = block.first_line_number + index + 1 - line_number;
    if (!result.ok()) {
      outcomes.push_back({.line_number = line_number,
                          .record = result.status(),
                          .line_count = line_count,
                          .ends_input = !parser->CanContinue()});
      if (outcomes.back().ends_input) return outcomes;
    } else if (std::optional<EntryRecord>& record = *result) {
      const ExportMark mark = ParseExportMark(line).value_or(ExportMark());
      record->had_future_mtime = mark.has_future_mtime;
      record->had_near_future_mtime = mark.has_near_future_mtime;
      outcomes.push_back(
          {.line_number = line_number,
           .record = std::move(*record),
           .line_count = line_count,
           .is_unterminated = !HasLineTerminator(line) && parser->NeedsLineTerminator()});
    }
  }
  const uint64_t next_line_number = block.first_line_number + block.line_sizes.size();
  if (parser->HasPartialRecord()) {
    outcomes.push_back({line_number, MakeArgumentError("a quote is never closed"),
                        next_line_number - line_number});
  }
  if (!block.next_line_error.ok()) outcomes.push_back({next_line_number, block.next_line_error});
  return outcomes;
}

void RecordReader::StartNextBlock() {
  Block block;
  block.text.reserve(2 * kBlockBytes);
  while (block.text.size() < kBlockBytes || parser_->HasPartialRecord()) {
    const Result<std::string_view> line = ReadDataLine();
    if (block.line_sizes.empty()) block.first_line_number = lines_.line_number();
    // Inside a quoted field, it is unknown where the next row starts.
    if (line.code() == ErrorCode::kInvalidArgument && parser_ && !parser_->HasPartialRecord()) {
      block.next_line_error = line.status();
      break;
    }
    if (!line.ok() || line->empty()) {
      input_error_ = line.status();
      at_end_of_input_ = true;
      break;
    }
    if (!TrimSpace(*line).empty()) {
      const std::optional<ExportMark> mark = ParseExportMark(*line);
      ends_with_final_record_ = mark && mark->final_record_count;
      const bool is_continued = mark && !mark->final_record_count;
      has_continued_line_ |= is_continued;
      has_final_line_ |= !is_continued;
      has_unmarked_line_ |= !mark;
      if (mark) missing_export_line_count_ += mark->final_record_count.value_or(0) - 1;
    }
    block.text.append(*line);
    block.line_sizes.push_back(line->size());
    parser_->SkipLine(*line);
  }
  if (block.line_sizes.empty() && block.next_line_error.ok()) return;
  pending_blocks_.push_back(
      std::async(std::launch::async, ParseBlock, std::move(block), parser_->Clone()));
}

Result<std::string_view> RecordReader::ReadDataLine() {
  size_t title_line_count = 0;
  uint64_t first_title_line_number = 0;
  while (title_line_count <= kMaxTitleLineCount) {
    error_line_number_ = lines_.line_number() + 1;
    RIDGEWAY_ASSIGN_OR_RETURN(line, lines_.ReadLine());
    if (parser_ || (line.empty() && title_line_count == 0)) return line;
    const std::string_view text = TrimSpace(line);
    if (text.empty() && !line.empty()) continue;
    if (text.starts_with('{')) {
      if (title_line_count > 0) break;
      parser_ = CreateJsonLinesParser(options_);
      return line;
    }
    if (text == "[" || text.starts_with("[{")) {
      return MakeArgumentError(
          "the input is a JSON array, whose 64-bit numbers jq would round; convert it with: "
          "python3 "
          "-c 'import json, sys; [print(json.dumps(item)) for item in json.load(sys.stdin.buffer, "
          "parse_float=str)]'");
    }
    RIDGEWAY_ASSIGN_OR_RETURN(csv_parser, CreateCsvParser(line, options_));
    parser_ = std::move(csv_parser);
    if (parser_) continue;
    if (title_line_count++ == 0) first_title_line_number = error_line_number_;
    if (line.empty() || !IsTitleLine(text)) break;
  }
  error_line_number_ = first_title_line_number;
  return MakeArgumentError(
      "expected a JSON object on each line, or a CSV header with a \"path\" column");
}

}  // namespace ridgeway
