#include "runtime/flood_detector.h"

#include <algorithm>

namespace ridgeway {
namespace {

// A burst, or the backlog of a short stall, drains within this time.
constexpr Duration kWindowLength = 20ms;
// A credential that is alone in its queue delays no other yet, and a change of the steering program
// interrupts every core. So it counts as a flood only after half a second.
constexpr size_t kSoleCredentialWindowCount = 25;
constexpr Duration kFloodLifetime = 2s;
constexpr size_t kMaxFloodCount = 8;
// A flood has at least the inverse of this as its share of a backlog.
constexpr size_t kShareDivisor = 4;

}  // namespace

bool FloodDetector::ObserveBatch(TimePoint now, Lane lane, const DatagramSource::Batch& batch) {
  bool has_changed =
      std::erase_if(floods_, [now](const Flood& flood) { return now >= flood.expiry; }) > 0;
  Window& window = windows_[static_cast<size_t>(lane)];
  const bool has_backlog = batch.datagram_count == ReceiveQueue::kBatchSize;
  if (has_backlog) {
    if (window.request_count == 0) window.start_time = now;
    for (const CredentialKey key : batch.credential_keys) ++window.request_counts[key];
    window.request_count += batch.credential_keys.size();
    if (now < window.start_time + kWindowLength) return has_changed;
    has_changed |= EvaluateWindow(now, lane, window);
  }
  window.earlier_window_count = has_backlog ? window.earlier_window_count + 1 : 0;
  if (std::exchange(window.request_count, 0) > 0) window.request_counts.clear();
  return has_changed;
}

// Returns true if it has added a flood.
bool FloodDetector::EvaluateWindow(TimePoint now, Lane lane, const Window& window) {
  std::pair<size_t, CredentialKey> largest;
  for (const auto& [key, request_count] : window.request_counts) {
    if (request_count * kShareDivisor < window.request_count) continue;
    const auto flood = std::ranges::find(floods_, key, &Flood::key);
    if (flood != floods_.end()) {
      flood->expiry = now + kFloodLifetime;
    } else {
      largest = std::max(largest, {request_count, key});
    }
  }
  const bool may_delay_others =
      window.request_counts.size() > 1 ||
      (lane == Lane::kMain && window.earlier_window_count >= kSoleCredentialWindowCount);
  // During a flood, other credentials remain in the main queue only from before its detection.
  if (largest.first == 0 || !may_delay_others || (lane == Lane::kMain && HasFlood()) ||
      floods_.size() == kMaxFloodCount) {
    return false;
  }
  floods_.push_back({largest.second, now + kFloodLifetime});
  return true;
}

bool FloodDetector::IsFlooding(CredentialKey key) const {
  return std::ranges::count(floods_, key, &Flood::key) > 0;
}

std::vector<CredentialKey> FloodDetector::ListFloodingKeys() const {
  std::vector<CredentialKey> keys(floods_.size());
  std::ranges::transform(floods_, keys.begin(), &Flood::key);
  return keys;
}

}  // namespace ridgeway
