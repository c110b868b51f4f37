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
// It is made and destroyed on the event loop, and may be read on any one thread.
class HolderScan {
 public:
  // Returns true if a verified entry has one of the locations.
  using HolderVisitor = absl::FunctionRef<bool(std::span<const Location>)>;

  explicit HolderScan(const Namespace& name_space);

  const pb::GarbageQueueHeader& queue_header() const { return queue_.header(); }

  // Only the queue entries from `sequence` on are holders. Called before the first page.
  void SkipQueueEntries(uint64_t sequence) { queue_sequence_ = sequence; }

  // Takes a few milliseconds. Returns false after the last page.
  bool ScanPage(HolderVisitor visit);

  // The candidates so far for which the visitor has returned true.
  const std::vector<pb::QueueCandidates>& held_candidates() const { return held_candidates_; }

  // An estimate of the CPU time of the pages so far.
  Duration GetCost() const;

 private:
  bool IsPageFull() const { return cost_ >= page_end_cost_; }
  void ScanFiles(HolderVisitor visit);
  void ScanCandidates(HolderVisitor visit);
  void AddHeldCandidate(uint64_t sequence);
  void ScanQueue(HolderVisitor visit);

  EntryTree tree_;
  std::vector<EntryRange> roots_;
  std::optional<SubtreeReader> reader_;
  GarbageQueue queue_;
  CandidateQueue candidates_;
  uint64_t queue_sequence_ = 0;
  uint64_t candidate_sequence_ = 0;
  std::vector<pb::QueueCandidates> held_candidates_;
  uint64_t cost_ = 0;  // In locations.
  uint64_t page_end_cost_ = 0;
};

}  // namespace ridgeway
