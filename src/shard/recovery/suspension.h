#pragma once

#include <cstdint>
#include <string_view>

namespace ridgeway {

// The reason for which a recovery suspends the delivery of garbage. See GarbageQueue::Suspend.
inline constexpr std::string_view kRecoverySuspension = "recover-shard";

// The queue has got its first settings, and a replica may lack them.
inline constexpr std::string_view kStartSuspension = "first-settings";

// A restore has left files that share a location.
inline constexpr std::string_view kSharingSuspension = "shared-locations";

// A new shard gets the last two with its first partition. See pb::ImportIntent.
inline constexpr uint32_t kInheritedSuspensionsFeatureVersion = 6;

}  // namespace ridgeway
