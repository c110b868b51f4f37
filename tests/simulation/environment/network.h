#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/any_invocable.h>

#include <optional>
#include <span>
#include <string_view>
#include <utility>

#include "base/address.h"
#include "base/ids.h"
#include "simulation/environment/scheduler.h"

namespace ridgeway::simulation {

// May be changed at any time. The probabilities apply to each message.
struct NetworkConditions {
  Duration min_latency = 50us;
  Duration max_latency = 300us;
  double loss_probability = 0;
  double duplication_probability = 0;
  double reorder_probability = 0;     // Held for up to 10 x max_latency, while later ones pass.
  double long_delay_probability = 0;  // Held for up to max_long_delay, while later ones pass.
  Duration max_long_delay = 5s;
  Duration bulk_byte_time{};  // Limits the bandwidth of each bulk connection.

  // For datagrams between nodes, in addition. A replay arrives up to max_long_delay later.
  double peer_datagram_loss_probability = 0;
  double peer_datagram_replay_probability = 0;
};

// The link of one machine. Each direction has this bandwidth and a drop-tail queue, which all kinds
// of message share.
struct LinkLimits {
  double bytes_per_second = 0;
  Duration max_queue_delay{};
};

enum class MessageKind : uint8_t {
  kUrgentPeer,
  kBulkPeer,
  kPeerDatagram,
  kClientRequest,
  kClientReply
};

struct Message {
  MessageKind kind = MessageKind::kUrgentPeer;
  Address source;  // Machine addresses, for clients too.
  Address destination;
  std::string_view bytes;
  GroupId group = kNodeService;  // The destination of a kClientRequest.
};

// Decides whether and when each message arrives.
class Network {
 public:
  // Sees every message when it is sent. Returns false to drop it. Must not crash a machine, but may
  // schedule that.
  using Filter = absl::AnyInvocable<bool(const Message&)>;
  using Delays = absl::InlinedVector<Duration, 2>;

  explicit Network(Scheduler& scheduler) : scheduler_(scheduler) {}

  NetworkConditions& GetConditions() { return conditions_; }

  // Replaces the filter. nullptr removes it.
  void SetFilter(Filter filter) { filter_ = std::move(filter); }

  // These faults add up until Heal. They drop messages at the time of sending.
  void BlockOneWay(const Address& source, const Address& destination);
  void Partition(std::span<const Address> side, std::span<const Address> other_side);
  void Isolate(const Address& machine) { isolated_machines_.insert(machine); }
  void Heal();

  // Messages that are sent to `machine` in the next `duration` arrive together after it.
  void StallDelivery(const Address& machine, Duration duration) {
    stall_ends_[machine] = scheduler_.Now() + duration;
  }

  // A link is unlimited by default. A full queue drops a message, except that of a connection
  // between nodes: that arrives after a retransmission timeout, and delays the later ones.
  void LimitLink(const Address& machine, LinkLimits limits) { links_[machine].limits = limits; }

  // Delays each message to `machine`, as an unbounded queue in its host does.
  void SetInboundDelay(const Address& machine, Duration delay) { inbound_delays_[machine] = delay; }

  bool IsBlocked(const Address& source, const Address& destination) const;

  uint64_t GetMessageCount() const { return message_count_; }

  // Returns the delay of each copy of `message` that arrives. `connection_time` keeps the messages
  // of one connection in order, and is null for a datagram.
  Delays Transmit(const Message& message, TimePoint* connection_time);

  Duration GenerateLatency();

 private:
  struct Link {
    LinkLimits limits;
    TimePoint outbound_idle_at;
    TimePoint inbound_idle_at;
  };

  // Returns the time that `message` spends in the queues of both links, or nothing if it is
  // dropped.
  std::optional<Duration> EnqueueOnLinks(const Message& message, bool is_retransmitted);
  Duration GenerateDelay(TimePoint* connection_time);

  Scheduler& scheduler_;
  NetworkConditions conditions_;
  Filter filter_;
  absl::flat_hash_set<std::pair<Address, Address>> blocked_links_;
  absl::flat_hash_set<Address> isolated_machines_;
  absl::flat_hash_map<Address, TimePoint> stall_ends_;
  absl::flat_hash_map<Address, Duration> inbound_delays_;
  absl::flat_hash_map<Address, Link> links_;
  uint64_t message_count_ = 0;
};

}  // namespace ridgeway::simulation
