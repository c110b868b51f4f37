#pragma once

#include <optional>

#include "runtime/linux/client/client_network.h"
#include "runtime/linux/client/datagram_channel.h"
#include "runtime/linux/client/ticket_fetcher.h"

namespace ridgeway {

// Finds out why datagrams get no reply, with the cheapest test first:
//
//   1. A bare TCP connect fails: the node or the network is down. Nothing changes.
//   2. A ping is answered: the silence is over. Nothing changes.
//   3. A ping with a new ticket is answered: the old tickets are obsolete, if their key differs.
//   4. Otherwise UDP is blocked, and frames go over TCP until a later ping is answered.
//
// So an outage causes no TLS handshake. One probe runs at a time for all transports of a network.
class ConnectivityProbe final : private DatagramChannel::Handler {
 public:
  ConnectivityProbe(DatagramChannel::Resources& resources, TicketFetcher& fetcher,
                    const ClientNetworkOptions& options);

  // Reports that datagrams with `ticket` have had no reply for the silence timeout.
  void ReportUnresponsive(const Address& node, const IssuedTicket& ticket);

  // Reports a reply to any transport. It refutes the probe's evidence: an overloaded node drops
  // pings too, and a change to TCP would add a handshake for each client to its load.
  void ReportReply(const IssuedTicket& ticket) {
    has_reply_ |= ticket.ticket.key_id == old_ticket_.ticket.key_id;
  }

  // While UDP is blocked, occasionally starts a test with `node`.
  bool CheckUdpBlocked(const Address& node);

  // Changes when all earlier tickets must be replaced.
  uint32_t GetTicketGeneration() const { return ticket_generation_; }

 private:
  enum class Step : uint8_t { kIdle, kConnect, kPingWithOldTicket, kFetch, kPingWithNewTicket };

  void OnReply(const Address& node, DatagramType type, std::string_view payload) override;
  void OnRefused(const Address& node) override;
  void Connect();
  void StartPings(Step step, const IssuedTicket& ticket);
  void SendPing(int remaining_count);
  void FetchTicket();
  void Finish();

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
  bool has_reply_ = false;  // Since the probe started.
  bool is_udp_blocked_ = false;
  uint32_t ticket_generation_ = 0;
  CallbackGuard guard_;
};

}  // namespace ridgeway
