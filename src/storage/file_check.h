#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>

#include "ridgeway/status.h"

namespace ridgeway {

// A longer read would delay the commits on the same disk.
inline constexpr size_t kFileCheckStepBytes = 256 << 10;

// Reads one file of a running node back from the disk, and verifies its checksums.
struct FileCheck {
  uint64_t size_bytes = 0;

  // Blocks, and runs on BackgroundExecutor::kBulk, which also replaces and removes the files. Reads
  // about kFileCheckStepBytes, and returns true while more remains. A failed step may be repeated.
  absl::AnyInvocable<Result<bool>()> run_step;

  // Runs on the event loop, with the error of a step. Records the damage and starts the repair,
  // unless the file has become obsolete since the check was created.
  absl::AnyInvocable<void(const Status&)> report_failure;
};

}  // namespace ridgeway
