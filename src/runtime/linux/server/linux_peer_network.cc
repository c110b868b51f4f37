#include "runtime/linux/server/linux_peer_network.h"

#include <spdlog/spdlog.h>

#include "base/coding.h"
#include "runtime/linux/server/listeners.h"

namespace ridgeway {
namespace {

// A message is accepted while less than this is queued, so the largest message always fits.
constexpr size_t kMaxQueuedBytes = 32 << 20;

// Overlapping attempts find a healed network within one interval, whatever the round trip.
constexpr DialOptions kDialOptions{
    .timeout = 1s, .attempt_interval = 100ms, .syn_traffic_class = kPeerSynTrafficClass};
constexpr Duration kRedialDelay = 50ms;
constexpr Duration kRedialDelayAfterRejection = 1s;
constexpr Duration kWarningInterval = 60s;

// TCP retransmits after about 200 and 600 ms, and then ever more rarely. Dialing is faster.
constexpr Duration kUrgentUnacknowledgedTimeout = 700ms;
constexpr Duration kBulkUnacknowledgedTimeout = 2s;
// The peer's timeout shows as a reset. See Link::loss_expiry.
constexpr Duration kLossyLinkPeriod = 30s;

// Two connections that are established within this time come from dials that crossed.
constexpr Duration kCrossingWindow = 500ms;

}  // namespace

LinuxPeerNetwork::LinuxPeerNetwork(LinuxEventLoop& loop, HandshakeThread& handshakes,
                                   const AccessControl& access_control,
                                   const Address& local_address, std::function<void()> on_revoked)
    : loop_(loop),
      handshakes_(handshakes),
      access_control_(access_control),
      local_address_(local_address),
      on_revoked_(std::move(on_revoked)),
      datagrams_(loop, std::bind_front(&LinuxPeerNetwork::DeliverMessage, this)) {}

Status LinuxPeerNetwork::Start(DatagramQueues& queues) {
  datagrams_.SetSockets(queues.GetPeerSocket(), queues.GetPeerSendSocket());
  return queues.WatchPeerSocket(datagrams_);
}

void LinuxPeerNetwork::Send(const Address& peer, PeerPriority priority, std::string_view header,
                            std::string_view body) {
  if (header.size() + body.size() > kMaxPeerMessageBytes) {
    spdlog::error("event=peer_message_too_large peer={} bytes={} limit_bytes={}", peer.ToString(),
                  header.size() + body.size(), kMaxPeerMessageBytes);
    ++dropped_message_count_;
    return;
  }
  if (peer == local_address_) return SendLocally(header, body);
  if (priority == PeerPriority::kDatagramOnly) {
    Link& link = links_[{peer, PeerPriority::kUrgent}];
    if (link.connection != nullptr) {
      link.connection->datagrams->SendMessageUnconditionally(header, body);
    }
    // The peer may not have the keys of a new connection yet.
    const bool is_new = link.connection == nullptr || !link.connection->datagrams->IsConfirmed();
    if (is_new && link.former_datagrams != nullptr && loop_.Now() < link.loss_expiry) {
      link.former_datagrams->SendMessageUnconditionally(header, body);
    }
    return;
  }
  if (priority == PeerPriority::kDatagram) {
    if (SendDatagram(peer, header, body)) return;
    priority = PeerPriority::kUrgent;
  }
  const LinkKey key(peer, priority);
  Link& link = links_[key];
  TlsConnection* const tls = link.connection == nullptr ? nullptr : link.connection->tls.get();
  if ((tls != nullptr ? tls->GetQueuedBytes() : link.backlog.GetBytes().size()) >=
      kMaxQueuedBytes) {
    ++dropped_message_count_;
  } else if (tls != nullptr) {
    tls->SendMessage(header, body);
  } else {
    link.backlog.AppendMessage(header, body);
    if (!link.is_dialing) Dial(key, link);
  }
}

bool LinuxPeerNetwork::SendDatagram(const Address& peer, std::string_view header,
                                    std::string_view body) {
  Connection* const connection = links_[{peer, PeerPriority::kUrgent}].connection;
  return connection != nullptr && connection->datagrams->SendMessage(header, body);
}

void LinuxPeerNetwork::DeliverMessage(const Address& sender, std::string_view message) {
  if (handler_ != nullptr) handler_->OnPeerMessage(sender, message);
}

void LinuxPeerNetwork::SendLocally(std::string_view header, std::string_view body) {
  const size_t queued_bytes = local_messages_.GetBytes().size();
  if (queued_bytes >= kMaxQueuedBytes) {
    ++dropped_message_count_;
    return;
  }
  if (queued_bytes == 0) loop_.Yield(guard_.Wrap([this] { DeliverLocalMessages(); }));
  local_messages_.AppendMessage(header, body);
}

void LinuxPeerNetwork::DeliverLocalMessages() {
  const OutputMessageBuffer messages = std::exchange(local_messages_, {});
  for (ByteReader reader(messages.GetBytes()); !reader.empty();) {
    DeliverMessage(local_address_, ReadStreamMessage(reader));
  }
}

void LinuxPeerNetwork::Dial(const LinkKey& key, Link& link) {
  link.is_dialing = true;
  loop_.StartTimer(link.next_dial_time - loop_.Now(), guard_.Wrap([this, key] {
    handshakes_.DialPeer(key.first, kDialOptions,
                         [this, key](std::unique_ptr<TlsConnection> tls, const auto& error) {
                           OnDialed(key, std::move(tls), error);
                         });
  }));
}

void LinuxPeerNetwork::OnDialed(const LinkKey& key, std::unique_ptr<TlsConnection> tls,
                                const ConnectionError& error) {
  Link& link = links_[key];
  link.is_dialing = false;
  link.next_dial_time = loop_.Now() + kRedialDelay;
  if (Connection* connection = tls ? AddConnection(std::move(tls)) : nullptr) {
    std::string hello;
    AppendFixed(local_address_, hello);
    AppendFixed(key.second, hello);
    connection->tls->SendMessage(hello, {});
    connection->was_dialed = true;
    return BindConnection(*connection, key);
  }
  link.backlog = {};
  if (error.kind == ConnectionError::Kind::kAuthentication) OnRejected(key, error);
  if (error.kind == ConnectionError::Kind::kReset && link.connection == nullptr &&
      handler_ != nullptr) {
    handler_->OnPeerDisconnected(key.first);
  }
}

void LinuxPeerNetwork::OnRejected(const LinkKey& key, const ConnectionError& error) {
  Link& link = links_[key];
  link.next_dial_time = loop_.Now() + kRedialDelayAfterRejection;
  if (loop_.Now() < link.next_warning_time) return;
  link.next_warning_time = loop_.Now() + kWarningInterval;
  spdlog::warn("event=peer_authentication_failed peer={} error=[{}]", key.first.ToString(),
               error.message);
}

void LinuxPeerNetwork::AdoptAcceptedConnection(std::unique_ptr<TlsConnection> connection) {
  AddConnection(std::move(connection));
}

// Returns null if the peer's certificate is revoked.
LinuxPeerNetwork::Connection* LinuxPeerNetwork::AddConnection(std::unique_ptr<TlsConnection> tls) {
  if (access_control_.IsRevoked(tls->GetRemoteParty().identity.serial)) return nullptr;
  Connection& connection = connections_.emplace_back(*this);
  connection.tls = std::move(tls);
  connection.established_at = loop_.Now();
  connection.tls->Attach(loop_, connection);
  return &connection;
}

void LinuxPeerNetwork::BindConnection(Connection& connection, const LinkKey& key) {
  connection.key = key;
  if (key.second == PeerPriority::kUrgent) {
    connection.datagrams = std::make_unique<PeerDatagrams::Session>(
        datagrams_, *connection.tls, connection.was_dialed, key.first);
  }
  connection.tls->SetUnacknowledgedTimeout(key.second == PeerPriority::kUrgent
                                               ? kUrgentUnacknowledgedTimeout
                                               : kBulkUnacknowledgedTimeout);
  Link& link = links_[key];
  if (link.connection != nullptr && !IsPreferred(connection, *link.connection, key.first)) return;
  link.connection = &connection;
  connection.tls->SendMessages(std::exchange(link.backlog, {}));
}

// A new connection usually means that the peer lost the old one. If two dials crossed, both nodes
// choose the one from the lower address.
bool LinuxPeerNetwork::IsPreferred(const Connection& candidate, const Connection& current,
                                   const Address& peer) const {
  return candidate.was_dialed == current.was_dialed ||
         candidate.established_at - current.established_at > kCrossingWindow ||
         candidate.was_dialed == (local_address_ < peer);
}

void LinuxPeerNetwork::Connection::OnMessage(TlsConnection& /*connection*/,
                                             std::string_view message) {
  if (key) return network.DeliverMessage(Address(key->first), message);
  ByteReader reader(message);
  const auto peer = reader.ReadFixed<Address>();
  const auto priority = reader.ReadFixed<PeerPriority>();
  if (!reader.ok() || priority > PeerPriority::kBulk) return network.RemoveConnection(*this);
  network.BindConnection(*this, {peer, priority});
}

void LinuxPeerNetwork::Connection::OnClosed(TlsConnection& /*connection*/,
                                            const ConnectionError& error) {
  LinuxPeerNetwork& owner = network;
  std::optional<Address> lost_peer;
  if (key && owner.links_[*key].connection == this && error.kind == ConnectionError::Kind::kReset) {
    lost_peer = key->first;
  }
  // In TLS 1.3 a dialer's certificate is refused after its handshake, so the peer is authenticated.
  if (key && error.kind == ConnectionError::Kind::kAuthentication) {
    owner.OnRejected(*key, error);
    if (error.message == kRevokedCredentialsMessage) owner.on_revoked_();
  }
  if (datagrams != nullptr) owner.RetainDatagramSession(*this, error);
  owner.RemoveConnection(*this);
  if (lost_peer && owner.handler_ != nullptr) owner.handler_->OnPeerDisconnected(*lost_peer);
}

// A session that the peer has used is not replaced by one that it may never have had.
void LinuxPeerNetwork::RetainDatagramSession(Connection& connection, const ConnectionError& error) {
  Link& link = links_[*connection.key];
  if (error.kind == ConnectionError::Kind::kOther)
    link.loss_expiry = loop_.Now() + kLossyLinkPeriod;
  if (error.kind == ConnectionError::Kind::kAuthentication || loop_.Now() >= link.loss_expiry) {
    link.former_datagrams.reset();
  } else if (connection.datagrams->IsConfirmed()) {
    link.former_datagrams = std::move(connection.datagrams);
  }
}

void LinuxPeerNetwork::RemoveConnection(const Connection& connection) {
  const auto link = connection.key ? links_.find(*connection.key) : links_.end();
  if (link != links_.end() && link->second.connection == &connection) {
    link->second.connection = nullptr;
  }
  connections_.remove_if([&](const Connection& other) { return &other == &connection; });
}

void LinuxPeerNetwork::CloseConnections(absl::FunctionRef<bool(TlsConnection&)> should_close) {
  for (auto position = connections_.begin(); position != connections_.end();) {
    const Connection& connection = *position++;
    if (!should_close(*connection.tls)) continue;
    connection.tls->NotifyClose();
    RemoveConnection(connection);
  }
}

void LinuxPeerNetwork::CloseIdleConnections() {
  CloseConnections([](TlsConnection& tls) { return !tls.TakeActivityFlag(); });
  for (auto& [key, link] : links_) {
    if (loop_.Now() >= link.loss_expiry) link.former_datagrams.reset();
  }
  absl::erase_if(links_, [this](const auto& entry) {
    const Link& link = entry.second;
    return link.connection == nullptr && link.former_datagrams == nullptr && !link.is_dialing &&
           link.next_dial_time < loop_.Now();
  });
}

void LinuxPeerNetwork::CloseRevokedConnections() {
  for (auto& [key, link] : links_) link.former_datagrams.reset();
  CloseConnections([this](TlsConnection& tls) {
    return access_control_.IsRevoked(tls.GetRemoteParty().identity.serial);
  });
}

}  // namespace ridgeway
