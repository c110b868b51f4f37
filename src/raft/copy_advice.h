#pragma once

#include <string_view>

namespace ridgeway::raft {

// What the log, /health and the status tell the operator of a node with an unverified copy.
inline constexpr std::string_view kUnverifiedCopyAdvice =
    "start the other nodes with their original disks, or, if the copy has the node's latest state, "
    "stop the node and run `ridgewayd --config FILE --accept-copy`";

}  // namespace ridgeway::raft
