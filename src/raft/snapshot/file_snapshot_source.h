#pragma once

#include <memory>

#include "raft/snapshot/snapshot_header.h"
#include "raft/state_machine.h"
#include "runtime/file_system.h"

namespace ridgeway::raft {

// Reads the snapshot file of `header.group`, and so pins no memory. Its first read fails with
// unavailable if a file with another header has replaced that one.
std::unique_ptr<SnapshotSource> CreateFileSnapshotSource(FileSystem& file_system,
                                                         const SnapshotHeader& header);

}  // namespace ridgeway::raft
