#pragma once

#include <list>
#include <memory>
#include <vector>

#include "runtime/linux/client/node_selector.h"
#include "runtime/linux/net/tls_connection.h"
#include "runtime/security/envelope.h"

namespace ridgeway {

// Fetches tickets over short-lived TLS connections. Requests to one node that wait for the same
// handshake share it. A handshake is repeated if the credentials are replaced while it runs.
class TicketFetcher {
 public:
  // `issuer` made the handshake. `error` is valid if `ticket` is null. Never runs inside
  // RequestTicket.
  using Callback = absl::AnyInvocable<void(const Address& issuer, const IssuedTicket* ticket,
                                           const ConnectionError& error)>;

  TicketFetcher(LinuxEventLoop& loop, const TlsContext& context, size_t tickets_per_handshake);

  // Asks `node` if `alternatives` is empty. Otherwise a NodeSelector starts with all of them.
  void RequestTicket(const Address& node, std::span<const Address> alternatives,
                     const ClusterLabel& expected, const void* requester, Callback callback);

  // Drops the callbacks of `requester`, and abandons the handshakes that nobody else needs.
  void CancelRequests(const void* requester);

  // True if a new request would wait for other handshakes of this process.
  bool IsSaturated() const { return !waiting_fetches_.empty(); }

  // Returns the last failure of kind kAuthentication or kOtherCluster, and its node.
  const ConnectionError& last_rejection() const { return last_rejection_; }
  const Address& rejecting_node() const { return rejecting_node_; }

 private:
  struct Request {
    const void* requester;
    Callback callback;
  };

  struct Fetch final : TlsConnection::Handler {
    Fetch(TicketFetcher& owner, const Address& address)
        : fetcher(owner), node(address), issuer(address), timer(owner.loop_) {}
    void Connect(const Address& address);
    bool HasFormerCredentials() const;
    void OnEstablished(TlsConnection& connection) override;
    void OnMessage(TlsConnection& connection, std::string_view message) override;
    void OnClosed(TlsConnection& connection, const ConnectionError& error) override;

    TicketFetcher& fetcher;
    const Address node;
    Address issuer;
    ClusterLabel expected;
    std::vector<Address> candidates;  // Empty, or starts with `node`.
    std::optional<NodeSelector> selector;
    std::vector<Request> requests;
    std::unique_ptr<TlsConnection> tls;
    Timer timer;
    uint32_t credential_generation = 0;  // Of `tls`.
    bool is_request_sent = false;
  };

  void StartWaitingFetches();
  void FinishFetch(Fetch& fetch, std::string_view tickets, const ConnectionError& error);

  LinuxEventLoop& loop_;
  const TlsContext& context_;
  const size_t tickets_per_handshake_;
  std::list<Fetch> running_fetches_;
  std::list<Fetch> waiting_fetches_;
  ConnectionError last_rejection_;
  Address rejecting_node_;
  TimePoint rejection_expiry_;
  uint32_t rejected_credential_generation_ = 0;
};

}  // namespace ridgeway
