#include "runtime/linux/client/client_streams.h"

#include <algorithm>

#include "runtime/linux/net/stream_message.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxStreamCount = 256;
constexpr Duration kIdleCheckInterval = 20s;

// Ends a connection to a host that is gone, so that the next frame dials again.
constexpr Duration kUnacknowledgedTimeout = 3s;

}  // namespace

TlsConnection& ClientStreams::Connect(const Address& node) {
  if (const auto stream = std::ranges::find(streams_, node, &Stream::node);
      stream != streams_.end()) {
    streams_.splice(streams_.begin(), streams_, stream);
    return stream->tls;
  }
  if (streams_.size() == kMaxStreamCount) streams_.pop_back();
  if (!idle_timer_.IsRunning()) ScheduleIdleCheck();
  TlsConnection& tls = streams_.emplace_front(*this, node).tls;
  tls.Connect(node, {});
  return tls;
}

void ClientStreams::SendFrame(const Address& node, GroupId destination, std::string_view frame) {
  TlsConnection& tls = Connect(node);
  Stream& stream = streams_.front();
  // The node needs no new label while both the old and the new one accept it.
  const bool is_node_accepted = stream.sent_label &&
                                stream.sent_label->Accepts(stream.node_label) &&
                                expected_.Accepts(stream.node_label);
  if (!is_node_accepted && std::exchange(stream.sent_label, expected_) != expected_) {
    SendClusterLabel(tls, expected_);
  }
  SendStreamMessage(tls, {StreamHeader::Type::kFrame, destination}, frame);
  stream.awaits_reply = true;
}

void ClientStreams::ScheduleIdleCheck() {
  idle_timer_.Start(kIdleCheckInterval, [this] {
    streams_.remove_if([](Stream& stream) { return !stream.tls.TakeActivityFlag(); });
    if (!streams_.empty()) ScheduleIdleCheck();
  });
}

ClientStreams::Stream::Stream(ClientStreams& streams, const Address& address)
    : owner(streams),
      node(address),
      tls(owner.loop_, owner.context_.CreateClientSession(StreamProtocol::kClient), *this) {}

void ClientStreams::Stream::OnEstablished(TlsConnection& connection) {
  connection.SetUnacknowledgedTimeout(kUnacknowledgedTimeout);
}

void ClientStreams::Stream::OnMessage(TlsConnection& connection, std::string_view message) {
  CertificateVerifier& verifier = owner.context_.verifier();
  const uint32_t revoked_count = verifier.GetRevokedCount();
  if (std::exchange(checked_revoked_count, revoked_count) != revoked_count &&
      verifier.IsRevoked(connection.GetRemoteParty().identity.serial)) {
    return OnClosed(connection, {ConnectionError::Kind::kAuthentication, kRevokedPeerMessage});
  }
  ByteReader reader(message);
  const StreamHeader::Type type = reader.ReadFixed<StreamHeader>().type;
  if (type == StreamHeader::Type::kCluster) node_label = reader.ReadFixed<ClusterLabel>();
  if (!owner.expected_.Accepts(node_label)) {
    return OnClosed(connection, MakeOtherClusterError(owner.expected_, node_label));
  }
  if (type == StreamHeader::Type::kCluster) {
    owner.handler_.OnNodeLabel(node_label);
  } else if (type == StreamHeader::Type::kFrame) {
    awaits_reply = false;
    owner.handler_.OnStreamFrame(Address(node), reader.remaining());
  } else if (type == StreamHeader::Type::kRevokedNodes) {
    AddRevokedNodes(reader, verifier);
  } else if (type == StreamHeader::Type::kRejected) {
    OnClosed(connection, {ConnectionError::Kind::kAuthentication, std::string(reader.remaining())});
  }
}

void ClientStreams::Stream::OnClosed(TlsConnection& /*connection*/, const ConnectionError& error) {
  ClientStreams& streams = owner;
  const Address address = node;
  // A node that closes a connection to make room for another is healthy, but the frame is lost.
  const bool has_lost_frame = awaits_reply && error.kind == ConnectionError::Kind::kGracefulClose;
  streams.streams_.remove_if([&address](const Stream& stream) { return stream.node == address; });
  streams.handler_.OnConnectionError(
      address, has_lost_frame ? ConnectionError::FromErrno(ECONNRESET) : error);
}

}  // namespace ridgeway
