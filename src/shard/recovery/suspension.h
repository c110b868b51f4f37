#pragma once

#include <cstdint>
#include <string_view>

namespace ridgeway {

// The reason for which a recovery suspends the delivery of garbage. See GarbageQueue::Suspend.
inline constexpr std::string_view kRecoverySuspension = "recover-shard";

// The queue has got its first settings, and a replica may lack them.
inline constexpr std::string_view kStartSuspension = "first-settings";

// Exists during the searches of 'garbage disable', whose cuts a leader keeps. See CutStore.
inline constexpr std::string_view kDisableSuspension = "disable";

// A restore has left files that share a location.
inline constexpr std::string_view kSharingSuspension = "shared-locations";

// Starts the reason of each running or interrupted restore.
inline constexpr std::string_view kRestorePrefix = "restore-";

// The restores that found no room for a suspension of their own share this one, so none ends it.
inline constexpr std::string_view kRestoreOverflowSuspension = "restore-overflow";

// No suspension has this reason. A `resume` command with it restarts the delay of the backlog, from
// kDelayRestartFeatureVersion on.
inline constexpr std::string_view kDelayRestartReason = "restart-delay";

inline constexpr uint32_t kDelayRestartFeatureVersion = 6;
inline constexpr uint32_t kInheritedSuspensionsFeatureVersion = 6;

// True if a new shard gets `reason` with its first partition. See pb::ImportIntent.
constexpr bool IsSuspensionInherited(std::string_view reason) {
  return reason == kStartSuspension || reason == kSharingSuspension ||
         reason.starts_with(kRestorePrefix);
}

}  // namespace ridgeway
