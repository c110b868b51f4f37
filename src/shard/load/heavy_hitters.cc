#include "shard/load/heavy_hitters.h"

#include <algorithm>

namespace ridgeway {

void HeavyHitters::Add(std::string_view key, const RequestRates& sample) {
  Slot& slot = AcquireSlot(key);
  slot.rank += sample.cpu;
  slot.rates.Add(sample);
  slot.write_sample_count += sample.write_frames_per_second > 0;
}

double HeavyHitters::EstimateWriteFrameRate(std::string_view key) const {
  const auto found = std::ranges::find(slots_, key, &Slot::key);
  return found == slots_.end() ? 0 : found->EstimateWriteFrameRate();
}

// The two limits keep sampling noise, and a burst of a few hundred writes, from counting as a rate.
double HeavyHitters::Slot::EstimateWriteFrameRate() const {
  constexpr uint64_t kMinSampleCount = 12;
  constexpr double kMinObservedWeight = 0.25;
  if (write_sample_count < kMinSampleCount) return rates.write_frames_per_second;
  return rates.write_frames_per_second / std::max(1 - unobserved_weight, kMinObservedWeight);
}

HeavyHitters::Slot& HeavyHitters::AcquireSlot(std::string_view key) {
  const auto found = std::ranges::find(slots_, key, &Slot::key);
  if (found != slots_.end()) return *found;
  Slot& slot = slots_.size() < kSlotCount ? slots_.emplace_back()
                                          : *std::ranges::min_element(slots_, {}, &Slot::rank);
  slot.key.assign(key);
  slot.rates = {};
  slot.write_sample_count = 0;
  slot.unobserved_weight = 1;
  return slot;
}

void HeavyHitters::Scale(double factor) {
  constexpr double kNegligibleCpu = 1e-9;
  for (Slot& slot : slots_) {
    slot.rank *= factor;
    slot.unobserved_weight *= factor;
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
    key.set_write_frames_per_second(slot->EstimateWriteFrameRate());
  }
}

}  // namespace ridgeway
