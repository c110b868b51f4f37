#include "namespace/operations/scan.h"

#include <algorithm>

#include "protocol/page.h"

namespace ridgeway {
namespace {

// A page ends after the entry that passes either limit, which keeps one time slice near 100 us.
// With the largest entry and a route correction, the reply stays below kMaxReplyFrameBytes.
constexpr size_t kPageBytes = 24 << 10;
constexpr size_t kMaxVisitedCount = 2048;
// The client prefixes each item of a page with the request's path.
constexpr size_t kMaxExpandedBytes = kMaxVisitedCount * kMaxPathBytes;
constexpr size_t kMaxRelativePathBytes = 1024;
constexpr size_t kContinuationOverheadBytes = kMaxNameBytes + 32;
// In entries: the descent to a directory's first page.
constexpr size_t kDirectoryCost = 4;
// Decoding this many locations costs as much as an entry, even if the page omits them.
constexpr size_t kLocationsPerEntryCost = 8;

class PageScanner {
 public:
  PageScanner(const Namespace& name_space, const Request& request, std::string& page,
              std::span<const NameHash> deferred_hashes)
      : name_space_(name_space),
        request_(request),
        page_(page),
        deferred_hashes_(deferred_hashes),
        name_prefix_(request.extensions.GetField(kNamePrefixExtension).value_or("")),
        remaining_entry_count_(request.max_entry_count == 0 ? SIZE_MAX : request.max_entry_count) {}

  // Scans the directory `path_` from `cursor` up to `last_hash`. Returns false if the page filled
  // up first; a continuation then covers the rest of `cursor`.
  bool ScanDirectory(DirectoryKey directory, const ScanCursor& cursor, NameHash last_hash) {
    const size_t continuation_bytes = path_.size() + kContinuationOverheadBytes;
    reserved_bytes_ += continuation_bytes;
    bool finished = true;
    name_space_.tree().Scan(
        {directory, cursor.hash, cursor.name}, last_hash,
        [&](const EntryKey& key, const StoredEntry& entry) {
          VisitEntry(key.name, entry);
          if (!IsFull() || IsLastEntry(key, last_hash)) return true;
          AppendPageContinuation(path_, {cursor.directory_id, key.hash, key.name, cursor.last_hash},
                                 page_);
          return finished = false;
        },
        [this](const StoredEntry& entry) { return CountEntry(entry.attributes); });
    // A full page must stay full while the scans of the ancestors end.
    if (!IsFull()) reserved_bytes_ -= continuation_bytes;
    return finished;
  }

  const WalkTotals& totals() const { return totals_; }
  size_t visited_count() const { return visited_count_; }

 private:
  bool IsFull() const {
    return remaining_entry_count_ == 0 || visited_count_ >= kMaxVisitedCount ||
           visited_count_ * request_.path.size() >= kMaxExpandedBytes ||
           page_.size() + reserved_bytes_ >= kPageBytes;
  }

  // Without this test, a full page would leave an empty continuation for each level of a chain of
  // directories.
  bool IsLastEntry(const EntryKey& key, NameHash last_hash) const {
    bool is_last = true;
    name_space_.tree().Scan(key, last_hash,
                            [&](const EntryKey&, const StoredEntry&) { return is_last = false; });
    return is_last;
  }

  bool IsSelected(const Entry& entry) const {
    using enum WalkFilter;
    const WalkFilter filter = request_.filter;
    if (filter == kAllEntries || filter == kTotalsOnly) return filter == kAllEntries;
    if (filter == kLinks) return entry.is_symlink();
    if (entry.is_directory()) return filter != kFilesOnServer;
    if (filter == kDirectories) return false;
    return std::ranges::any_of(entry.locations, [&](const Location& location) {
      return location.server == request_.server;
    });
  }

  // Returns true if the entry's name is needed: for the page, a subdirectory or a continuation.
  bool CountEntry(const Entry& entry) {
    visited_count_ += 1 + entry.locations.size() / kLocationsPerEntryCost;
    ++(entry.is_directory() ? totals_.directory_count : totals_.file_count);
    totals_.size_bytes += entry.size;
    return IsSelected(entry) || entry.is_directory() || IsFull();
  }

  void VisitEntry(std::string_view name, const StoredEntry& entry) {
    const Entry& attributes = entry.attributes;
    if (IsSelected(attributes) && name.starts_with(name_prefix_)) {
      if (!is_path_current_) AppendPageDirectory(path_, page_);
      is_path_current_ = true;
      AppendPageEntry(name, attributes, page_, name_space_.GetVersionBase(attributes.id),
                      request_.accepts_attributes);
      --remaining_entry_count_;
    }
    if (attributes.is_directory() && request_.operation == Operation::kWalk) {
      VisitSubdirectory(name, entry);
    }
  }

  bool IsDeferred(std::string_view name) const {
    return path_.empty() && !deferred_hashes_.empty() &&
           std::ranges::binary_search(deferred_hashes_, HashName(name_space_.hash_seed(), name));
  }

  void VisitSubdirectory(std::string_view name, const StoredEntry& entry) {
    const bool is_deferred = entry.delegated || IsDeferred(name);
    const size_t parent_size = path_.size();
    path_.append(path_.empty() ? "" : "/").append(name);
    const ScanCursor cursor{.directory_id = entry.attributes.id};
    if (is_deferred || IsFull() || path_.size() > kMaxRelativePathBytes) {
      AppendPageContinuation(path_, cursor, page_);
    } else {
      visited_count_ += kDirectoryCost;
      is_path_current_ = false;
      ScanDirectory(entry.children_key, cursor, kMaxNameHash);
      is_path_current_ = false;
    }
    path_.resize(parent_size);
  }

  const Namespace& name_space_;
  const Request& request_;
  std::string& page_;
  const std::span<const NameHash> deferred_hashes_;
  const std::string_view name_prefix_;
  std::string path_;  // Relative to the request's path.
  bool is_path_current_ = true;
  size_t remaining_entry_count_;
  size_t reserved_bytes_ = 0;
  size_t visited_count_ = 0;
  WalkTotals totals_;
};

}  // namespace

size_t ScanPage(const Namespace& name_space, const EntryRange& directory, EntryId directory_id,
                const Request& request, std::string& page,
                std::span<const NameHash> deferred_hashes) {
  ScanCursor cursor = request.cursor;
  cursor.directory_id = directory_id;
  const NameHash last_hash = std::min(cursor.last_hash, directory.range.last);
  PageScanner scanner(name_space, request, page, deferred_hashes);
  if (scanner.ScanDirectory(directory.directory, cursor, last_hash) &&
      last_hash < cursor.last_hash) {
    AppendPageContinuation("", {directory_id, last_hash + 1, "", cursor.last_hash}, page);
  }
  if (request.operation == Operation::kWalk) {
    AppendPageTotals(scanner.totals(), page);
    if (request.cursor.directory_id == 0) AppendPageWalkRoot(directory_id, page);
  }
  return scanner.visited_count();
}

EntryRange GetOwnedRange(const Resolution& resolution) {
  const bool is_boundary = resolution.directory_id == resolution.partition->directory_id;
  return {resolution.directory_key, is_boundary ? resolution.partition->range : HashRange()};
}

}  // namespace ridgeway
