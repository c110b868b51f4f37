#pragma once

#include <string_view>
#include <vector>

#include "namespace/namespace.h"

namespace ridgeway {

// Returns the paths of the quotas that a rename from `source_path` into `destination` enters, and
// that another shard stores. Each is a view of the prefix of `destination`. The result is empty
// before feature version 6, where no restriction has a ceiling.
std::vector<std::string_view> ListEnteredRemoteQuotas(const PartitionTable& partitions,
                                                      const Partition& destination,
                                                      std::string_view source_path);

}  // namespace ridgeway
