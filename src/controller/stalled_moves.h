#pragma once

#include <map>

#include "base/time.h"
#include "controller/placement.h"

namespace ridgeway {

// Finds the destinations that have not become voters in the time that their group's size allows.
class StalledMoves {
 public:
  // Sets PlacementGroup::stalled_nodes. Call it before each round of placement.
  void MarkStalledNodes(TimePoint now, PlacementInput& input);

 private:
  struct GroupMoves {
    std::map<NodeId, TimePoint> start_times;  // Of the present destinations.
    std::map<NodeId, TimePoint> stall_times;  // When each node was last found to be stalled.
    int stall_count = 0;
  };

  static void UpdateMoves(TimePoint now, const PlacementGroup& group, GroupMoves& moves);

  std::map<GroupId, GroupMoves> moves_;
};

}  // namespace ridgeway
