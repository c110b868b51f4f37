#pragma once

#include <set>
#include <string>
#include <vector>

#include "simulation/combinations/world.h"

namespace ridgeway::simulation {

// A backup of the world's cluster.
struct SourceBackup {
  std::string file_name;
  TimePoint start_time;
  std::vector<std::string> paths;    // Its directories, for --path.
  std::set<ObjectId> freed_objects;  // At its end. A recovery may have left files that have them.
};

// Runs random commands against a new cluster: whole and partial restores of any backup in any
// order, removals, renames and changes of the garbage settings. After each, it checks that
// - no object has two owners while the cluster delivers garbage, and
// - no restore adds a freed object without --accept-freed-data, once the cluster has restored the
//   last backup and so knows the final garbage settings of its predecessor.
class ReplacementOperator {
 public:
  // `backups` is in chronological order and not empty. No settings have changed since the last.
  ReplacementOperator(World& world, SimulatedCluster& cluster,
                      const std::vector<SourceBackup>& backups, bool has_restored_last_backup);

  void RunRandomCommands(Actor& actor);

 private:
  void RestoreBackup(Actor& actor);
  std::string GenerateChangeCommand();
  CommandRecord RunCommand(Actor& actor, const std::string& command_line);
  std::set<ObjectId> ListObjects() const;
  void CheckOwners(const std::string& command_line);

  World& world_;
  Random& random_;
  SimulatedCluster& cluster_;
  const std::vector<SourceBackup>& backups_;
  StateObserver observer_;
  // Each cluster has its own mix of commands.
  const double merge_probability_;
  const double top_level_probability_;
  bool knows_final_settings_;
  int destination_count_ = 0;
};

}  // namespace ridgeway::simulation
