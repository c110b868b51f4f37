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

// For ClientTransport::Handler::OnAuthenticationFailure.
inline Status MakeAuthenticationStatus(const Address& node, const ConnectionError& error) {
  return Status(error.rejection_code,
                "cannot authenticate with node " + node.ToString() + ": " + error.message);
}

}  // namespace ridgeway
