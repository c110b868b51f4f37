#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/descriptor.h"
#include "ridgeway/status.h"

namespace ridgeway {

// A new file that only its owner can read. `path` keeps its old contents until Publish succeeds.
class PendingFile {
 public:
  static Result<std::unique_ptr<PendingFile>> Create(std::string path);

  // Removes the temporary file unless it was published.
  ~PendingFile();

  Status Append(std::string_view bytes);
  Status Overwrite(uint64_t offset, std::string_view bytes);

  // Syncs the file, and durably renames it to its path.
  Status Publish();

  uint64_t size_bytes() const { return size_bytes_; }

 private:
  explicit PendingFile(std::string path) : path_(std::move(path)) {}

  const std::string path_;
  std::string temporary_path_;  // Empty while the file has no name.
  Descriptor file_;
  uint64_t size_bytes_ = 0;
};

}  // namespace ridgeway
