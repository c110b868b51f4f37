#pragma once

#include <cstdint>
#include <optional>

#include "admin/session.h"

// The lines of an export have no date, so that equal trees give equal files. Its file's mtime is
// the cluster's issue time at its start instead. Digits below the millisecond, which are specific
// to the cluster, distinguish that mtime from the later one of a copy, of a file that another
// program has written, and of another cluster's export, which may have files that this one freed.
namespace ridgeway {

struct ExportClock {
  // Returns the latest time up to `start_time_ns` for which IsExportMtime holds.
  int64_t MakeExportMtimeNs(int64_t start_time_ns) const {
    return start_time_ns - (start_time_ns - remainder_ns) % kModulusNs;
  }

  bool IsExportMtime(int64_t mtime_ns) const { return mtime_ns % kModulusNs == remainder_ns; }

  static constexpr int64_t kModulusNs = 1'000'000;

  // The clock of the releases. Absent if the node that has answered does not know it.
  std::optional<int64_t> issue_time_ns;
  int64_t remainder_ns = 1;  // Odd, so that no rounded time has it.
};

Result<ExportClock> FetchExportClock(Session& session);

}  // namespace ridgeway
