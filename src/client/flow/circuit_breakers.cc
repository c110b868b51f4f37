#include "client/flow/circuit_breakers.h"

#include <algorithm>

#include "client/flow/backoff.h"

namespace ridgeway {
namespace {

// A node that is only slow ends the suspicion sooner, with its late answer.
constexpr Duration kMinProbeInterval = 200ms;

}  // namespace

const CircuitBreakers::Suspect* CircuitBreakers::FindSuspect(const Address& node, TimePoint now,
                                                             ShardId shard) const {
  const Suspect* found = nullptr;
  for (const Suspect& suspect : suspects_) {
    if (suspect.node != node || now - suspect.last_failed_at >= kSuspicionLifetime) continue;
    if (suspect.shard == kAllShards) return &suspect;
    if (suspect.shard == shard) found = &suspect;
  }
  return found;
}

void CircuitBreakers::RemoveSuspect(const Address& node, TimePoint now) {
  std::erase_if(suspects_, [&](const Suspect& suspect) {
    return suspect.node == node || now - suspect.last_failed_at >= kSuspicionLifetime;
  });
}

Duration CircuitBreakers::OnFailure(const Address& node, TimePoint now, ShardId shard) {
  const Suspect* const suspect = FindSuspect(node, now, shard);
  const TimePoint first_failed_at = suspect != nullptr ? suspect->first_failed_at : now;
  std::erase_if(suspects_, [&](const Suspect& other) {
    return (other.node == node && other.shard == shard) ||
           now - other.last_failed_at >= kSuspicionLifetime;
  });
  suspects_.push_back({node, shard, first_failed_at, now});
  return now - first_failed_at;
}

bool CircuitBreakers::IsProbeDue(const Address& node, TimePoint now, ShardId shard) const {
  const Suspect* const suspect = FindSuspect(node, now, shard);
  return suspect != nullptr &&
         now - suspect->last_failed_at >=
             std::max(kMinProbeInterval, GetBackoffLimit(now - suspect->first_failed_at));
}

}  // namespace ridgeway
