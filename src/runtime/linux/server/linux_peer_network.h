#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <list>
#include <memory>

#include "runtime/linux/server/datagram_queues.h"
#include "runtime/linux/server/handshake_thread.h"
#include "runtime/linux/server/peer_datagrams.h"
#include "runtime/peer_network.h"
#include "runtime/security/access_control.h"

namespace ridgeway {

// Both nodes of a pair send on one connection for each priority, so that TCP acknowledgements ride
// on replies. The dialer's first message names its advertised address and the priority. The urgent
// connection also provides the keys for datagrams.
class LinuxPeerNetwork final : public PeerNetwork {
 public:
  // `on_revoked` is called when a peer refuses this node's certificate as revoked.
  LinuxPeerNetwork(LinuxEventLoop& loop, HandshakeThread& handshakes,
                   const AccessControl& access_control, const Address& local_address,
                   std::function<void()> on_revoked);

  // Required first. `queues` is bound, and outlives this object.
  Status Start(DatagramQueues& queues);

  void SetHandler(Handler* handler) override { handler_ = handler; }
  void Send(const Address& peer, PeerPriority priority, std::string_view header,
            std::string_view body) override;

  void AdoptAcceptedConnection(std::unique_ptr<TlsConnection> connection);

  // Closes the connections that carried nothing since the previous call.
  void CloseIdleConnections();
  void CloseRevokedConnections();

  size_t GetConnectionCount() const { return connections_.size(); }
  uint64_t GetReceivedDatagramCount() const { return datagrams_.GetReceivedMessageCount(); }
  uint64_t GetDroppedMessageCount() const { return dropped_message_count_; }

 private:
  using LinkKey = std::pair<Address, PeerPriority>;

  struct Connection final : TlsConnection::Handler {
    explicit Connection(LinuxPeerNetwork& owner) : network(owner) {}
    void OnMessage(TlsConnection& connection, std::string_view message) override;
    void OnClosed(TlsConnection& connection, const ConnectionError& error) override;

    LinuxPeerNetwork& network;
    std::unique_ptr<TlsConnection> tls;
    std::optional<LinkKey> key;  // Absent until the first message of an accepted connection.
    std::unique_ptr<PeerDatagrams::Session> datagrams;
    bool was_dialed = false;
    TimePoint established_at;
  };

  // The link to one peer for one priority. A connection that it no longer uses is read until it is
  // idle.
  struct Link {
    Connection* connection = nullptr;
    OutputMessageBuffer backlog;  // While there is no connection.
    bool is_dialing = false;
    TimePoint next_dial_time;
    TimePoint next_warning_time;
    // On a link that loses packets, connections time out faster than they are established. So after
    // a timeout, and until this time, the datagram session of a closed connection stays.
    TimePoint loss_expiry;
    std::unique_ptr<PeerDatagrams::Session> former_datagrams;
  };

  bool SendDatagram(const Address& peer, std::string_view header, std::string_view body);
  void DeliverMessage(const Address& sender, std::string_view message);
  void SendLocally(std::string_view header, std::string_view body);
  void DeliverLocalMessages();
  void Dial(const LinkKey& key, Link& link);
  void OnDialed(const LinkKey& key, std::unique_ptr<TlsConnection> tls,
                const ConnectionError& error);
  void OnRejected(const LinkKey& key, const ConnectionError& error);
  Connection* AddConnection(std::unique_ptr<TlsConnection> tls);
  void BindConnection(Connection& connection, const LinkKey& key);
  bool IsPreferred(const Connection& candidate, const Connection& current,
                   const Address& peer) const;
  void RetainDatagramSession(Connection& connection, const ConnectionError& error);
  void RemoveConnection(const Connection& connection);
  void CloseConnections(absl::FunctionRef<bool(TlsConnection&)> should_close);

  LinuxEventLoop& loop_;
  HandshakeThread& handshakes_;
  const AccessControl& access_control_;
  const Address local_address_;
  const std::function<void()> on_revoked_;
  Handler* handler_ = nullptr;
  PeerDatagrams datagrams_;
  absl::flat_hash_map<LinkKey, Link> links_;
  std::list<Connection> connections_;
  OutputMessageBuffer local_messages_;
  uint64_t dropped_message_count_ = 0;
  CallbackGuard guard_;
};

}  // namespace ridgeway
