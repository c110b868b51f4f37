#include "client/scans/scan_frontier.h"

#include <algorithm>

#include "base/path.h"

namespace ridgeway {
namespace {

// Each split adds a partly filled page, so small ranges stay whole.
constexpr uint64_t kMinSplitPageCount = 4;

// Name hashes are uniform, so one page predicts the rest. Without the directory's id, the parts
// could come from different directories of the same name.
uint64_t EstimatePageCount(const ScanRange& range) {
  if (range.page_hash_count == 0 || range.directory_id == 0) return 0;
  return (range.last_hash - range.hash) / range.page_hash_count;
}

}  // namespace

ScanRange GetContinuationRange(const ScanRange& range, const PageItem& continuation) {
  const ScanCursor& cursor = continuation.cursor;
  return {
      .path = JoinPath(range.path, continuation.text),
      .directory_id = cursor.directory_id,
      .hash = cursor.hash,
      .name = std::string(cursor.name),
      .last_hash = cursor.last_hash,
      .page_hash_count = continuation.text.empty() ? uint64_t{cursor.hash - range.hash} + 1 : 0};
}

ScanRange ScanFrontier::PopRange(size_t parallelism) {
  while (ranges_.size() < parallelism) {
    ScanRange& largest = *std::ranges::max_element(ranges_, {}, EstimatePageCount);
    if (EstimatePageCount(largest) < kMinSplitPageCount) break;
    ScanRange upper_half = largest;
    largest.last_hash = largest.hash + (largest.last_hash - largest.hash) / 2;
    upper_half.hash = largest.last_hash + 1;
    upper_half.name.clear();
    ranges_.push_back(std::move(upper_half));
  }
  ScanRange range = std::move(ranges_.back());
  ranges_.pop_back();
  return range;
}

}  // namespace ridgeway
