#include "node/read_relay/read_division.h"

#include <algorithm>
#include <cmath>

namespace ridgeway {
namespace {

// What a replica pays for a read in a batch, relative to one in its own datagram.
constexpr double kBatchedReadCost = 0.15;

}  // namespace

// With the added load x, each of the n relays takes x. The r replicas share the cost of the
// batches, so together they take r x - kBatchedReadCost n x, and the leader its headroom too.
ReadDivision DivideReads(const ReadDemand& demand) {
  double excess = demand.read_rate - demand.leader_headroom;
  if (excess <= 0) return {};
  const auto follower_count = static_cast<double>(demand.follower_count);
  const double replica_count = follower_count + 1;
  const double rate_per_node = std::min(demand.rate_per_node, demand.spare_rate_per_node);
  const double moved_rate = std::min(excess, demand.read_rate + rate_per_node);
  const bool do_replicas_suffice = excess <= replica_count * demand.max_rate_per_follower;
  const size_t max_relay_count =
      do_replicas_suffice || demand.spare_rate_per_node < demand.min_rate_per_relay
          ? 0
          : demand.max_relay_count;
  const double relay_count =
      std::clamp(std::ceil((moved_rate / rate_per_node - replica_count) / (1 - kBatchedReadCost)),
                 0.0, static_cast<double>(max_relay_count));
  const bool spares_leader = demand.has_leader_backlog && relay_count > 0;
  const double server_count = spares_leader ? follower_count : replica_count;
  const double share_count = (1 - kBatchedReadCost) * relay_count + server_count;
  // Once the others have caught up with the leader, it must not stay ahead of them.
  const double surrendered_headroom =
      spares_leader ? std::max(demand.leader_headroom, 0.0)
                    : std::clamp(excess / share_count - rate_per_node, 0.0, demand.peer_headroom);
  excess += surrendered_headroom;
  const double added_load = std::min(excess / share_count, demand.spare_rate_per_node);
  const double relay_rate = relay_count * added_load;
  const double rate_per_replica =
      added_load - kBatchedReadCost * relay_rate / std::max(server_count, 1.0);
  const double unmoved_rate = excess - share_count * added_load;
  const double leader_rate = std::max(demand.leader_headroom - surrendered_headroom +
                                          (spares_leader ? 0 : rate_per_replica) + unmoved_rate,
                                      0.0);
  const double follower_rate = follower_count * std::max(rate_per_replica, 0.0);
  const double total_rate = leader_rate + follower_rate + relay_rate;
  if (total_rate <= 0) return {};
  return {static_cast<size_t>(relay_count), leader_rate / total_rate, follower_rate / total_rate};
}

}  // namespace ridgeway
