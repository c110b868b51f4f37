#pragma once

#include <map>

#include "simulation/combinations/models/call_log.h"
#include "simulation/combinations/world.h"

namespace ridgeway::simulation {

// The trees that are or were in the trash.
class TrashModel {
 public:
  struct Tree {
    TimePoint removal_time;  // The start of the call, or of its shard's last recovery.
    TimePoint arrival_time;
    std::optional<TimePoint> departure_time;  // The earliest at which it may have left.
  };

  explicit TrashModel(World& world);

  // By id.
  const std::map<std::string, Tree>& trees() const { return trees_; }

  // True if the tree was in the trash from `start` until now.
  bool HasStayedSince(const std::string& id, TimePoint start) const;

  // Not for a tree that a recovery loses.
  Signal<std::string, Tree> tree_departed;

 private:
  TimePoint FindRemovalTime(const ShardView& before, std::string_view path) const;
  void UpdateTrees(const ShardView& before, const ShardView& after);

  World& world_;
  const CallLog& calls_;
  std::map<std::string, Tree> trees_;
  std::map<ShardId, TimePoint> recovery_times_;
};

}  // namespace ridgeway::simulation
