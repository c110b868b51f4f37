#include "backup/backup_parts.h"

#include <algorithm>

#include "backup/part_file.h"
#include "base/errors.h"
#include "base/name_hash.h"
#include "base/path.h"

namespace ridgeway {

// A directory's record is in the page of its children, or in one of a lower depth. Pages of equal
// depth alternate between the parts, which spreads the writes of a restore.
Result<std::shared_ptr<const BackupParts>> BackupParts::Load(std::string directory,
                                                             pb::BackupPartList list) {
  const auto parts = std::make_shared<BackupParts>();
  parts->directory_ = std::move(directory);
  parts->list_ = std::move(list);
  for (int part_index = 0; part_index < parts->list_.parts_size(); ++part_index) {
    RIDGEWAY_ASSIGN_OR_RETURN(index,
                              ReadPartIndex(parts->directory_, parts->list_.parts(part_index)));
    for (int position = 0; position < index.pages_size(); ++position) {
      const std::string& path = index.pages(position).directory();
      const size_t depth = IsRootPath(path) ? 0 : std::ranges::count(path, '/');
      parts->pages_.push_back({depth, position, part_index});
    }
    parts->indexes_.push_back(std::move(index));
  }
  std::ranges::sort(parts->pages_);
  return std::shared_ptr<const BackupParts>(parts);
}

uint64_t BackupParts::size_bytes() const {
  uint64_t sum = 0;
  for (const pb::BackupPartList::Part& part : list_.parts()) sum += part.size_bytes();
  return sum;
}

bool BackupParts::MayContain(const pb::BackupPartIndex::Page& page, std::string_view path) const {
  if (HasPathPrefix(page.directory(), path)) return true;
  if (!HasPathPrefix(path, page.directory())) return false;
  const NameHash hash =
      HashName(list_.hash_seed(), GetFirstComponent(GetRelativePath(path, page.directory())));
  return page.first_hash() <= hash && hash <= page.last_hash();
}

std::vector<BackupParts::Frame> BackupParts::SelectFrames(const BackupSelection& selection) const {
  std::vector<Frame> frames;
  uint64_t file_frame_count = 0;
  for (const auto& [depth, position, part_index] : pages_) {
    const pb::BackupPartIndex::Page& page = indexes_[part_index].pages(position);
    const bool is_trash = IsTrashPath(page.directory());
    if ((is_trash && !selection.has_trash) || !MayContain(page, selection.path)) continue;
    const pb::BackupPartList::Part* part = &list_.parts(part_index);
    if (page.has_directories() && (is_trash || selection.has_directories))
      frames.push_back({part, &page.directories()});
    if (!page.has_files()) continue;
    const ListPart& share = selection.file_share;
    if (is_trash || (selection.has_files && file_frame_count++ % share.count == share.index))
      frames.push_back({part, &page.files()});
  }
  return frames;
}

Result<std::string> BackupParts::ReadFrame(const Frame& frame) const {
  return ReadPartFrame(directory_, *frame.part, *frame.frame);
}

}  // namespace ridgeway
