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
      random.GenerateBool(conditions_.loss_probability)) {
    return {};
  }
  const std::optional<Duration> queue_delay = EnqueueOnLinks(message, connection_time != nullptr);
  if (!queue_delay) return {};
  Delays delays;
  if (message.kind == MessageKind::kPeerDatagram) {
    if (random.GenerateBool(conditions_.peer_datagram_replay_probability)) {
      delays.push_back(
          random.GenerateDuration(conditions_.min_latency, conditions_.max_long_delay));
    }
    if (random.GenerateBool(conditions_.peer_datagram_loss_probability)) return delays;
  }
  if (message.kind == MessageKind::kBulkPeer && connection_time != nullptr) {
    *connection_time = std::max(*connection_time, scheduler_.Now()) +
                       conditions_.bulk_byte_time * std::ssize(message.bytes);
  }
  if (connection_time != nullptr) {
    *connection_time = std::max(*connection_time, scheduler_.Now() + *queue_delay);
    delays.push_back(std::max(GenerateDelay(connection_time), *queue_delay));
  } else {
    delays.push_back(*queue_delay + GenerateDelay(nullptr));
  }
  if (random.GenerateBool(conditions_.duplication_probability))
    delays.push_back(*queue_delay + GenerateDelay(nullptr));
  if (const auto stall = stall_ends_.find(message.destination); stall != stall_ends_.end()) {
    for (Duration& delay : delays) delay = std::max(delay, stall->second - scheduler_.Now());
  }
  return delays;
}

// Both queues take the message at the time of sending, which keeps each of them in order.
std::optional<Duration> Network::EnqueueOnLinks(const Message& message, bool is_retransmitted) {
  constexpr size_t kHeaderBytes = 80;  // Ethernet, IP, UDP and the encryption.
  constexpr Duration kRetransmissionTimeout = 200ms;
  Duration total_delay{};
  if (message.source == message.destination) return total_delay;
  if (const auto entry = inbound_delays_.find(message.destination);
      entry != inbound_delays_.end()) {
    total_delay = entry->second;
  }
  if (links_.empty()) return total_delay;
  const TimePoint now = scheduler_.Now();
  for (const bool is_outbound : {true, false}) {
    const auto entry = links_.find(is_outbound ? message.source : message.destination);
    if (entry == links_.end()) continue;
    Link& link = entry->second;
    TimePoint& idle_at = is_outbound ? link.outbound_idle_at : link.inbound_idle_at;
    if (idle_at > now + link.limits.max_queue_delay) {
      if (!is_retransmitted) return std::nullopt;
      total_delay += kRetransmissionTimeout;
    }
    idle_at = std::max(idle_at, now) +
              FromSeconds(static_cast<double>(message.bytes.size() + kHeaderBytes) /
                          link.limits.bytes_per_second);
    total_delay += idle_at - now;
  }
  return total_delay;
}

Duration Network::GenerateLatency() {
  return scheduler_.GetRandom().GenerateDuration(conditions_.min_latency, conditions_.max_latency);
}

Duration Network::GenerateDelay(TimePoint* connection_time) {
  Random& random = scheduler_.GetRandom();
  const Duration latency = GenerateLatency();
  if (random.GenerateBool(conditions_.long_delay_probability)) {
    return latency + random.GenerateDuration(Duration::zero(), conditions_.max_long_delay);
  }
  if (random.GenerateBool(conditions_.reorder_probability)) {
    return latency + random.GenerateDuration(Duration::zero(), 10 * conditions_.max_latency);
  }
  if (connection_time == nullptr) return latency;
  *connection_time = std::max(*connection_time, scheduler_.Now() + latency);
  return *connection_time - scheduler_.Now();
}

}  // namespace ridgeway::simulation
