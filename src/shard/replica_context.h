#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "base/feature_version.h"
#include "base/latency_histogram.h"
#include "base/memory_budget.h"
#include "base/space_level.h"
#include "protocol/control.pb.h"
#include "raft/group_caller.h"
#include "routing/cluster_view.h"
#include "runtime/client_port.h"
#include "runtime/cluster_time.h"
#include "runtime/event_loop.h"

namespace ridgeway {

// What a node provides to each of its replicas.
struct ReplicaContext {
  EventLoop& loop;
  ClientPort& client_port;
  raft::GroupCaller& caller;
  const ClusterView& cluster;
  ClusterTime& time;
  NodeId id = kNoNode;
  uint64_t hash_seed = 0;
  uint32_t newest_feature_version = kFeatureVersion;  // That this node supports.

  // The node updates these three for each replica. A leader refuses imports as it does creates.
  SpaceLevel space_level = SpaceLevel::kAllWrites;
  bool delays_growth = false;  // The level is kNoGrowth only for now. See MemoryBudget.
  uint64_t max_retry_bytes = UINT64_MAX;

  Duration link_send_interval{};  // For all clients of the node. See LinkCongestion.

  uint64_t request_queue_bytes = kMaxRequestQueueBytes;  // See GetRequestQueueBytes.
  uint64_t change_buffer_bytes = kMaxChangeBufferBytes;  // See GetChangeBufferBytes.
  uint64_t memory_limit_bytes = 0;                       // Of the node, or 0 without one.

  // What the leader may allocate for a verification of the garbage queues, and what it has.
  uint64_t max_verification_bytes = MemoryBudget::kUnlimitedBytes;
  mutable uint64_t verification_bytes = 0;

  // If the copies of the tree pin more than this, the leader logs no write, and cuts, migrations
  // and snapshot transfers end. Logged entries may pin `pinned_reserve_bytes` more, and then wait.
  uint64_t max_pinned_bytes = MemoryBudget::kUnlimitedBytes;
  uint64_t pinned_reserve_bytes = 0;

  // For the images of the cuts, without their pages: those of scans, and all together.
  uint64_t max_scan_image_bytes = MemoryBudget::kUnlimitedBytes;
  uint64_t max_image_bytes = MemoryBudget::kUnlimitedBytes;

  // What applied entries may still add to the state. A follower applies none while it is negative.
  mutable int64_t state_allowance_bytes = MemoryBudget::kUnlimitedBytes;
  // From this negative allowance on, it applies none even if its shard then has no leader.
  int64_t min_state_allowance_bytes = INT64_MIN;

  // For the prefixes of routes. See TryReserveRouteMemory.
  mutable uint64_t route_allowance_bytes = MemoryBudget::kUnlimitedBytes;

  // That of the shard's fullest replica. The leader reserves from it until the node's next update.
  mutable MemoryBudget memory_budget;

  // Set by the leader for the node's TrashLimiter. See pb::PurgeTrashRequest::max_state_bytes.
  mutable std::optional<uint64_t> requested_state_bytes;

  // Called when the result of Replica::GetRoutes has changed.
  std::function<void(ShardId)> on_routes_changed;

  // Ends the process.
  std::function<void(const Status&)> on_fatal_error;

  // Called when Replica::CreateLoadReport has something that the balancer should see at once.
  std::function<void()> request_report = [] {};

  // Adds its argument to the cluster's event log, later.
  std::function<void(pb::Event)> record_event = [](const pb::Event&) {};

  // Sends its argument to the route feeds of all nodes.
  std::function<void(pb::RouteAnnouncement)> announce_routes = [](const pb::RouteAnnouncement&) {};
};

// Counted since the replica object was created.
struct ReplicaMetrics {
  uint64_t lookup_count = 0;
  uint64_t page_count = 0;
  uint64_t write_count = 0;          // Received as the leader.
  uint64_t applied_write_count = 0;  // On leaders and followers.
  uint64_t redirect_count = 0;
  uint64_t shed_count = 0;
  uint64_t leaderless_read_count = 0;  // Frames that were confirmed without the leader.
  uint64_t malformed_count = 0;
  uint64_t quota_refusal_count = 0;
  uint64_t quota_poll_count = 0;
  uint64_t quota_recount_count = 0;

  // From arrival to reply, for one request in kLatencySamplePeriod, since a sample reads the clock.
  // The period is prime, so that it does not follow the size of the clients' batches.
  static constexpr uint64_t kLatencySamplePeriod = 17;
  LatencyHistogram lookup_latency;
  LatencyHistogram write_latency;
};

}  // namespace ridgeway
