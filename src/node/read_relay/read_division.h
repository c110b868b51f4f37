#pragma once

#include <cstddef>
#include <limits>

namespace ridgeway {

// Rates are client frames a second.
struct ReadDemand {
  double read_rate = 0;  // Of the hot shard, on all nodes together.
  double leader_headroom =
      0;                     // The reads with which the leader has a normal load. May be negative.
  double rate_per_node = 0;  // The further load that one node should take.
  size_t follower_count = 0;
  size_t max_relay_count = 0;
  // What a typical node can take without becoming overloaded. The leader keeps any further reads.
  double spare_rate_per_node = std::numeric_limits<double>::infinity();
  // Below this, a relay's batches are so small that they save the replicas nothing.
  double min_rate_per_relay = 0;
  double peer_headroom = 0;          // How far a typical node is below the normal load.
  double max_rate_per_follower = 0;  // Replaces `rate_per_node` if no relay is needed then.
  // Its queue must drain first, so it gets only the reads for which the other nodes have no room.
  bool has_leader_backlog = false;
};

struct ReadDivision {
  size_t relay_count = 0;
  double leader_fraction = 1;
  double follower_fraction = 0;  // Of all followers together. The relays have the rest.
};

// Adds the same load to the replicas and to as few relays as `demand.rate_per_node` allows. Fewer
// relays make larger batches.
ReadDivision DivideReads(const ReadDemand& demand);

}  // namespace ridgeway
