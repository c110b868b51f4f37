#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "controller/cluster_map.h"
#include "node/cluster_map/map_log.h"
#include "node/node_options.h"
#include "protocol/node.pb.h"
#include "storage/atomic_file_checker.h"

namespace ridgeway {

// Keeps the map file close to the node's copy, so that the node can restart while the controller
// is down. It appends the deltas to a MapLog, and writes the whole map only when the log has
// outgrown it, or for a change that must survive the loss of the log.
class MapWriter {
 public:
  MapWriter(const NodeRuntime& runtime, const ClusterMap& map, const pb::NodeIdentity& identity);

  void OnMapChanged(const pb::MapDelta& change, bool is_snapshot);

  // Writes the changes so far without the usual delay.
  void ExpediteWrite();

  // Returns a lower bound of the map version that a restart would load.
  uint64_t GetStoredVersion() const;

  // The node has started with a map from its disk.
  void OnMapLoaded();

  // Writes the identity and the map from memory, once there is a map and until that succeeds. Runs
  // `on_attempt` after each attempt. Replaces the pending callback for `damaged_name`.
  using AttemptCallback = absl::AnyInvocable<void(const Status&)>;
  void RewriteFiles(const std::string& damaged_name, AttemptCallback on_attempt);

  // Appends the checks of the identity and of the map's files. `report_failure` gets a file's name.
  void AddFileChecks(const std::function<void(const std::string&, const Status&)>& report_failure,
                     std::vector<FileCheck>& checks) const;

 private:
  bool HasUnsavedChanges() const { return needs_snapshot_ || !unsaved_deltas_.empty(); }
  bool IsRewriteDue() const { return !rewrite_callbacks_.empty() && map_.version() > 0; }
  bool RequiresSnapshot(const pb::MapDelta& change);
  void ScheduleWrite();
  void Write();

  const NodeRuntime runtime_;
  const ClusterMap& map_;
  pb::NodeIdentity identity_;  // Without the first node's permission to start the cluster.
  bool is_identity_unsaved_;
  bool has_stored_map_ = false;
  // No write has started since their requests.
  std::map<std::string, AttemptCallback> rewrite_callbacks_;
  const std::shared_ptr<MapLog> log_;  // Only background tasks use it.
  const std::shared_ptr<AtomicFileChecker> identity_checker_;
  const std::shared_ptr<AtomicFileChecker> map_checker_;
  std::vector<pb::MapDelta> unsaved_deltas_;
  uint64_t log_bytes_ = 0;  // Including `unsaved_deltas_`.
  uint64_t max_log_bytes_ = 0;
  std::string critical_settings_;
  ShardId shard_count_ = 0;
  bool is_expedited_ = false;
  uint64_t last_written_version_ = 0;
  bool needs_snapshot_ = false;
  bool is_writing_ = false;
  bool has_failed_ = false;
  TimePoint last_write_time_;
  Timer timer_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
