#pragma once

#include <string>
#include <string_view>

#include "backup/backup_format.h"
#include "ridgeway/entry.h"

namespace ridgeway {

// Builds a block of a backup's records.
class RecordEncoder {
 public:
  void AddEntry(std::string_view parent_path, std::string_view name, const Entry& entry);

  // For a record that is one string.
  void AddRecord(BackupRecordKind kind, std::string_view bytes);

  const std::string& block() const { return block_; }
  const std::string& parent_path() const { return parent_path_; }

  // The next block is read after this one, or with `is_independent` possibly without it.
  void StartBlock(bool is_independent) {
    block_.clear();
    if (is_independent) parent_path_.clear();
  }

 private:
  std::string block_;
  std::string parent_path_;
};

}  // namespace ridgeway
