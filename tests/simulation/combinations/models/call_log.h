#pragma once

#include <vector>

#include "simulation/combinations/world.h"

namespace ridgeway::simulation {

// The calls that can explain a change of a shard.
class CallLog {
 public:
  explicit CallLog(World& world) : world_(world) {
    world.clients().call_ended.Subscribe([this](const CallRecord& call) {
      if (call.status.ok()) successful_calls_.emplace_back(world_.Now(), call).second.value.reset();
      if (call.status.code() == ErrorCode::kOutcomeUnknown) calls_in_doubt_.push_back(call);
    });
  }

  // True if `matches` holds for a call that may have taken effect after `start`.
  bool HasPossibleCause(TimePoint start, absl::FunctionRef<bool(const CallRecord&)> matches) const {
    for (auto call = successful_calls_.rbegin();
         call != successful_calls_.rend() && call->first >= start; ++call) {
      if (matches(call->second)) return true;
    }
    return std::ranges::any_of(world_.clients().pending_calls(), matches) ||
           std::ranges::any_of(calls_in_doubt_, matches);
  }

 private:
  World& world_;
  std::vector<std::pair<TimePoint, CallRecord>> successful_calls_;  // With their end times.
  std::vector<CallRecord> calls_in_doubt_;
};

}  // namespace ridgeway::simulation
