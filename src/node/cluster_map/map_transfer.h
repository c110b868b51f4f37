#pragma once

#include <optional>

#include "controller/cluster_map.h"
#include "node/rpc/peer_messenger.h"

namespace ridgeway {

// Sends and receives snapshots of the cluster map in parts, so that neither a message nor a task
// grows with the routes.
class MapTransfer {
 public:
  MapTransfer(EventLoop& loop, PeerMessenger& messenger, const ClusterMap& map)
      : messenger_(messenger), map_(map), upload_timer_(loop), download_timer_(loop) {}

  // Sends the part that `fetch` names, or else the first part of a snapshot that is newer than the
  // requester's map. Requires that the local map is newer.
  void SendPart(NodeId requester, const pb::MapFetch& fetch);

  // Requests the snapshot of `source`, whatever its history and version are.
  void RequestOtherHistory(NodeId source);

  // Requests the next part, or returns the snapshot after its last part.
  std::optional<ClusterMap> HandlePart(NodeId sender, const pb::MapSnapshotPart& message);

 private:
  struct Download {
    NodeId sender = kNoNode;
    uint64_t version = 0;
    uint64_t route_offset = 0;
    ClusterMap map;
  };

  pb::NodeMessage CreateRequest(NodeId source) const;

  PeerMessenger& messenger_;
  const ClusterMap& map_;
  // Each is dropped when its timer expires. All requesters share `upload_`.
  std::optional<ClusterMap> upload_;
  std::optional<Download> download_;
  NodeId other_history_source_ = kNoNode;  // Until its snapshot has arrived.
  Timer upload_timer_;
  Timer download_timer_;
};

}  // namespace ridgeway
