#include "node/daemon/address_check.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "runtime/linux/net/tls_connection.h"

namespace ridgeway {
namespace {

constexpr Duration kHandshakeTimeout = 1s;

struct HandshakeOutcome final : TlsConnection::Handler {
  void OnEstablished(TlsConnection& /*connection*/) override { is_established = true; }
  void OnClosed(TlsConnection& /*connection*/, const ConnectionError& /*error*/) override {
    is_closed = true;
  }

  bool is_established = false;
  bool is_closed = false;
};

}  // namespace

// A proxy accepts connections without a node behind it, so only a handshake counts.
Status CheckAddressIsUnused(const Address& address, const Credentials& credentials) {
  RIDGEWAY_ASSIGN_OR_RETURN(context, TlsContext::Create(credentials));
  RIDGEWAY_ASSIGN_OR_RETURN(loop, LinuxEventLoop::Create());
  HandshakeOutcome outcome;
  TlsConnection connection(*loop, context.CreateClientSession(StreamProtocol::kPeer), outcome);
  connection.Connect(address, {.timeout = kHandshakeTimeout});
  loop->RunUntil([&] { return outcome.is_established || outcome.is_closed; }, kHandshakeTimeout);
  if (!outcome.is_established) return {};
  return Status(ErrorCode::kUnavailable,
                fmt::format("another node answers at {}; each node needs its own address",
                            address.ToString()));
}

}  // namespace ridgeway
