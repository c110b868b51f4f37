#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "node/cluster_map/fork_detector.h"
#include "node/cluster_map/map_copy.h"
#include "node/cluster_map/map_transfer.h"
#include "node/rpc/peer_messenger.h"
#include "node/seed_list.h"

namespace ridgeway {

// Keeps the node's copy of the map current. Deltas are pushed down the relay tree. A node that
// finds a gap fetches from the sender, and one whose parent has failed learns of the gap from the
// reply to its next report. Nothing from another history of the map is applied until the local
// one has ended; see map_adoption.h.
class MapRelay {
 public:
  // Called after the copy has changed, with the delta, or with the snapshot without its routes.
  using ChangeCallback = std::function<void(const pb::MapDelta& change, bool is_snapshot)>;

  MapRelay(EventLoop& loop, PeerMessenger& messenger, MapCopy& copy, SeedList& seeds,
           ForkDetector& fork_detector, ChangeCallback on_changed);

  // On the controller's leader. See ControllerContext::on_map_committed.
  void Publish(const ClusterMap& committed_map, const pb::MapDelta* delta);

  void HandleUpdate(NodeId sender, const pb::MapUpdate& update);
  void HandleFetch(NodeId sender, const pb::MapFetch& fetch);
  void HandleSnapshotPart(NodeId sender, const pb::MapSnapshotPart& part);

  // Fetches from `holder` unless `version` arrives by itself shortly. If that has recently failed,
  // as over a broken link, also fetches from a random node.
  void ExpectVersion(uint64_t version, NodeId holder);

  // Returns true, and queries the lineage of `sender`, if its `version` is from another history.
  bool DetectConflict(NodeId sender, uint64_t version, uint64_t term);
  void QueryLineage(NodeId peer);

  // True if the copy continues the map that `peer` had within the last second, or has no lineage.
  // Otherwise it starts the query or the fetch that can make a later call succeed.
  bool ContainsMapOf(NodeId peer);

  void FetchFrom(const Address& address);

  // For a node that cannot find the controller: asks some seeds, and a random node of the map. In a
  // large cluster most calls do nothing, since all nodes lose the controller together.
  void FetchFromAnyNode();

  ForkDetector& fork_detector() const { return fork_detector_; }

 private:
  uint64_t GetVersion() const { return copy_.map().version(); }
  uint64_t GetTerm() const { return GetMapTerm(copy_.map(), GetVersion()); }
  pb::NodeMessage CreateFetch() const;
  pb::NodeMessage CreateUpdate(uint64_t receiver_version, size_t max_delta_count) const;
  void FetchExpectedVersion(NodeId holder);
  void FetchFromRandomNode(NodeId excluded_node);
  void RunPeriodicTasks();
  void AnnounceToAbsentNodes();
  void ApplyDelta(const pb::MapDelta& delta);
  void InstallSnapshot(ClusterMap snapshot);
  void AdoptMap(ClusterMap other_map);
  void Forward(uint64_t previous_version, NodeId parent);

  EventLoop& loop_;
  PeerMessenger& messenger_;
  MapCopy& copy_;
  SeedList& seeds_;
  ForkDetector& fork_detector_;
  const ChangeCallback on_changed_;
  MapTransfer transfer_;
  std::deque<pb::MapDelta> history_;  // The latest deltas, up to the current version.
  size_t history_bytes_ = 0;
  TimePoint next_fetch_time_;
  // The local version at the last FetchExpectedVersion, and the first call with that version.
  std::optional<std::pair<uint64_t, TimePoint>> last_expectation_;
  TimePoint random_fetch_expiry_;
  Timer expectation_timer_;
  Timer announcement_timer_;
  size_t announcement_count_ = 0;
};

}  // namespace ridgeway
