#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "runtime/linux/client/client_network.h"
#include "runtime/linux/client/datagram_channel.h"
#include "runtime/linux/client/ticket_fetcher.h"

namespace ridgeway {

// Finds out why datagrams get no reply, with the cheapest test first:
//
//   1. A bare TCP connect fails: the node or the network is down. Nothing changes.
//   2. A ping is answered: the node is responsive again. Nothing changes.
//   3. A ping with a new ticket is answered: the old tickets are obsolete, if their key differs.
//   4. Otherwise UDP is blocked, and frames to the node go over TCP until it answers a datagram.
//      If no other node has replied during the test either, so do the frames to all nodes.
//
// So an outage of both protocols causes no TLS handshake. One probe runs at a time for all
// transports of a network.
class ConnectivityProbe final : private DatagramChannel::Handler {
 public:
  ConnectivityProbe(DatagramChannel::Resources& resources, TicketFetcher& fetcher,
                    const ClientNetworkOptions& options);

  // Reports that `node` has not replied to datagrams with `ticket`.
  void ReportUnresponsive(const Address& node, const IssuedTicket& ticket);

  // Reports a datagram to any transport. It refutes a verdict about `node`, and ends a test of it:
  // an overloaded node drops pings too, and TCP would add a handshake for each client to its load.
  void ReportReply(const Address& node, const IssuedTicket& ticket) {
    if (step_ != Step::kIdle || !blocked_nodes_.empty()) [[unlikely]]
      RefuteEvidence(node, ticket);
  }

  bool IsUdpBlocked(const Address& node) const {
    return !blocked_nodes_.empty() && (all_blocked_until_ || blocked_nodes_.contains(node));
  }

  // Returns IsUdpBlocked. While it is true, pings `node` about once a second, and occasionally with
  // a new ticket. Nodes have too few connections for all clients, so none may stay on TCP
  // needlessly.
  bool CheckUdpBlocked(const Address& node);

  // Forgets what it has found out about the nodes of a previous cluster.
  void Reset();

  // Changes when all earlier tickets must be replaced.
  uint32_t GetTicketGeneration() const { return ticket_generation_; }

 private:
  enum class Step : uint8_t {
    kIdle,
    kConnect,
    kPingWithOldTicket,
    kFetch,
    kPingWithNewTicket,
    kPingWhileBlocked
  };

  void OnReply(const Address& node, DatagramType type, std::string_view payload) override;
  void OnRefused(const Address& node) override;
  void RefuteEvidence(const Address& node, const IssuedTicket& ticket);
  void StartTest(const Address& node);
  void Connect();
  void StartPings(Step step, const IssuedTicket& ticket);
  void SendPing(int remaining_count);
  void FetchTicket();
  void RecordResult(bool is_blocked);
  void Finish();
  void StopTest();

  DatagramChannel::Resources& resources_;
  TicketFetcher& fetcher_;
  const Duration unresponsive_timeout_;
  const Duration udp_retry_interval_;
  Step step_ = Step::kIdle;
  Address node_;
  IssuedTicket old_ticket_;
  std::unique_ptr<DatagramChannel> channel_;
  std::optional<Dialer> dialer_;
  Timer timer_;
  TimePoint next_probe_time_;
  TimePoint next_ping_time_;      // For Step::kPingWhileBlocked.
  bool has_other_reply_ = false;  // From another node than `node_`, since the test started.
  // The values are the times of the next tests.
  absl::flat_hash_map<Address, TimePoint> blocked_nodes_;
  std::optional<TimePoint> all_blocked_until_;
  uint32_t ticket_generation_ = 0;
  CallbackGuard guard_;
};

}  // namespace ridgeway
