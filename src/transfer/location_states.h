#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

#include "transfer/input_index.h"

namespace ridgeway {

// Why no file may get a location.
enum class LocationHazard : uint8_t { kDelivered = 1, kQueued = 2, kTrashed = 4 };

// What an import has learned about each location of its input, in one byte. Thread-safe.
class LocationStates {
 public:
  // `input` must outlive the states.
  explicit LocationStates(const InputIndex& input)
      : input_(input), flags_(input.locations().size()) {}

  const InputIndex& input() const { return input_; }

  // Notes that a file has `locations` now, as the input demands.
  void MarkWritten(std::span<const Location> locations);
  bool IsWritten(const Location& location) const;

  // Notes that a file may lose `locations` as kept ones, which enter no queue.
  void MarkMoved(std::span<const Location> locations);
  bool IsMoved(const Location& location) const;

  // Returns true if a file can lose `location` without the loss of data that the input needs. A bad
  // line may have any location.
  bool CanRelease(const Location& location) const;

  // Returns true if the import must not start, because a line without a version has `location`. A
  // line with one creates no file, so it is harmless unless it adds the location to its file.
  [[nodiscard]] bool AddHazard(const Location& location, LocationHazard hazard);

  // Fails if one of the locations that an update adds to a file has a hazard.
  Status CheckAddedLocations(std::span<const Location> locations) const;

 private:
  uint8_t GetFlags(const Location& location) const;

  const InputIndex& input_;
  std::vector<std::atomic<uint8_t>> flags_;  // By InputIndex::FindLocationIndex.
};

}  // namespace ridgeway
