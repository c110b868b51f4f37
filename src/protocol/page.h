#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "protocol/frame.h"
#include "ridgeway/operations.h"

// The payload of a kList or kWalk reply: a sequence of items. The page covers the request's cursor
// range except for its continuations, each of which is the subject of a further request. A list
// page has entries and at most one continuation. A page may have a continuation and no entries.
namespace ridgeway {

struct WalkTotals {
  uint64_t file_count = 0;
  uint64_t directory_count = 0;
  ByteTotal size_bytes = 0;
};

struct PageItem {
  enum class Kind : uint8_t {
    kEntry = 0,         // `text` is the name of a child of the current directory.
    kDirectory = 1,     // `text` becomes the current directory.
    kContinuation = 2,  // The directory `text` remains to be scanned from `cursor`.
    kTotals = 3,        // Counts all entries that a walk page visited, whatever its filter.
    kWalkRoot = 4,      // In a walk's first page: `cursor.directory_id` is the id of its root.
    // A kEntry that a string with its attribute block follows. It is decoded as kEntry.
    kEntryWithAttributes = 5,
  };

  Kind kind = Kind::kEntry;
  // A directory is relative to the request's path. The first current directory is "".
  std::string_view text;
  Entry entry;
  ScanCursor cursor;
  WalkTotals totals;
};

void AppendPageEntry(std::string_view name, const Entry& entry, std::string& page,
                     uint64_t version_base = 0, bool includes_attributes = true);
void AppendPageDirectory(std::string_view relative_path, std::string& page);
void AppendPageContinuation(std::string_view relative_path, const ScanCursor& cursor,
                            std::string& page);
void AppendPageTotals(const WalkTotals& totals, std::string& page);
void AppendPageWalkRoot(EntryId directory_id, std::string& page);

// Returns false on malformed input.
bool DecodePageItem(ByteReader& reader, PageItem& item);

}  // namespace ridgeway
