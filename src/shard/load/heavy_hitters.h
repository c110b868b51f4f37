#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "shard/load/request_rates.h"

namespace ridgeway {

// A Space-Saving sketch ranked by CPU. It retains every key with more than 1/kSlotCount of the
// total. A key's rates count only the samples since it took its slot, so they are lower bounds.
class HeavyHitters {
 public:
  static constexpr size_t kSlotCount = 32;

  void Add(std::string_view key, const RequestRates& sample);

  // Unlike the other rates, this one is corrected for the key's age, so that a burst of writes to a
  // new directory is detected in a fraction of the decay time. AppendTop reports it too.
  double EstimateWriteFrameRate(std::string_view key) const;

  void Scale(double factor);

  // Appends up to `max_count` keys with at least `min_cpu`, in descending order of CPU.
  void AppendTop(size_t max_count, double min_cpu,
                 google::protobuf::RepeatedPtrField<pb::HotKey>& keys) const;

 private:
  struct Slot {
    std::string key;
    double rank = 0;  // `rates.cpu`, plus the rank of the key that this one evicted.
    RequestRates rates;
    uint64_t write_sample_count = 0;
    double unobserved_weight =
        1;  // Of the time before the key took the slot, in a decayed average.

    double EstimateWriteFrameRate() const;
  };

  Slot& AcquireSlot(std::string_view key);

  std::vector<Slot> slots_;
};

}  // namespace ridgeway
