#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "protocol/frame.h"
#include "protocol/page.h"

namespace ridgeway {

// The part of one directory that a scan has yet to request. The owning form of a ScanCursor.
struct ScanRange {
  std::string path;
  EntryId directory_id = 0;
  NameHash hash = 0;
  std::string name;
  NameHash last_hash = kMaxNameHash;
  // How many hashes the previous page of this directory covered. 0 before its first page.
  uint64_t page_hash_count = 0;
  uint32_t miss_count = 0;  // Of the requests that did not find the directory at `path`.
  // After a miss, the ancestor whose child is checked next: the size of its path, or else 0.
  uint32_t ancestor_path_bytes = 0;
  EntryId ancestor_id = 0;
};

// The range of `continuation`, an item of the page that was requested for `range`.
ScanRange GetContinuationRange(const ScanRange& range, const PageItem& continuation);

// The ranges that remain of a scan. It is a stack, so it grows with the depth of the tree and not
// with its size.
class ScanFrontier {
 public:
  bool IsEmpty() const { return ranges_.empty(); }
  void PushRange(ScanRange range) { ranges_.push_back(std::move(range)); }

  // Requires a range. First splits ranges of several pages until there are `parallelism` ranges.
  ScanRange PopRange(size_t parallelism);

 private:
  std::vector<ScanRange> ranges_;
};

}  // namespace ridgeway
