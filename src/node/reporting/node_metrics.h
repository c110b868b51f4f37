#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "node/read_relay/hot_read_metrics.h"
#include "protocol/control.pb.h"
#include "raft/host.h"
#include "shard/replica_context.h"

namespace ridgeway {

// A copy of a node's counters, which any thread may read.
struct NodeMetrics {
  struct Group {
    raft::GroupStatus raft;
    ReplicaMetrics requests;   // Zero for the controller.
    pb::ShardSummary summary;  // Empty for the controller.
  };

  struct UnhealthyNode {
    std::string address;
    pb::NodeFault fault = pb::NODE_FAULT_NONE;
  };

  NodeId node = kNoNode;
  std::string health_problem;  // Empty if the node is healthy.
  bool is_controller_reachable = false;
  pb::NodeLoad load;
  int64_t certificate_expires_at_s = 0;
  uint64_t map_version = 0;
  uint32_t shard_count = 0;
  uint64_t route_count = 0;
  uint64_t route_query_count = 0;
  uint64_t misdirected_frame_count = 0;
  uint64_t dropped_peer_message_count = 0;
  uint64_t retained_log_bytes = 0;
  Duration unsynced_log_age{};
  LatencyHistogram log_commit_latency;
  pb::DiskDamage disk_damage;
  uint64_t repaired_file_count = 0;
  Duration scrub_age{};
  ReplicaMetrics requests;  // Summed over all replicas, removed ones included.
  HotReadMetrics hot_reads;
  std::vector<Group> groups;
  // Only on the nodes of the controller, since an unhealthy node may not answer for itself.
  std::vector<UnhealthyNode> unhealthy_nodes;
};

}  // namespace ridgeway
