#include "runtime/linux/server/node_endpoint.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "runtime/linux/server/datagram_server.h"
#include "runtime/linux/server/handshake_thread.h"
#include "runtime/linux/server/linux_peer_network.h"
#include "runtime/linux/server/stream_server.h"

namespace ridgeway {
namespace {

constexpr int kListenBacklog = 65535;  // The kernel caps it at net.core.somaxconn.

// A free TCP port may be taken for UDP, so port 0 needs more than one attempt.
constexpr int kMaxFreePortAttempts = 32;

// An OpenSSL session with its record buffers.
constexpr uint64_t kTlsSessionBytes = 64 << 10;

// Without SO_REUSEPORT, so a second node on the same port fails here.
Result<Descriptor> OpenListener(const Address& address) {
  Result<Descriptor> socket = OpenSocket(GetFamily(address), SOCK_STREAM);
  if (!socket.ok()) return socket;
  SetSocketOption(*socket, SOL_SOCKET, SO_REUSEADDR, 1);
  RIDGEWAY_RETURN_IF_ERROR(BindSocket(*socket, address));
  const std::string text = address.ToString();
  if (listen(socket->get(), kListenBacklog) != 0) return MakeSystemError("listen on", text);
  return socket;
}

class LinuxNodeEndpoint final : public NodeEndpoint,
                                private ClientPort,
                                private ClientPort::Handler {
 public:
  LinuxNodeEndpoint(LinuxEventLoop& loop, const NodeEndpointOptions& options,
                    const TicketKey& ticket_key, const Address& address,
                    std::unique_ptr<HandshakeThread> handshakes)
      : address_(address),
        sweep_interval_(options.idle_timeout / 2),
        serial_(options.credentials.identity.serial),
        on_revoked_(options.on_revoked),
        loop_(loop),
        access_control_(ticket_key),
        handshakes_(std::move(handshakes)),
        datagrams_(loop, access_control_, *this, statistics_),
        streams_(loop, access_control_, *this, options, statistics_),
        peers_(loop, *handshakes_, access_control_, address, on_revoked_),
        sweep_timer_(loop) {
    access_control_.SetWallTime(loop.Now(), Duration(loop.GetWallTimeNs()));
  }

  Status Start(const Address& bound_address) {
    RIDGEWAY_RETURN_IF_ERROR(datagrams_.Bind(bound_address));
    RIDGEWAY_RETURN_IF_ERROR(peers_.Start(datagrams_.GetQueues()));
    handshakes_->Start([this](std::unique_ptr<TlsConnection> connection, const ConnectionError&) {
      AdoptConnection(std::move(connection));
    });
    CloseIdleConnections();
    return {};
  }

  const Address& GetAddress() const override { return address_; }
  PeerNetwork& GetPeerNetwork() override { return peers_; }
  ClientPort& GetClientPort() override { return *this; }

  void SetTicketKeys(const std::vector<TicketKey>& keys) override {
    access_control_.SetTicketKeys(keys);
  }

  void SetIssuingTickets(bool is_issuing) override { streams_.SetIssuingTickets(is_issuing); }

  void SetRevokedSerials(const std::vector<SerialNumber>& serials,
                         const std::vector<SerialNumber>& node_serials) override {
    access_control_.SetRevokedSerials(serials);
    handshakes_->GetVerifier().AddRevokedSerials(serials);
    peers_.CloseRevokedConnections();
    streams_.SetRevokedNodes(node_serials);
    if (access_control_.IsRevoked(serial_)) on_revoked_();
  }

  void SetWallTime(Duration wall_time) override {
    const TimePoint now = loop_.Now();
    access_control_.SetWallTime(now, wall_time);
    handshakes_->GetVerifier().SetWallTime(now, wall_time);
  }

  NodeEndpointStatistics GetStatistics() const override {
    NodeEndpointStatistics statistics = statistics_;
    statistics.handshake_count = handshakes_->GetSuccessCount();
    statistics.failed_handshake_count = handshakes_->GetFailureCount();
    statistics.received_peer_datagram_count = peers_.GetReceivedDatagramCount();
    statistics.dropped_peer_message_count = peers_.GetDroppedMessageCount();
    statistics.client_connection_count = streams_.GetConnectionCount();
    statistics.peer_connection_count = peers_.GetConnectionCount();
    statistics.client_buffer_bytes = streams_.GetBufferBytes();
    return statistics;
  }

 private:
  void SetHandler(ClientPort::Handler* handler) override { handler_ = handler; }
  void OpenQueue(GroupId destination) override { datagrams_.GetQueues().OpenQueue(destination); }
  void CloseQueue(GroupId destination) override { datagrams_.GetQueues().CloseQueue(destination); }

  void Send(const ClientOrigin& origin, std::string_view frame) override {
    if (origin.connection_id == 0) {
      datagrams_.SendFrame(origin, frame);
    } else {
      streams_.SendFrame(origin, frame);
    }
  }

  bool IsCongested(const ClientOrigin& origin) const override {
    return streams_.IsCongested(origin);
  }

  void OnClientFrame(GroupId destination, const ClientOrigin& origin, std::string_view frame,
                     TimePoint arrival) override {
    if (handler_ != nullptr) handler_->OnClientFrame(destination, origin, frame, arrival);
  }

  void AdoptConnection(std::unique_ptr<TlsConnection> connection) {
    const RemoteParty& party = connection->GetRemoteParty();
    if (party.protocol == StreamProtocol::kPeer) {
      return peers_.AdoptAcceptedConnection(std::move(connection));
    }
    const AccessControl::KnownCredential& credential =
        access_control_.AddCredential(party.identity);
    streams_.AdoptConnection(std::move(connection), credential);
    datagrams_.ReleaseWaitingFrames(credential);
  }

  void CloseIdleConnections() {
    streams_.CloseIdleConnections();
    peers_.CloseIdleConnections();
    sweep_timer_.Start(sweep_interval_, [this] { CloseIdleConnections(); });
  }

  const Address address_;
  const Duration sweep_interval_;
  const SerialNumber serial_;
  const std::function<void()> on_revoked_;
  LinuxEventLoop& loop_;
  ClientPort::Handler* handler_ = nullptr;
  NodeEndpointStatistics statistics_;
  AccessControl access_control_;
  const std::unique_ptr<HandshakeThread> handshakes_;
  DatagramServer datagrams_;
  StreamServer streams_;
  LinuxPeerNetwork peers_;
  Timer sweep_timer_;
};

Result<std::unique_ptr<NodeEndpoint>> OpenOnce(LinuxEventLoop& loop,
                                               const NodeEndpointOptions& options) {
  const Credentials& credentials = options.credentials;
  if (credentials.identity.principal.role != Role::kNode || !credentials.ticket_key) {
    return Status(ErrorCode::kPermissionDenied, "a node needs credentials with the node role");
  }
  Result<TlsContext> context = TlsContext::Create(credentials);
  if (!context.ok()) return context.status();
  auto thread_loop = LinuxEventLoop::Create();
  if (!thread_loop.ok()) return thread_loop.status();
  Result<Descriptor> listener = OpenListener(options.listen_address);
  if (!listener.ok()) return listener.status();

  const Address bound_address = GetLocalAddress(*listener);
  Address address = options.advertised_address.value_or(bound_address);
  if (address.port == 0) address.port = bound_address.port;
  if (IsWildcard(address)) {
    return Status(ErrorCode::kInvalidArgument,
                  fmt::format("cannot advertise the wildcard address {}; set an advertised address",
                              address.ToString()));
  }
  auto endpoint = std::make_unique<LinuxNodeEndpoint>(
      loop, options, *credentials.ticket_key, address,
      std::make_unique<HandshakeThread>(loop, *std::move(thread_loop), *std::move(context),
                                        *std::move(listener), options.max_handshake_count));
  RIDGEWAY_RETURN_IF_ERROR(endpoint->Start(bound_address));
  return std::unique_ptr<NodeEndpoint>(std::move(endpoint));
}

}  // namespace

// Sessions get an eighth of the memory, and buffers a sixteenth. Client connections and handshakes
// together leave half of the descriptors to peers, datagram queues and files.
void NodeEndpointOptions::FitToResources(uint64_t memory_limit_bytes, uint64_t descriptor_limit) {
  max_client_buffer_bytes = std::min(max_client_buffer_bytes, memory_limit_bytes / 16);
  max_client_connection_count =
      std::min({max_client_connection_count, memory_limit_bytes / 8 / kTlsSessionBytes,
                descriptor_limit / 3});
  max_handshake_count = std::min(max_handshake_count, max_client_connection_count / 2 + 1);
}

Result<std::unique_ptr<NodeEndpoint>> NodeEndpoint::Open(LinuxEventLoop& loop,
                                                         const NodeEndpointOptions& options) {
  for (int attempt = 1;; ++attempt) {
    Result<std::unique_ptr<NodeEndpoint>> endpoint = OpenOnce(loop, options);
    if (endpoint.code() != ErrorCode::kUnavailable || options.listen_address.port != 0 ||
        attempt == kMaxFreePortAttempts) {
      return endpoint;
    }
  }
}

}  // namespace ridgeway
