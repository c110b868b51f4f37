#pragma once

#include "base/check.h"
#include "raft/core/message.h"
#include "storage/atomic_file.h"
#include "storage/node_file_names.h"
#include "storage/shared_log.h"

namespace ridgeway::raft {

// SharedLog::Open for the data directory of a Host. Omits the data of committed commands.
inline Result<std::unique_ptr<SharedLog>> OpenHostLog(EventLoop& loop, FileSystem& file_system,
                                                      SharedLogOptions options,
                                                      RecoveredLog& recovered) {
  // First, because a partial snapshot may have filled the disk.
  RIDGEWAY_RETURN_IF_ERROR(RemoveTemporaryFiles(file_system, IsNodeFileName));
  options.omitted_entry_type = static_cast<uint8_t>(EntryType::kCommand);
  return SharedLog::Open(loop, file_system, options, recovered);
}

}  // namespace ridgeway::raft
