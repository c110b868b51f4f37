#pragma once

#include "protocol/shard.pb.h"
#include "shard/shard_context.h"

// A leader's part in the disputes of controller/ownership_auditor.h.
namespace ridgeway {

// Omits the paths that exceed kMaxPathBytes. Has no `ownership` if that would not fit a message.
pb::ShardAdminReply DescribeOwnership(const ShardContext& context);

// Returns the command that takes the shard offline in its present incarnation.
pb::ShardCommand CreateOfflineCommand(const ShardContext& context);

}  // namespace ridgeway
