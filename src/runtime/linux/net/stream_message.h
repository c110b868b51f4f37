#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/coding.h"
#include "runtime/linux/net/tls_connection.h"
#include "runtime/security/envelope.h"

namespace ridgeway {

inline constexpr uint32_t kMaxTicketsPerRequest = 1024;

// A message is accepted while less than this is queued, so the largest frame always fits.
inline constexpr size_t kMaxQueuedStreamBytes = 8 << 20;

// The start of each message on a connection between a client and a node.
struct StreamHeader {
  enum class Type : uint32_t {
    kFrame = 1,          // In a request, `argument` is the destination.
    kTicketRequest = 2,  // `argument` is the number of tickets.
    kTickets = 3,        // The body is an array of IssuedTicket.
    kRejected = 4,       // The client's certificate has expired or is revoked. The body says which.
    kRevokedNodes = 5,   // Unrequested. The body is an array of SerialNumber.
    // The body is a ClusterLabel. A client sends its own before any other message, and whenever
    // that changes. The node answers with its own, sends each change, and ignores all other
    // messages while the client's label does not accept its own.
    kCluster = 6,
  };

  Type type{};
  uint32_t argument = 0;
};

// Drops the message if the connection's queue is full.
inline void SendStreamMessage(TlsConnection& connection, StreamHeader header,
                              std::string_view body = {}) {
  if (connection.GetQueuedBytes() < kMaxQueuedStreamBytes && body.size() <= kMaxStreamFrameBytes) {
    connection.SendMessage(ViewBytes(header), body);
  }
}

// `body` is that of a message of Type::kRevokedNodes.
inline void AddRevokedNodes(ByteReader body, CertificateVerifier& verifier) {
  std::vector<SerialNumber> serials(body.remaining().size() / sizeof(SerialNumber));
  for (SerialNumber& serial : serials) serial = body.ReadFixed<SerialNumber>();
  verifier.AddRevokedSerials(serials);
}

inline void SendClusterLabel(TlsConnection& connection, const ClusterLabel& label) {
  const StreamHeader header{StreamHeader::Type::kCluster};
  connection.SendMessage(ViewBytes(header), ViewBytes(label));
}

// `expected` does not accept `node`.
inline ConnectionError MakeOtherClusterError(const ClusterLabel& expected,
                                             const ClusterLabel& node) {
  const char* message = "belongs to another cluster than this client";
  if (node.cluster_id == ClusterLabel::kNoCluster) {
    message = "has not joined a cluster yet";
  } else if (node.cluster_id == expected.cluster_id) {
    message = "has an earlier incarnation: it has missed an 'admin recover-shard'";
  }
  return {.kind = ConnectionError::Kind::kOtherCluster, .message = message, .node_label = node};
}

// For ClientTransport::Handler::OnAuthenticationFailure.
inline Status MakeAuthenticationStatus(const Address& node, const ConnectionError& error) {
  return Status(error.rejection_code,
                "cannot authenticate with node " + node.ToString() + ": " + error.message);
}

}  // namespace ridgeway
