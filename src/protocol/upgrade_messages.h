#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/control.pb.h"

namespace ridgeway {

// A node of release 0.2.0 sets only the legacy field.
inline uint32_t GetNewestFeatureVersion(const pb::NodeProcess& process) {
  return std::max(process.newest_feature_version(), process.legacy_newest_feature_version());
}

// A controller of release 0.2.0 does not know ControlRequest.set_upgrade_hold, but it appends any
// number to ClusterSettings.prepared_revocations and keeps it. So a hold before the upgrade is
// stored there, as a marker. A marker is even and below 10^19, so it is no certificate's serial.
struct UpgradeHoldMarker {
  static constexpr uint64_t kPrefix = 0x484c44;
  static constexpr int kPrefixShift = 40;
  static constexpr uint64_t kHeldBit = 2;

  // The list has no duplicates, so each request needs its own `random_id`.
  static uint64_t Encode(bool is_held, uint32_t random_id) {
    return kPrefix << kPrefixShift | uint64_t{random_id} << 2 | (is_held ? kHeldBit : 0);
  }

  static bool IsMarker(uint64_t serial) {
    return serial >> kPrefixShift == kPrefix && serial % 2 == 0;
  }
  static bool IsHeld(uint64_t marker) { return (marker & kHeldBit) != 0; }
};

}  // namespace ridgeway
