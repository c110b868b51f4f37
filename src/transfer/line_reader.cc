#include "transfer/line_reader.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "base/check.h"
#include "base/errors.h"

namespace ridgeway {
namespace {

constexpr size_t kBufferBytes = 2 * LineReader::kMaxLineBytes;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

}  // namespace

LineReader::LineReader(int descriptor) : descriptor_(descriptor), buffer_(kBufferBytes + 1) {}

Result<std::string_view> LineReader::ReadLine() {
  ++line_number_;
  if (std::exchange(is_in_failed_line_, false)) RIDGEWAY_RETURN_IF_ERROR(SkipFailedLine());
  size_t length = 0;
  while (true) {
    length += std::strcspn(&buffer_[begin_ + length], "\r\n");
    if (length > kMaxLineBytes) {
      is_in_failed_line_ = true;
      return MakeArgumentError("the line is longer than the limit of {} bytes", kMaxLineBytes);
    }
    const size_t index = begin_ + length;
    if (index < end_) {
      if (buffer_[index] == '\0') {
        is_in_failed_line_ = true;
        return MakeArgumentError(
            "the line has a NUL byte; the input must be UTF-8 text, not UTF-16, a workbook or a "
            "compressed file");
      }
      if (buffer_[index] == '\n') return ConsumeLine(index + 1);
      // A CR at the end of the buffer may be the first half of a CRLF.
      if (index + 1 < end_) return ConsumeLine(index + (buffer_[index + 1] == '\n' ? 2 : 1));
    }
    if (at_end_of_file_) return ConsumeLine(end_);
    RIDGEWAY_RETURN_IF_ERROR(FillBuffer());
  }
}

Status LineReader::SkipFailedLine() {
  while (true) {
    const std::string_view text(&buffer_[begin_], end_ - begin_);
    ConsumeLine(begin_ + std::min(text.find_first_of("\r\n"), text.size()));
    if (begin_ + 1 < end_ || at_end_of_file_) break;
    RIDGEWAY_RETURN_IF_ERROR(FillBuffer());
  }
  const bool is_crlf = buffer_[begin_] == '\r' && buffer_[begin_ + 1] == '\n';
  ConsumeLine(std::min(begin_ + (is_crlf ? 2 : 1), end_));
  return Status();
}

Status LineReader::FillBuffer() {
  if (begin_ > 0) {
    std::memmove(buffer_.data(), &buffer_[begin_], end_ - begin_);
    end_ -= std::exchange(begin_, 0);
  }
  const ssize_t byte_count =
      TEMP_FAILURE_RETRY(read(descriptor_, &buffer_[end_], kBufferBytes - end_));
  if (byte_count < 0) return Status(ErrorCode::kIoError, std::strerror(errno));
  at_end_of_file_ = byte_count == 0;
  end_ += byte_count;
  buffer_[end_] = '\0';
  return Status();
}

std::string_view LineReader::ConsumeLine(size_t line_end) {
  std::string_view line(&buffer_[begin_], line_end - begin_);
  consumed_bytes_ += line.size();
  begin_ = line_end;
  // On any line, because files are concatenated.
  if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
  return line;
}

}  // namespace ridgeway
