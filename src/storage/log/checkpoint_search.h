#pragma once

#include "storage/log/format.h"

namespace ridgeway::wal {

// Returns a checkpoint of the log without using the manifest: one with `block_bytes` if there is
// any. Fails with not_found if no unpacked segment has a checkpoint. Blocks, and changes nothing.
Result<Checkpoint> FindAnyCheckpoint(FileSystem& file_system);

}  // namespace ridgeway::wal
