#pragma once

#include <absl/functional/function_ref.h>

#include "storage/log/format.h"

namespace ridgeway::wal {

// Returns a checkpoint of the log without using the manifest: one with `block_bytes` if there is
// any. Fails with not_found if no unpacked segment has a checkpoint. Blocks, and changes nothing.
Result<Checkpoint> FindAnyCheckpoint(FileSystem& file_system);

// The same among those that `predicate` accepts. The directory may have segments of another log.
Result<Checkpoint> FindCheckpoint(FileSystem& file_system,
                                  absl::FunctionRef<bool(const Checkpoint&)> predicate);

}  // namespace ridgeway::wal
