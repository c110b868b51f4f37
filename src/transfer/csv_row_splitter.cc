#include "transfer/csv_row_splitter.h"

#include "base/check.h"
#include "base/errors.h"
#include "transfer/line_reader.h"

namespace ridgeway {

CsvRowSplitter::CsvRowSplitter(char delimiter) {
  RIDGEWAY_CHECK(csv_init(&parser_, CSV_STRICT | CSV_REPALL_NL) == 0);
  csv_set_delim(&parser_, delimiter);
  constexpr size_t kBufferIncrementBytes = 64 << 10;
  csv_set_blk_size(&parser_, kBufferIncrementBytes);
}

CsvRowSplitter::~CsvRowSplitter() { csv_free(&parser_); }

Result<std::span<const std::string>> CsvRowSplitter::SplitLine(std::string_view line) {
  row_text_.resize(partial_row_bytes_);
  row_text_ += line;
  partial_row_bytes_ += line.size();
  if (partial_row_bytes_ > LineReader::kMaxLineBytes) {
    DiscardRow();
    return MakeArgumentError("a quoted field has no closing quote within {} bytes",
                             LineReader::kMaxLineBytes);
  }
  if (!Feed(line) || (!HasLineTerminator(line) && !Feed("\n"))) {
    DiscardRow();
    return MakeArgumentError(
        "a double quote is misplaced; enclose the field in quotes, and double those inside it");
  }
  if (has_partial_row()) return std::span<const std::string>();
  return std::span<const std::string>(fields_.data(), std::exchange(field_count_, 0));
}

std::string_view CsvRowSplitter::GetRawField(size_t index) const {
  std::string_view row = row_text_;
  row.remove_suffix(GetLineTerminator(row).size());
  size_t start_offset = 0;
  bool is_quoted = false;
  for (size_t offset = 0; offset < row.size(); ++offset) {
    if (row[offset] == '"') is_quoted = !is_quoted;
    if (is_quoted || row[offset] != delimiter()) continue;
    if (index-- == 0) return row.substr(start_offset, offset - start_offset);
    start_offset = offset + 1;
  }
  return row.substr(start_offset);
}

bool CsvRowSplitter::Feed(std::string_view text) {
  const auto on_field = [](void* data, size_t size, void* context) {
    auto& self = *static_cast<CsvRowSplitter*>(context);
    if (self.field_count_ == self.fields_.size()) self.fields_.emplace_back();
    self.fields_[self.field_count_++].assign(static_cast<const char*>(data), size);
  };
  const auto on_row_end = [](int /*terminator*/, void* context) {
    static_cast<CsvRowSplitter*>(context)->partial_row_bytes_ = 0;
  };
  return csv_parse(&parser_, text.data(), text.size(), on_field, on_row_end, this) == text.size();
}

void CsvRowSplitter::DiscardRow() {
  csv_fini(&parser_, nullptr, nullptr, nullptr);
  field_count_ = 0;
  partial_row_bytes_ = 0;
}

}  // namespace ridgeway
