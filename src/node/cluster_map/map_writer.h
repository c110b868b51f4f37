#pragma once

#include <optional>
#include <vector>

#include "controller/cluster_map.h"
#include "node/node_options.h"
#include "protocol/node.pb.h"

namespace ridgeway {

// Keeps the map file close to the node's copy, so that the node can restart while the controller
// is down. A background task applies the deltas to the file: the event loop's work does not grow
// with the map.
class MapWriter {
 public:
  // The file holds `map` as it is now, or nothing if that is empty.
  MapWriter(const NodeRuntime& runtime, const ClusterMap& map, const pb::NodeIdentity& identity);

  void OnMapChanged(const pb::MapDelta& change, bool is_snapshot);

  // Starts a scheduled write without its delay.
  void ExpediteWrite();

  // Returns a lower bound of the map version that a restart would load.
  uint64_t GetStoredVersion() const;

 private:
  bool HasUnsavedChanges() const { return needs_snapshot_ || !unsaved_deltas_.empty(); }
  void ScheduleWrite();
  void Write();

  const NodeRuntime runtime_;
  const ClusterMap& map_;
  // On the first node: its identity without the permission to start the cluster, until it is saved.
  std::optional<pb::NodeIdentity> unsaved_identity_;
  std::vector<pb::MapDelta> unsaved_deltas_;
  uint64_t last_written_version_ = 0;
  bool needs_snapshot_ = false;
  bool is_writing_ = false;
  bool has_failed_ = false;
  TimePoint last_write_time_;
  Timer timer_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
