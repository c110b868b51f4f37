#include "client/flow/circuit_breakers.h"

#include <algorithm>

#include "client/flow/backoff.h"

namespace ridgeway {
namespace {

// A node that is only slow ends the suspicion sooner, with its late answer.
constexpr Duration kMinProbeInterval = 200ms;

}  // namespace

const CircuitBreakers::Suspect* CircuitBreakers::FindSuspect(const Address& node,
                                                             TimePoint now) const {
  const auto suspect = std::ranges::find(suspects_, node, &Suspect::node);
  return suspect != suspects_.end() && now - suspect->last_failed_at < kSuspicionLifetime
             ? &*suspect
             : nullptr;
}

void CircuitBreakers::RemoveSuspect(const Address& node, TimePoint now) {
  std::erase_if(suspects_, [&](const Suspect& suspect) {
    return suspect.node == node || now - suspect.last_failed_at >= kSuspicionLifetime;
  });
}

Duration CircuitBreakers::OnFailure(const Address& node, TimePoint now) {
  const Suspect* const suspect = FindSuspect(node, now);
  const TimePoint first_failed_at = suspect != nullptr ? suspect->first_failed_at : now;
  RemoveSuspect(node, now);
  suspects_.push_back({node, first_failed_at, now});
  return now - first_failed_at;
}

bool CircuitBreakers::IsProbeDue(const Address& node, TimePoint now) const {
  const Suspect* const suspect = FindSuspect(node, now);
  return suspect != nullptr &&
         now - suspect->last_failed_at >=
             std::max(kMinProbeInterval, GetBackoffLimit(now - suspect->first_failed_at));
}

}  // namespace ridgeway
