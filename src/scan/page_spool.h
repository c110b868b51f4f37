#pragma once

#include <optional>

#include "admin/cut/cut_walker.h"
#include "admin/temporary_file.h"

namespace ridgeway {

// A queue of the pages of a scan, in a temporary file.
class PageSpool {
 public:
  // False once the file has failed, or has taken half of the space that its file system had left.
  bool HasSpace();

  // Requires HasSpace. If the file fails, the page stays in memory.
  void PushPage(CutPage page);

  // Returns nothing if the queue is empty.
  Result<std::optional<CutPage>> PopPage();

 private:
  std::optional<TemporaryFile> file_;
  uint64_t read_offset_ = 0;
  uint64_t write_offset_ = 0;
  bool has_failed_ = false;
  std::optional<CutPage> unwritten_page_;  // Follows those of the file.
};

}  // namespace ridgeway
