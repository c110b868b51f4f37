#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "ridgeway/status.h"

namespace ridgeway {

inline bool HasLineTerminator(std::string_view line) {
  return line.ends_with('\n') || line.ends_with('\r');
}

// Splits a file or a pipe into lines that end in LF, CRLF or CR, in constant memory.
class LineReader {
 public:
  static constexpr size_t kMaxLineBytes = 1 << 20;

  // Does not own `descriptor`.
  explicit LineReader(int descriptor);

  // Returns the next line with its terminator and without a UTF-8 byte-order mark, valid until the
  // next call. The line is empty only at the end of the input. An I/O error is final. A line with a
  // NUL byte or more than kMaxLineBytes fails with invalid_argument, and the next call skips it.
  Result<std::string_view> ReadLine();

  // Of the line that the last call returned or failed on, from 1.
  uint64_t line_number() const { return line_number_; }
  uint64_t consumed_bytes() const { return consumed_bytes_; }

 private:
  Status SkipFailedLine();
  Status FillBuffer();
  std::string_view ConsumeLine(size_t line_end);

  int descriptor_;
  std::vector<char> buffer_;  // buffer_[end_] is NUL.
  size_t begin_ = 0;
  size_t end_ = 0;
  bool at_end_of_file_ = false;
  bool is_in_failed_line_ = false;
  uint64_t line_number_ = 0;
  uint64_t consumed_bytes_ = 0;
};

// Returns "\r\n", "\n", "\r" or nothing. The result does not point into `line`.
inline std::string_view GetLineTerminator(std::string_view line) {
  for (const std::string_view terminator : {"\r\n", "\n", "\r"}) {
    if (line.ends_with(terminator)) return terminator;
  }
  return {};
}

}  // namespace ridgeway
