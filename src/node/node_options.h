#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/feature_version.h"
#include "controller/balancer/options.h"
#include "protocol/cluster_map.pb.h"
#include "raft/host.h"
#include "runtime/client_port.h"
#include "runtime/cluster_label.h"
#include "runtime/cluster_time.h"
#include "runtime/event_loop.h"
#include "runtime/file_system.h"
#include "runtime/peer_network.h"

namespace ridgeway {

// All that a node uses of the outside world. The referents outlive the node.
struct NodeRuntime {
  EventLoop& loop;
  FileSystem& file_system;
  PeerNetwork& peer_network;
  ClientPort& client_port;
};

struct ProcessUsage {
  uint64_t resident_bytes = 0;
  Duration cpu_time{};
  // Of the event loop's thread. Both are 0 if the kernel does not count them.
  Duration loop_cpu_time{};
  Duration loop_core_wait_time{};
  uint64_t http_bytes = 0;  // A part of `resident_bytes`, which is freed when the pages are closed.
};

struct NodeOptions {
  Address address;  // As advertised.
  std::string failure_domain;
  FeatureVersionRange feature_versions;  // Tests change it, to act as another release.
  pb::NodeProcess process;
  uint64_t memory_limit_bytes = 0;    // 0: no limit.
  uint64_t memory_reserve_bytes = 0;  // Counts against the limit as if it were resident.
  uint64_t process_memory_bytes = 0;  // The resident size without states, in a catch-up.
  // A start and a required replay may use this much despite a lower limit, most of which the
  // process alone may take.
  uint64_t min_replay_limit_bytes = 0;
  uint64_t max_retry_bytes = 1 << 30;    // Of the retry tables of all replicas together.
  size_t max_warm_connection_count = 0;  // See ConnectionWarmer.
  Duration replacement_delay = 20s;
  Duration scrub_interval = 1h;  // See Scrubber.
  size_t relay_fan_out = 16;     // At least 2, and the same on all nodes. See RelayTree.
  // For tests: the frames a second above which a node has a hot shard. 0: from measured load.
  double hot_read_rate = 0;
  raft::Options raft;
  SharedLogOptions log;
  BalancerOptions balancer;

  // Required. Returns the addresses of the seeds that are known so far. Never waits.
  std::function<std::vector<Address>()> resolve_seeds;

  // Has the host names of the seeds resolved again, unless that was done recently.
  std::function<void(Duration max_wait)> refresh_seeds = [](Duration) {};

  // Required. Returns a new ticket key from a cryptographic generator.
  std::function<std::string()> generate_ticket_secret;

  // Required. The process must exit without serving anything further.
  std::function<void(const Status&)> on_fatal_error;

  // Optional. Without it, the memory in use is taken to be that of the shards' state.
  std::function<ProcessUsage()> measure_usage;

  // Optional. Installs the ticket keys and the revocation list.
  std::function<void(const pb::ClusterSettings&)> on_settings_changed;

  // Optional. Called when the node becomes a member, and when its label may have changed.
  std::function<void(const ClusterLabel&)> on_label_changed;

  // Optional. Called after each estimate of the time, at least once a second.
  std::function<void(const ClusterTime&)> on_time_estimated;
};

}  // namespace ridgeway
