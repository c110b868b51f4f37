#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>

namespace ridgeway {

// Decides how much memory a node must free. A shortage counts only after it has lasted for
// kWindowSize samples, and freeing state ends it even if the resident size does not fall.
class ShortageDetector {
 public:
  static constexpr size_t kWindowSize = 24;  // 3 s.

  struct Sample {
    int64_t state_bytes = 0;
    int64_t free_bytes = 0;  // See MemoryAccount.
    // The size of the states that the node must hold, including one that it has no space for yet.
    int64_t required_bytes = 0;
  };

  explicit ShortageDetector(uint64_t limit_bytes)
      : percent_bytes_(static_cast<int64_t>(limit_bytes / 100)) {}

  // Call this at a fixed interval. Returns the bytes to free now, or 0.
  uint64_t AddSample(const Sample& sample);

  // True if the last sample is, or may become, a part of a lasting shortage.
  bool is_near_shortage() const { return is_near_shortage_; }

  // The largest size of the states that a recent sample permitted.
  int64_t GetCapacityBytes() const;

 private:
  struct Record {
    int64_t capacity_bytes = 0;
    int64_t required_bytes = 0;
  };

  const int64_t percent_bytes_;
  std::deque<Record> window_;
  int64_t peak_state_bytes_ = 0;
  size_t remaining_active_count_ = 0;  // Of the samples in which a shortage continues the last one.
  bool is_near_shortage_ = false;
};

}  // namespace ridgeway
