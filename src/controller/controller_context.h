#pragma once

#include <functional>
#include <string>

#include "controller/balancer/options.h"
#include "controller/partition_executor.h"
#include "protocol/controller.pb.h"
#include "runtime/cluster_time.h"
#include "runtime/event_loop.h"

namespace ridgeway {

// What a node provides to its replica of the controller.
struct ControllerContext {
  EventLoop& loop;
  const ClusterTime& time;
  PartitionExecutor& executor;
  raft::GroupCaller& caller;
  const ClusterView& view;  // The node's copy of the routes.
  pb::ClusterIdentity cluster;

  // How long a node stays down before its replicas are replaced.
  Duration replacement_delay;

  // The first version of the map. Set only on the node that bootstrapped the cluster.
  pb::MapDelta initial_map;

  // Returns a new secret from a cryptographic generator.
  std::function<std::string()> generate_ticket_secret;

  // Asks the node `leader` to hand `group` over to `target`. The request may be lost, and is less
  // likely to be if `is_direct`, which costs a connection.
  std::function<void(GroupId group, NodeId leader, NodeId target, bool is_direct)>
      transfer_leadership;

  // Asks `node` for a report. Neither the request nor the report passes a relay.
  std::function<void(NodeId node)> probe_node;

  // Called on the leader with each committed delta, and with null when a term starts.
  std::function<void(const ClusterMap& map, const pb::MapDelta* delta)> on_map_committed;

  // Ends the process.
  std::function<void(const Status&)> on_fatal_error;

  BalancerOptions balancer;
};

}  // namespace ridgeway
