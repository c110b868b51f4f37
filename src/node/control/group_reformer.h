#pragma once

#include <string>

#include "node/cluster_map/map_relay.h"
#include "node/cluster_map/map_writer.h"
#include "node/local_replicas.h"
#include "node/reporting/reporter.h"

namespace ridgeway {

// A node's part in the recovery of a group that has lost its majority. It needs no leader.
class GroupReformer {
 public:
  struct Dependencies {
    EventLoop& loop;
    ClusterTime& time;
    const ClusterMap& map;
    MapRelay& map_relay;
    MapWriter& map_writer;
    LocalReplicas& replicas;
    const PeerMessenger& messenger;
    const SeedList& seeds;
    const Reporter& reporter;
    uint32_t newest_feature_version = 0;  // Of this node.
  };

  GroupReformer(NodeId local_node, const Dependencies& dependencies)
      : local_node_(local_node), dependencies_(dependencies) {}

  // For the group kNodeService, the reply's map_version is the version on disk.
  Result<pb::ControlReply> ProbeReplica(const pb::ProbeReplicaRequest& request);
  Result<pb::ControlReply> ReformGroup(const pb::ReformGroupRequest& request);

 private:
  std::string EncodeControllerCommand(const pb::ReformGroupRequest& request) const;
  std::string EncodeShardCommand(const pb::ReformGroupRequest& request) const;

  const NodeId local_node_;
  const Dependencies dependencies_;
};

}  // namespace ridgeway
