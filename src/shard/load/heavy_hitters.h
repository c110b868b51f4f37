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

  void Scale(double factor);

  // Appends up to `max_count` keys with at least `min_cpu`, in descending order of CPU.
  void AppendTop(size_t max_count, double min_cpu,
                 google::protobuf::RepeatedPtrField<pb::HotKey>& keys) const;

 private:
  struct Slot {
    std::string key;
    double rank = 0;  // `rates.cpu`, plus the rank of the key that this one evicted.
    RequestRates rates;
  };

  Slot& AcquireSlot(std::string_view key);

  std::vector<Slot> slots_;
};

}  // namespace ridgeway
