#include "storage/buffered_reader.h"

#include <algorithm>

#include "base/errors.h"

namespace ridgeway {

Result<std::string_view> BufferedReader::Read(uint64_t offset, size_t byte_count) {
  if (offset < buffer_offset_ || offset > buffer_offset_ + buffer_.size()) {
    buffer_offset_ = offset;
    buffer_.clear();
  }
  const uint64_t end_offset = buffer_offset_ + buffer_.size();
  if (offset + byte_count > end_offset) {
    const size_t missing_bytes = offset + byte_count - end_offset;
    RIDGEWAY_ASSIGN_OR_RETURN(bytes,
                              file_->Read(end_offset, std::max(missing_bytes, min_read_bytes_)));
    buffer_.erase(0, offset - buffer_offset_).append(bytes);
    buffer_offset_ = offset;
  }
  return std::string_view(buffer_).substr(offset - buffer_offset_, byte_count);
}

}  // namespace ridgeway
