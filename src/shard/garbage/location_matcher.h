#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "protocol/garbage.pb.h"
#include "ridgeway/entry.h"
#include "shard/garbage/blocked_bloom_filter.h"

namespace ridgeway {

// Finds exactly those queue entries of one verification whose location a holder has, without
// keeping the entries. The caller passes all of them to AddEntries, and then the holders to
// AddHolders, which keeps those that pass a filter: the *matches*. Whenever the matches fill their
// memory, and after the last holder, the caller passes all entries again, to CompareEntries.
class LocationMatcher {
 public:
  // For the filter, the held bits, and a match for about every tenth entry.
  static constexpr uint64_t kBytesPerLocation = 6;

  // Takes about `max_bytes` at most. `location_count` is an upper bound of the entries.
  LocationMatcher(size_t page_count, uint64_t location_count, uint64_t max_bytes);

  void AddEntries(std::span<const Location> locations);

  // Candidates have the sequences from `first_candidate_sequence` on, in ascending order. Returns
  // false if the matches have filled their memory.
  bool AddHolders(std::span<const Location> locations,
                  std::optional<uint64_t> first_candidate_sequence = std::nullopt);

  // Called when AddHolders has returned false, and with `is_last` after the last holder. If it
  // returns true, the caller must compare all entries, and then call FinishComparison.
  bool BeginComparison(bool is_last);

  // `first_offset` is the sequence of the first entry minus the first one of its page.
  void CompareEntries(size_t page_index, uint64_t first_offset,
                      std::span<const Location> locations);

  void FinishComparison();

  uint64_t GetBytes() const { return filter_.GetBytes() + GetMatchBytes(); }

  // By page. See pb::FinishVerification.
  std::vector<std::string>& held_bits() { return held_bits_; }

  // The candidates that hold an entry.
  std::vector<pb::QueueCandidates>& held_candidates() { return held_candidates_; }

 private:
  struct Match {
    uint64_t object = 0;
    uint32_t server = 0;
    bool holds_entry = false;
  };

  struct CandidateMatch {
    uint64_t sequence = 0;
    Location location;
  };

  // A holder whose block of the filter is being prefetched.
  struct PendingProbe {
    uint64_t hash = 0;
    Location location;
  };

  uint64_t GetMatchBytes() const;
  void AddIfMatching(const PendingProbe& probe);
  Match* FindMatch(const Location& location);
  void AddHeldCandidate(uint64_t sequence);

  BlockedBloomFilter filter_;  // Of the entries.
  const uint64_t max_match_bytes_;
  std::array<PendingProbe, 16> probes_;  // A ring.
  uint64_t probe_count_ = 0;             // Since the last call of BeginComparison.
  std::vector<Match> matches_;           // Sorted and unique during a comparison.
  std::vector<CandidateMatch> candidate_matches_;
  BlockedBloomFilter match_filter_;
  std::vector<std::string> held_bits_;
  std::vector<pb::QueueCandidates> held_candidates_;
};

}  // namespace ridgeway
