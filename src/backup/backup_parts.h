#pragma once

#include <string>
#include <vector>

#include "protocol/backup_parts.pb.h"
#include "ridgeway/operations.h"
#include "ridgeway/status.h"

namespace ridgeway {

// What a reader needs of a backup in parts. It may get further entries.
struct BackupSelection {
  std::string path = "/";  // With "/", the trash too.
  bool has_directories = true;
  bool has_files = true;
  bool has_trash = true;  // The two above apply to the live entries.
  ListPart file_share;    // Of the live files.
};

// The indexes of all parts of a backup, at about 200 bytes for each 5,000 entries. Immutable.
class BackupParts {
 public:
  struct Frame {
    const pb::BackupPartList::Part* part;
    const pb::BackupFrame* frame;
  };

  // Fails unless every part exists with its size and its index.
  static Result<std::shared_ptr<const BackupParts>> Load(std::string directory,
                                                         pb::BackupPartList list);

  uint32_t backup_id() const { return list_.backup_id(); }
  uint64_t size_bytes() const;

  // In an order in which each directory's record precedes those of its children.
  std::vector<Frame> SelectFrames(const BackupSelection& selection) const;

  // Returns a block of records.
  Result<std::string> ReadFrame(const Frame& frame) const;

 private:
  struct Page {
    size_t depth = 0;
    int position = 0;  // In its part.
    int part_index = 0;

    auto operator<=>(const Page&) const = default;  // NOLINT(modernize-use-nullptr)
  };

  bool MayContain(const pb::BackupPartIndex::Page& page, std::string_view path) const;

  std::string directory_;
  pb::BackupPartList list_;
  std::vector<pb::BackupPartIndex> indexes_;
  std::vector<Page> pages_;  // Sorted.
};

}  // namespace ridgeway
