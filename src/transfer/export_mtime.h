#pragma once

#include <cstdint>
#include <optional>

#include "admin/session.h"

// The lines of an export have no date, so that equal trees give equal files. Its file's mtime is
// the cluster's issue time at its start instead. Fixed digits below the millisecond distinguish
// that mtime from the later one of a copy, or of a file that another program has written.
namespace ridgeway {

inline constexpr int64_t kExportMtimeModulusNs = 1'000'000;
inline constexpr int64_t kExportMtimeRemainderNs = 271'828;

// Returns the latest time up to `start_time_ns` for which IsExportMtime holds.
constexpr int64_t MakeExportMtimeNs(int64_t start_time_ns) {
  return start_time_ns - (start_time_ns - kExportMtimeRemainderNs) % kExportMtimeModulusNs;
}

constexpr bool IsExportMtime(int64_t mtime_ns) {
  return mtime_ns % kExportMtimeModulusNs == kExportMtimeRemainderNs;
}

// The clock of the releases. Returns nothing if the node that answers does not know it.
Result<std::optional<int64_t>> FetchIssueTimeNs(Session& session);

}  // namespace ridgeway
