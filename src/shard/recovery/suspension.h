#pragma once

#include <string_view>

namespace ridgeway {

// The reason for which a recovery suspends the delivery of garbage. See GarbageQueue::Suspend.
inline constexpr std::string_view kRecoverySuspension = "recover-shard";

}  // namespace ridgeway
