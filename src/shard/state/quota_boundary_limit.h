#pragma once

#include <cstddef>

#include "namespace/repartition.h"

namespace ridgeway {

// A quota's boundary never merges, and the shard needs room for the splits of hot directories.
// From this partition count on, QuotaGateway first moves the directory to another shard.
inline constexpr size_t kQuotaBoundaryLimit = kMaxPartitionsPerShard / 4;

}  // namespace ridgeway
