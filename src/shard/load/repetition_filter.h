#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <utility>

#include "base/name_hash.h"

namespace ridgeway {

// Tells whether a key is among the last kWindowSize keys of a stream. It has no false negative, and
// about 6% false positives.
class RepetitionFilter {
 public:
  static constexpr uint16_t kWindowSize = 256;

  // Appends `key` to the stream. Returns true if it may repeat a key of the window.
  bool AddKey(std::string_view key) {
    uint16_t& last_position = last_positions_[HashName(/*seed=*/0, key) % last_positions_.size()];
    ++position_;
    return static_cast<uint16_t>(position_ - std::exchange(last_position, position_)) <=
           kWindowSize;
  }

 private:
  uint16_t position_ = kWindowSize;  // Wraps around.
  std::array<uint16_t, size_t{16} * kWindowSize> last_positions_{};
};

}  // namespace ridgeway
