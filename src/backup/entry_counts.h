#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/path.h"
#include "protocol/frame.h"
#include "ridgeway/entry.h"

namespace ridgeway {

struct EntryCounts {
  uint64_t file_count = 0;
  uint64_t directory_count = 0;
  uint64_t trash_file_count = 0;  // The two above omit the trash.
  uint64_t long_path_count = 0;   // Of the paths that a restore cannot create.

  void AddEntry(EntryType type, bool is_in_trash) {
    if (type == EntryType::kFile) {
      ++(is_in_trash ? trash_file_count : file_count);
    } else if (!is_in_trash) {
      ++directory_count;
    }
  }

  void AddChild(std::string_view directory, std::string_view name, EntryType type) {
    AddEntry(type, IsTrashPath(directory));
    if (directory.size() + 1 + name.size() > kMaxScanPathBytes) ++long_path_count;
  }
};

struct BackupSummary {
  EntryCounts counts;
  uint64_t size_bytes = 0;
  std::string change_cursor;  // May be empty.
};

}  // namespace ridgeway
