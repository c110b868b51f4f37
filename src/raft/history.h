#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "raft/core/log_position.h"

// A history is the result of Group::GetHistory. It lets a node without a replica of the group tell
// whether a leader continues the log that it knows, or one from rolled-back disks.
namespace ridgeway::raft {

std::string EncodeHistory(std::span<const LogPosition> history);

// Returns an empty history for malformed input.
std::vector<LogPosition> DecodeHistory(std::string_view encoded);

// True if the leader with `history` lacks the committed entry at `position`. Without a rollback of
// disks, that holds only for a leader that has been replaced. It is false if `history` is empty,
// does not reach back to `position`, or is from a later incarnation.
bool LacksEntry(std::span<const LogPosition> history, LogPosition position);

}  // namespace ridgeway::raft
