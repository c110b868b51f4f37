#include "backup/record_encoder.h"

#include "base/coding.h"

namespace ridgeway {

void RecordEncoder::AddRecord(BackupRecordKind kind, std::string_view bytes) {
  AppendFixed(kind, block_);
  AppendBytes(bytes, block_);
}

void RecordEncoder::AddEntry(std::string_view parent_path, std::string_view name,
                             const Entry& entry) {
  if (parent_path != parent_path_) {
    parent_path_ = parent_path;
    AddRecord(BackupRecordKind::kParent, parent_path);
  }
  if (!entry.attribute_block.empty())
    AddRecord(BackupRecordKind::kAttributes, entry.attribute_block);
  AddRecord(entry.is_directory() ? BackupRecordKind::kDirectory : BackupRecordKind::kFile, name);
  AppendFixed(entry.mtime_ns, block_);
  if (entry.is_directory()) return;
  AppendVarint(entry.size, block_);
  AppendVarint(entry.locations.size(), block_);
  for (const Location& location : entry.locations) {
    AppendVarint(location.server, block_);
    AppendVarint(location.object, block_);
  }
}

}  // namespace ridgeway
