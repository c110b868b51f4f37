#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "ridgeway/entry.h"

namespace ridgeway {

// The queue entries of one verification, and for each whether a holder has its location. A filter
// only saves searches, so the result is exact.
class LocationMatcher {
 public:
  // For the entries and the filter.
  static constexpr uint64_t kBytesPerLocation = 20;
  static constexpr size_t kMaxPageCount = 1 << 18;

  // Reserves memory for `max_location_count` entries.
  LocationMatcher(size_t page_count, size_t max_location_count);

  // `offset` is the entry's sequence minus the first one of its page.
  void AddEntry(size_t page_index, uint64_t offset, const Location& location);

  // Called once, between AddEntry and MarkHeld.
  void BuildIndex();

  // Returns true if an entry has one of `locations`.
  bool MarkHeld(std::span<const Location> locations);

  // By page. See pb::FinishVerification.
  const std::vector<std::string>& held_bits() const { return held_bits_; }

 private:
  struct QueueEntry {
    uint64_t object = 0;
    uint32_t server = 0;
    uint32_t position = 0;  // The page index and the offset.
  };

  std::vector<QueueEntry> entries_;  // Sorted by location.
  std::vector<uint64_t> filter_;     // Each location sets four bits of one word.
  std::vector<std::string> held_bits_;
};

}  // namespace ridgeway
