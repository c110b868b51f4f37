#pragma once

#include <optional>
#include <string>

#include "controller/cluster_map.h"
#include "node/rpc/peer_messenger.h"

namespace ridgeway {

// Sends and receives snapshots of the cluster map in parts, since a map with many long routes
// exceeds the largest message between nodes.
class MapTransfer {
 public:
  MapTransfer(EventLoop& loop, PeerMessenger& messenger, const ClusterMap& map)
      : messenger_(messenger), map_(map), upload_timer_(loop), download_timer_(loop) {}

  // Sends the part that `fetch` names, or else the first part of a snapshot that is newer than the
  // requester's map. Requires that the local map is newer.
  void SendPart(NodeId requester, const pb::MapFetch& fetch);

  // Requests the next part, or returns the snapshot after its last part.
  std::optional<pb::MapDelta> HandlePart(NodeId sender, const pb::MapSnapshotPart& message);

 private:
  struct EncodedSnapshot {
    NodeId sender = kNoNode;
    uint64_t version = 0;
    std::string bytes;
  };

  PeerMessenger& messenger_;
  const ClusterMap& map_;
  // Each is dropped when its timer expires. All requesters share `upload_`.
  std::optional<EncodedSnapshot> upload_;
  std::optional<EncodedSnapshot> download_;
  Timer upload_timer_;
  Timer download_timer_;
};

}  // namespace ridgeway
