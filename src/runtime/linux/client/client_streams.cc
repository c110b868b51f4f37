#include "runtime/linux/client/client_streams.h"

#include <algorithm>

#include "runtime/linux/net/stream_message.h"
#include "runtime/peer_certificate_errors.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxStreamCount = 256;
constexpr Duration kIdleCheckInterval = 20s;

// Ends a connection to a host that is gone, so that the next frame dials again.
constexpr Duration kUnacknowledgedTimeout = 3s;

}  // namespace

TlsConnection& ClientStreams::Connect(const Address& node) {
  Stream& stream = OpenStream(node);
  stream.is_required = true;
  return stream.tls;
}

ClientStreams::Stream& ClientStreams::OpenStream(const Address& node) {
  const auto is_usable = [&node](const Stream& stream) {
    return stream.node == node && !stream.HasFormerCredentials();
  };
  if (const auto stream = std::ranges::find_if(streams_, is_usable); stream != streams_.end()) {
    streams_.splice(streams_.begin(), streams_, stream);
    return *stream;
  }
  if (streams_.size() == kMaxStreamCount) streams_.pop_back();
  if (!idle_timer_.IsRunning()) ScheduleIdleCheck();
  Stream& stream = streams_.emplace_front(*this, node);
  stream.tls.Connect(node, {});
  return stream;
}

void ClientStreams::SendFrame(const Address& node, GroupId destination, std::string_view frame) {
  Stream& stream = OpenStream(node);
  stream.is_required = true;
  stream.SendFrame(destination, frame);
}

bool ClientStreams::SendFallbackFrame(const Address& node, GroupId destination,
                                      std::string_view frame) {
  Stream& stream = OpenStream(node);
  const bool is_established = stream.tls.is_established();
  stream.SendFrame(destination, frame);
  return is_established;
}

void ClientStreams::CancelFallbackHandshakes(absl::FunctionRef<bool(const Address&)> is_needed) {
  streams_.remove_if([&](const Stream& stream) {
    return !stream.is_required && !stream.tls.is_established() && !is_needed(stream.node);
  });
}

std::vector<Address> ClientStreams::DropUnsentFrames(
    absl::FunctionRef<bool(std::string_view)> is_dropped) {
  std::vector<Address> closed_nodes;
  streams_.remove_if([&](Stream& stream) {
    std::erase_if(stream.held_frames, [&](const auto& held) { return is_dropped(held.second); });
    if (!stream.tls.HasOutputBacklog()) return false;
    closed_nodes.push_back(stream.node);
    return true;
  });
  return closed_nodes;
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
      credential_generation(owner.context_.credential_generation()),
      tls(owner.loop_, owner.context_.CreateClientSession(StreamProtocol::kClient), *this) {}

bool ClientStreams::Stream::HasFormerCredentials() const {
  return credential_generation != owner.context_.credential_generation();
}

void ClientStreams::Stream::SendFrame(GroupId destination, std::string_view frame) {
  awaits_reply = true;
  if (tls.is_established()) return WriteFrame(destination, frame);
  held_frames.emplace_back(destination, frame);
}

void ClientStreams::Stream::WriteFrame(GroupId destination, std::string_view frame) {
  const ClusterLabel& expected = owner.expected_;
  // The node needs no new label while both the old and the new one accept it.
  const bool is_node_accepted =
      sent_label && sent_label->Accepts(node_label) && expected.Accepts(node_label);
  if (!is_node_accepted && std::exchange(sent_label, expected) != expected) {
    SendClusterLabel(tls, expected);
  }
  SendStreamMessage(tls, {StreamHeader::Type::kFrame, destination}, frame);
}

void ClientStreams::Stream::OnEstablished(TlsConnection& connection) {
  connection.SetUnacknowledgedTimeout(kUnacknowledgedTimeout);
  for (const auto& [destination, frame] : std::exchange(held_frames, {})) {
    WriteFrame(destination, frame);
  }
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
  // The same holds for one that rejects former credentials.
  const bool is_node_usable =
      error.kind == ConnectionError::Kind::kGracefulClose || HasFormerCredentials();
  const bool has_lost_frame = awaits_reply;
  streams.streams_.remove_if([this](const Stream& stream) { return &stream == this; });
  if (is_node_usable && !has_lost_frame) return;
  streams.handler_.OnConnectionError(
      address, is_node_usable ? ConnectionError::FromErrno(ECONNRESET) : error);
}

}  // namespace ridgeway
