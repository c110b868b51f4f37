#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "runtime/file_system.h"

namespace ridgeway {

// Serves small reads at ascending offsets from fewer, larger reads of a file. Blocks.
class BufferedReader {
 public:
  BufferedReader(std::shared_ptr<File> file, size_t min_read_bytes)
      : file_(std::move(file)), min_read_bytes_(min_read_bytes) {}

  // Like File::Read. The result is valid until the next call.
  Result<std::string_view> Read(uint64_t offset, size_t byte_count);

 private:
  std::shared_ptr<File> file_;
  size_t min_read_bytes_;
  uint64_t buffer_offset_ = 0;
  std::string buffer_;
};

}  // namespace ridgeway
