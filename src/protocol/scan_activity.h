#pragma once

#include <cstdint>

// The encoding of pb::OpenCuts::running_scan_ids: a cut id, with a ScanActivity in the top 2 bits.
namespace ridgeway {

enum class ScanActivity : uint8_t {
  kReading,    // It has recently read from this replica.
  kIdle,       // It only sends keep-alive requests to this replica.
  kYoung,      // The last reports of the other replicas may predate it.
  kTransient,  // It has just begun, or was recently released or abandoned.
};

// No scan has cut id 0. A replica lists it for a while after it has become ready.
inline constexpr uint64_t kRecentStartMarker = 0;

inline constexpr int kScanActivityShift = 62;

constexpr uint64_t EncodeRunningScan(uint64_t cut_id, ScanActivity activity) {
  return cut_id | static_cast<uint64_t>(activity) << kScanActivityShift;
}

constexpr uint64_t DecodeScanCutId(uint64_t running_scan) {
  return running_scan & ((uint64_t{1} << kScanActivityShift) - 1);
}

constexpr ScanActivity DecodeScanActivity(uint64_t running_scan) {
  return static_cast<ScanActivity>(running_scan >> kScanActivityShift);
}

}  // namespace ridgeway
