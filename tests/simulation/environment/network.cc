#include "simulation/environment/network.h"

#include <algorithm>

namespace ridgeway::simulation {

void Network::BlockOneWay(const Address& source, const Address& destination) {
  blocked_links_.emplace(source, destination);
}

void Network::Partition(std::span<const Address> side, std::span<const Address> other_side) {
  for (const Address& machine : side) {
    for (const Address& other_machine : other_side) {
      BlockOneWay(machine, other_machine);
      BlockOneWay(other_machine, machine);
    }
  }
}

void Network::Heal() {
  blocked_links_.clear();
  isolated_machines_.clear();
}

bool Network::IsBlocked(const Address& source, const Address& destination) const {
  if ((blocked_links_.empty() && isolated_machines_.empty()) || source == destination) return false;
  return isolated_machines_.contains(source) || isolated_machines_.contains(destination) ||
         blocked_links_.contains(std::pair(source, destination));
}

Network::Delays Network::Transmit(const Message& message, TimePoint* connection_time) {
  ++message_count_;
  scheduler_.AddToTrace(message.bytes);
  Random& random = scheduler_.GetRandom();
  if ((filter_ && !filter_(message)) || IsBlocked(message.source, message.destination) ||
      random.DrawBool(conditions_.loss_probability)) {
    return {};
  }
  Delays delays;
  if (message.kind == MessageKind::kPeerDatagram) {
    if (random.DrawBool(conditions_.peer_datagram_replay_probability)) {
      delays.push_back(random.DrawDuration(conditions_.min_latency, conditions_.max_long_delay));
    }
    if (random.DrawBool(conditions_.peer_datagram_loss_probability)) return delays;
  }
  delays.push_back(DrawDelay(connection_time));
  if (random.DrawBool(conditions_.duplication_probability)) delays.push_back(DrawDelay(nullptr));
  return delays;
}

Duration Network::DrawLatency() {
  return scheduler_.GetRandom().DrawDuration(conditions_.min_latency, conditions_.max_latency);
}

Duration Network::DrawDelay(TimePoint* connection_time) {
  Random& random = scheduler_.GetRandom();
  const Duration latency = DrawLatency();
  if (random.DrawBool(conditions_.long_delay_probability)) {
    return latency + random.DrawDuration(Duration::zero(), conditions_.max_long_delay);
  }
  if (random.DrawBool(conditions_.reorder_probability)) {
    return latency + random.DrawDuration(Duration::zero(), 10 * conditions_.max_latency);
  }
  if (connection_time == nullptr) return latency;
  *connection_time = std::max(*connection_time, scheduler_.Now() + latency);
  return *connection_time - scheduler_.Now();
}

}  // namespace ridgeway::simulation
