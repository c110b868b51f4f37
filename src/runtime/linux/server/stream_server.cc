#include "runtime/linux/server/stream_server.h"

#include <algorithm>
#include <vector>

#include "runtime/linux/net/stream_message.h"

namespace ridgeway {
namespace {

// A connection is congested when its queued replies reach the unused buffer bytes divided by
// kCongestionDivisor, within these bounds.
constexpr size_t kCongestionDivisor = 16;
constexpr size_t kMinCongestionBytes = kMaxReplyFrameBytes;
constexpr size_t kMaxCongestionBytes = kMaxQueuedStreamBytes / 2;

constexpr size_t kBackpressureBytes = 1 << 20;

// Without the admin role, a frame above kMaxRequestFrameBytes is refused. One with the longest path
// is still read, so that it gets an error.
constexpr size_t kMaxClientMessageBytes = kMaxScanPathBytes + 2 * kMaxRequestFrameBytes;

}  // namespace

StreamServer::StreamServer(LinuxEventLoop& loop, const AccessControl& access_control,
                           ClientPort::Handler& handler, const NodeEndpointOptions& options,
                           NodeEndpointStatistics& statistics)
    : loop_(loop),
      access_control_(access_control),
      handler_(handler),
      statistics_(statistics),
      ticket_lifetime_(options.ticket_lifetime),
      max_connection_count_(std::max<size_t>(options.max_client_connection_count, 1)),
      max_buffer_bytes_(options.max_client_buffer_bytes),
      is_issuing_tickets_(options.issues_tickets) {}

void StreamServer::AdoptConnection(std::unique_ptr<TlsConnection> tls,
                                   const AccessControl::KnownCredential& credential) {
  if (connections_.size() >= max_connection_count_) {
    const auto oldest = std::ranges::min_element(
        connections_, {}, [](const auto& entry) { return entry.second.last_use_time; });
    oldest->second.tls->NotifyClose();
    connections_.erase(oldest);
  }
  const uint64_t id = next_connection_id_++;
  Connection& connection = connections_.try_emplace(id, *this, credential).first->second;
  connection.origin = {.address = tls->GetRemoteAddress(),
                       .connection_id = id,
                       .feature_version = tls->GetRemoteParty().feature_version};
  credential.AttachTo(connection.origin);
  connection.last_use_time = loop_.Now();
  connection.tls = std::move(tls);
  connection.tls->SetBackpressureLimit(kBackpressureBytes);
  if (credential.identity.principal.role != Role::kAdmin) {
    connection.tls->SetMessageSizeLimit(kMaxClientMessageBytes);
  }
  connection.tls->Attach(loop_, connection);
}

bool StreamServer::ReadSlice() {
  do {
    const uint64_t id = readable_connection_ids_.front();
    readable_connection_ids_.pop_front();
    const auto position = connections_.find(id);
    if (position != connections_.end() && position->second.tls->ContinueDeferredRead()) {
      readable_connection_ids_.push_back(id);
    }
  } while (!readable_connection_ids_.empty() && loop_.HasSliceTimeLeft());
  return !readable_connection_ids_.empty();
}

void StreamServer::SetClusterLabel(const ClusterLabel& label) {
  label_ = label;
  for (const auto& [id, connection] : connections_) {
    if (connection.client_label) SendClusterLabel(*connection.tls, label_);
  }
}

void StreamServer::SetRevokedNodes(const std::vector<SerialNumber>& serials) {
  std::string body;
  for (const SerialNumber serial : serials) AppendFixed(serial, body);
  if (std::exchange(revoked_nodes_body_, body) == body) return;
  for (const auto& [id, connection] : connections_) SendRevokedNodes(connection);
}

void StreamServer::SendRevokedNodes(const Connection& connection) const {
  // The label goes first, so that a client never takes the revocations of another cluster.
  if (revoked_nodes_body_.empty() || !connection.client_label) return;
  SendStreamMessage(*connection.tls, {StreamHeader::Type::kRevokedNodes}, revoked_nodes_body_);
}

void StreamServer::SendFrame(const ClientOrigin& origin, std::string_view frame) {
  const auto position = connections_.find(origin.connection_id);
  if (position == connections_.end()) return;
  SendStreamMessage(*position->second.tls, {StreamHeader::Type::kFrame}, frame);
  position->second.OnBuffersChanged();
}

bool StreamServer::IsCongested(const ClientOrigin& origin) const {
  const size_t unused_bytes = max_buffer_bytes_ - std::min(buffer_bytes_, max_buffer_bytes_);
  const size_t congestion_bytes =
      std::clamp(unused_bytes / kCongestionDivisor, kMinCongestionBytes, kMaxCongestionBytes);
  if (buffer_bytes_ < congestion_bytes) return false;
  const auto position = connections_.find(origin.connection_id);
  return position == connections_.end() ||
         position->second.tls->GetQueuedBytes() >= congestion_bytes;
}

// Frees a quarter of the limit, so that the scan of all connections is rare.
void StreamServer::ReclaimBuffers() {
  std::vector<Connection*> connections;
  for (auto& [id, connection] : connections_) {
    connection.tls->FreeEmptyBuffers();
    connection.OnBuffersChanged();
    connections.push_back(&connection);
  }
  std::ranges::sort(connections, {}, &Connection::buffer_bytes);
  for (; buffer_bytes_ > max_buffer_bytes_ / 4 * 3; connections.pop_back()) {
    connections.back()->tls->NotifyClose();
    connections_.erase(uint64_t{connections.back()->origin.connection_id});
  }
  reclaim_timer_.Cancel();
}

void StreamServer::CloseIdleConnections() {
  absl::erase_if(connections_, [](const auto& entry) {
    const Connection& connection = entry.second;
    if (connection.tls->TakeActivityFlag()) return false;
    connection.tls->NotifyClose();
    return true;
  });
}

void StreamServer::SendTickets(const Connection& connection, uint32_t ticket_count) {
  const Duration wall_time = access_control_.GetWallTime(connection.last_use_time);
  ticket_count = is_issuing_tickets_ ? std::min(ticket_count, kMaxTicketsPerRequest) : 0;
  std::string body;
  for (uint32_t index = 0; index < ticket_count; ++index) {
    IssuedTicket ticket =
        access_control_.IssueTicket(connection.credential, wall_time.count(), ticket_lifetime_);
    ticket.address_token =
        access_control_.GetTicketKeys().ComputeAddressToken(connection.origin.address);
    ticket.cluster = label_;
    AppendFixed(ticket, body);
  }
  statistics_.issued_ticket_count += ticket_count;
  SendStreamMessage(*connection.tls, {StreamHeader::Type::kTickets}, body);
}

bool StreamServer::Connection::DeferRead() {
  server.readable_connection_ids_.push_back(origin.connection_id);
  server.read_job_.Wake();
  return true;
}

void StreamServer::Connection::OnBuffersChanged() {
  server.buffer_bytes_ -= std::exchange(buffer_bytes, tls->GetBufferBytes());
  server.buffer_bytes_ += buffer_bytes;
  if (server.buffer_bytes_ > server.max_buffer_bytes_ && !server.reclaim_timer_.IsRunning()) {
    server.reclaim_timer_.Start(0s, [&owner = server] { owner.ReclaimBuffers(); });
  }
}

void StreamServer::Connection::OnMessage(TlsConnection& connection, std::string_view message) {
  last_use_time = server.loop_.Now();
  ByteReader reader(message);
  const auto header = reader.ReadFixed<StreamHeader>();
  if (header.type == StreamHeader::Type::kCluster) {
    SendClusterLabel(connection, server.label_);
    if (!std::exchange(client_label, reader.ReadFixed<ClusterLabel>()))
      server.SendRevokedNodes(*this);
    return;
  }
  if (client_label && !client_label->Accepts(server.label_)) return;
  if (credential.is_revoked ||
      server.access_control_.GetWallTime(last_use_time) / 1s >= credential.identity.expires_at_s) {
    return SendStreamMessage(
        connection, {StreamHeader::Type::kRejected},
        credential.is_revoked ? kRevokedCredentialsMessage : kExpiredCredentialsMessage);
  }
  if (header.type == StreamHeader::Type::kFrame) {
    server.loop_.CountArrival(origin.connection_id);
    server.handler_.OnClientFrame(header.argument, origin, reader.remaining(), last_use_time);
  } else if (header.type == StreamHeader::Type::kTicketRequest) {
    server.SendTickets(*this, header.argument);
  } else {
    OnClosed(connection, {});
  }
}

void StreamServer::Connection::OnClosed(TlsConnection& /*connection*/,
                                        const ConnectionError& /*error*/) {
  server.connections_.erase(uint64_t{origin.connection_id});
}

}  // namespace ridgeway
