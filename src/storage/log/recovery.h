#pragma once

#include "storage/log/index.h"
#include "storage/log/position_file.h"
#include "storage/log/reserve_file.h"
#include "storage/log/segment_pool.h"

namespace ridgeway::wal {

// An open log after its boot batch.
struct LogState {
  Manifest manifest;
  SegmentFiles files;
  Index index;
  uint64_t position = 0;
  std::unique_ptr<PositionFile> position_file;  // Null if the file system needs none.
};

// Implements the blocking part of SharedLog::Open. `new_manifest` is for a directory with no log.
Result<LogState> RecoverLog(FileSystem& file_system, const SharedLogOptions& options,
                            const Manifest& new_manifest, ReserveFile& reserve_file,
                            RecoveredLog& recovered);

}  // namespace ridgeway::wal
