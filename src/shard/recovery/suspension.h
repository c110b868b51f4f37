#pragma once

#include <cstdint>
#include <string_view>

namespace ridgeway {

// The reason for which a recovery suspends the delivery of garbage. See GarbageQueue::Suspend.
inline constexpr std::string_view kRecoverySuspension = "recover-shard";

// The queue is being enabled, and a replica may not know that yet.
inline constexpr std::string_view kStartSuspension = "enable";

// A restore has left files that share a location.
inline constexpr std::string_view kSharingSuspension = "shared-locations";

// A new shard gets the last two with its first partition. See pb::ImportIntent.
inline constexpr uint32_t kInheritedSuspensionsFeatureVersion = 6;

}  // namespace ridgeway
