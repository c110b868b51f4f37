#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "base/ids.h"
#include "base/time.h"
#include "protocol/control.pb.h"
#include "ridgeway/status.h"

namespace ridgeway {

using ControlRequestSender = absl::FunctionRef<Result<pb::ControlReply>(const pb::ControlRequest&)>;

// Moves the partitions that start below `path`, whose own fragments must be on `destination`.
// Follows renamed ones for up to `timeout`. Returns the longest write pause in milliseconds.
Result<double> MigrateNestedPartitions(ControlRequestSender send_request, const std::string& path,
                                       ShardId destination, Duration timeout);

}  // namespace ridgeway
