#pragma once

#include <optional>
#include <string>
#include <vector>

#include "shard/garbage/holder_scan.h"
#include "shard/garbage/location_matcher.h"

namespace ridgeway {

// The computation of one leader's scan, in steps of about a millisecond. RunStep may run on any
// thread, and no other method meanwhile.
class VerificationJob {
 public:
  // Some entries of a page, as their shard has returned them.
  struct Chunk {
    size_t page_index = 0;
    uint64_t page_first = 0;
    pb::LocationList locations;
    std::vector<pb::SequenceRange> ranges;  // Those of `locations`, in order.
  };

  // Pins an image of `name_space`.
  explicit VerificationJob(const Namespace& name_space) : holders_(std::in_place, name_space) {}

  // Called before the first step. See HolderScan::SkipQueueEntries and LocationMatcher.
  void Configure(uint64_t first_holder_sequence, size_t page_count, uint64_t location_count,
                 uint64_t max_bytes);

  // True during a pass over the entries of all pages, which the caller gives to the steps.
  bool needs_entries() const { return phase_ == Phase::kFilter || phase_ == Phase::kCompare; }
  bool is_finished() const { return phase_ == Phase::kFinished; }

  void AddChunk(Chunk chunk) { chunks_.push_back(std::move(chunk)); }

  // `ends_pass` tells that all entries have been added since the pass began.
  void RunStep(bool ends_pass);

  // Frees the image and the filter, which takes up to tens of milliseconds.
  void ReleaseMemory();

  uint64_t GetBytes() const { return matcher_ ? matcher_->GetBytes() : 0; }

  // Estimates of the CPU time: of the last step with its reads, and of all visits of holders.
  Duration step_cost() const { return step_cost_; }
  Duration scan_cost() const { return scan_cost_; }

  // The results of a finished job. See LocationMatcher.
  std::vector<std::string>& held_bits() { return matcher_->held_bits(); }
  std::vector<pb::QueueCandidates>& held_candidates() { return matcher_->held_candidates(); }

 private:
  enum class Phase : uint8_t { kFilter, kScan, kCompare, kFinished };

  void ConsumeChunk(const Chunk& chunk);
  void ScanHolders();

  std::optional<HolderScan> holders_;  // Until the last holder.
  std::optional<LocationMatcher> matcher_;
  size_t page_count_ = 0;
  uint64_t location_count_ = 0;
  uint64_t max_bytes_ = 0;
  Phase phase_ = Phase::kFilter;
  std::vector<Chunk> chunks_;
  Duration step_cost_{};
  Duration scan_cost_{};
};

}  // namespace ridgeway
