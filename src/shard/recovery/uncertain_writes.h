#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "protocol/recovery.pb.h"

namespace ridgeway {

struct ShardState;

inline constexpr uint32_t kUncertainWritesFeatureVersion = 6;
inline constexpr size_t kMaxUncertainPathBytes = 1 << 20;

// Describes the log entries `commands` that follow `state`, or returns nothing if they have no
// write. Replaces the deepest paths by their parents until all fit into `max_path_bytes`.
std::optional<pb::UncertainWrites> DescribeUncertainWrites(
    const ShardState& state, std::span<const std::string_view> commands,
    size_t max_path_bytes = kMaxUncertainPathBytes);

// For the state after those entries. Stores their paths for the report, and keeps the locations
// that they have released from being delivered.
void ApplyUncertainWrites(ShardState& state, const pb::UncertainWrites& writes);

}  // namespace ridgeway
