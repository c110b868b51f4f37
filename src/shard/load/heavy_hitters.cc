#include "shard/load/heavy_hitters.h"

#include <algorithm>

namespace ridgeway {

void HeavyHitters::Add(std::string_view key, const RequestRates& sample) {
  Slot& slot = AcquireSlot(key);
  slot.rank += sample.cpu;
  slot.rates.Add(sample);
}

HeavyHitters::Slot& HeavyHitters::AcquireSlot(std::string_view key) {
  const auto found = std::ranges::find(slots_, key, &Slot::key);
  if (found != slots_.end()) return *found;
  Slot& slot = slots_.size() < kSlotCount ? slots_.emplace_back()
                                          : *std::ranges::min_element(slots_, {}, &Slot::rank);
  slot.key.assign(key);
  slot.rates = {};
  return slot;
}

void HeavyHitters::Scale(double factor) {
  constexpr double kNegligibleCpu = 1e-9;
  for (Slot& slot : slots_) {
    slot.rank *= factor;
    slot.rates.Scale(factor);
  }
  std::erase_if(slots_, [](const Slot& slot) { return slot.rates.cpu < kNegligibleCpu; });
}

void HeavyHitters::AppendTop(size_t max_count, double min_cpu,
                             google::protobuf::RepeatedPtrField<pb::HotKey>& keys) const {
  std::vector<const Slot*> top;
  for (const Slot& slot : slots_) {
    if (slot.rates.cpu >= min_cpu) top.push_back(&slot);
  }
  std::ranges::stable_sort(top, std::greater(), [](const Slot* slot) { return slot->rates.cpu; });
  top.resize(std::min(top.size(), max_count));
  for (const Slot* slot : top) {
    pb::HotKey& key = *keys.Add();
    key.set_key(slot->key);
    slot->rates.CopyTo(key);
  }
}

}  // namespace ridgeway
