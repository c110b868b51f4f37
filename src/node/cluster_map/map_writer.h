#pragma once

#include <map>
#include <optional>
#include <string>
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

  // The node has started with a map from its disk.
  void OnMapLoaded() { has_stored_map_ = true; }
  bool HasStoredMap() const { return has_stored_map_; }

  // Writes the identity and the map from memory, once there is a map and until that succeeds. Runs
  // `on_attempt` after each attempt. Replaces the pending callback for `damaged_name`.
  using AttemptCallback = absl::AnyInvocable<void(const Status&)>;
  void RewriteFiles(const std::string& damaged_name, AttemptCallback on_attempt);

 private:
  bool HasUnsavedChanges() const { return needs_snapshot_ || !unsaved_deltas_.empty(); }
  bool IsRewriteDue() const { return !rewrite_callbacks_.empty() && map_.version() > 0; }
  void ScheduleWrite();
  void Write();

  const NodeRuntime runtime_;
  const ClusterMap& map_;
  pb::NodeIdentity identity_;  // Without the first node's permission to start the cluster.
  bool is_identity_unsaved_;
  bool has_stored_map_ = false;
  // No write has started since their requests.
  std::map<std::string, AttemptCallback> rewrite_callbacks_;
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
