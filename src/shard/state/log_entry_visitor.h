#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

#include "protocol/shard.pb.h"

namespace ridgeway {

// Decodes a shard's log entry without applying it. Visits its command, or each path that one of its
// client writes names. Returns false if this release cannot decode it.
bool VisitLogEntry(std::string_view entry,
                   absl::FunctionRef<void(std::string_view)> visit_written_path,
                   absl::FunctionRef<void(const pb::ShardCommand&)> visit_command);

}  // namespace ridgeway
