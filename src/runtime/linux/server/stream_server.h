#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <memory>
#include <optional>

#include "runtime/client_port.h"
#include "runtime/linux/net/tls_connection.h"
#include "runtime/linux/server/node_endpoint.h"
#include "runtime/security/access_control.h"

namespace ridgeway {

// The TCP half of a node's ClientPort: frames and ticket requests.
//
// One Job reads the connections round robin, so a flood delays neither datagrams nor peer messages.
//
// The buffers of all connections share NodeEndpointOptions::max_client_buffer_bytes. A connection
// is congested when its queued replies exceed a share of the unused part of that limit, so each
// further slow reader gets less. At the limit, the connections with the largest buffers are closed.
class StreamServer {
 public:
  StreamServer(LinuxEventLoop& loop, const AccessControl& access_control,
               ClientPort::Handler& handler, const NodeEndpointOptions& options,
               NodeEndpointStatistics& statistics);

  // At the limit of connections, closes the least recently used one.
  void AdoptConnection(std::unique_ptr<TlsConnection> tls,
                       const AccessControl::KnownCredential& credential);

  void SendFrame(const ClientOrigin& origin, std::string_view frame);
  bool IsCongested(const ClientOrigin& origin) const;

  // Closes the connections that carried nothing since the previous call.
  void CloseIdleConnections();

  void SetIssuingTickets(bool is_issuing) { is_issuing_tickets_ = is_issuing; }
  void SetTicketLifetime(Duration lifetime) { ticket_lifetime_ = lifetime; }

  // Each tells the clients of all present and future connections.
  void SetClusterLabel(const ClusterLabel& label);
  void SetRevokedNodes(const std::vector<SerialNumber>& serials);

  size_t GetConnectionCount() const { return connections_.size(); }
  size_t GetBufferBytes() const { return buffer_bytes_; }

 private:
  struct Connection final : TlsConnection::Handler {
    Connection(StreamServer& owner, const AccessControl::KnownCredential& known_credential)
        : server(owner), credential(known_credential) {}
    ~Connection() override { server.buffer_bytes_ -= buffer_bytes; }
    bool DeferRead() override;
    void OnBuffersChanged() override;
    void OnMessage(TlsConnection& connection, std::string_view message) override;
    void OnClosed(TlsConnection& connection, const ConnectionError& error) override;

    StreamServer& server;
    const AccessControl::KnownCredential& credential;
    std::unique_ptr<TlsConnection> tls;
    ClientOrigin origin;
    std::optional<ClusterLabel> client_label;
    TimePoint last_use_time;
    size_t buffer_bytes = 0;  // Its part of `server.buffer_bytes_`.
  };

  bool ReadSlice();
  void SendRevokedNodes(const Connection& connection) const;
  void SendTickets(const Connection& connection, uint32_t ticket_count);
  void ReclaimBuffers();

  LinuxEventLoop& loop_;
  const AccessControl& access_control_;
  ClientPort::Handler& handler_;
  NodeEndpointStatistics& statistics_;
  Duration ticket_lifetime_;
  const size_t max_connection_count_;
  const size_t max_buffer_bytes_;
  size_t buffer_bytes_ = 0;
  Timer reclaim_timer_{loop_};
  bool is_issuing_tickets_;
  absl::node_hash_map<uint64_t, Connection> connections_;
  uint64_t next_connection_id_ = 1;
  ClusterLabel label_;
  std::string revoked_nodes_body_;
  std::deque<uint64_t> readable_connection_ids_;  // No duplicates. May name closed connections.
  Job read_job_{loop_.GetScheduler(), WorkClass::kReceive, kNodeService,
                [this] { return ReadSlice(); }};
};

}  // namespace ridgeway
