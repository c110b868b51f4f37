#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <vector>

#include "base/time.h"
#include "namespace/namespace.h"
#include "namespace/subtree_reader.h"

namespace ridgeway {

// Visits the *holders* in an image of one shard: whatever has a location and will queue it later,
// or has it in an entry that is not verified with the others. These are the live and the trashed
// files, the removed trees that are not queued yet, the candidates, and the later queue entries.
//
// The old copy of a migration or a rename, and a tree that was removed with the queue off, never
// queue their locations. As holders they would leak them, so the scan starts at the partitions.
//
// The image pins the tree's pages, and copies only the roots and the two queues' unflushed state.
// It is made on the event loop, and may be read and destroyed on any one thread.
class HolderScan {
 public:
  // Gets the sequence of the first location if they are candidates. Returning false ends the page.
  using HolderVisitor = absl::FunctionRef<bool(std::span<const Location>,
                                               std::optional<uint64_t> first_candidate_sequence)>;

  explicit HolderScan(const Namespace& name_space);

  // Only the queue entries from `sequence` on are holders. Called before the first page.
  void SkipQueueEntries(uint64_t sequence) { queue_sequence_ = sequence; }

  // Takes about a millisecond. Returns false after the last page.
  bool ScanPage(HolderVisitor visit);

  // An estimate of the CPU time of the pages so far.
  Duration GetCost() const;

 private:
  bool IsPageFull() const { return cost_ >= page_end_cost_; }
  void AddCost(size_t location_count, bool continues);
  void ScanFiles(HolderVisitor visit);
  void ScanCandidates(HolderVisitor visit);
  void ScanQueue(HolderVisitor visit);

  EntryTree tree_;
  std::vector<EntryRange> roots_;
  std::optional<SubtreeReader> reader_;
  GarbageQueue queue_;
  CandidateQueue candidates_;
  uint64_t queue_sequence_ = 0;
  uint64_t candidate_sequence_ = 0;
  uint64_t cost_ = 0;  // In locations.
  uint64_t page_end_cost_ = 0;
};

}  // namespace ridgeway
