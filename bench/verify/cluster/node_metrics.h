#pragma once

#include "deployment/node_directory.h"

namespace ridgeway::verify {

// Sums the counter `name` over the shards on the metrics page of a running local node.
Result<uint64_t> ReadNodeCounter(const NodeDirectory& node, std::string_view name);

}  // namespace ridgeway::verify
