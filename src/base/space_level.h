#pragma once

#include <cstdint>

namespace ridgeway {

// The client writes for which a node or a shard has space. Each level refuses more than the one
// before it. The values appear in load reports and in the cluster map.
enum class SpaceLevel : uint8_t {
  kAllWrites = 0,
  kNoGrowth = 1,      // Creates, and updates that add locations, fail with no_space.
  kRemovalsOnly = 2,  // The log takes only deletes, rmdir and remove_tree.
  kNoWrites = 3,      // The rest of the disk is kept for elections and restarts.
};

}  // namespace ridgeway
