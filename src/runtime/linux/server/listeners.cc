#include "runtime/linux/server/listeners.h"

#include <linux/filter.h>

#include <array>

#include "base/check.h"
#include "base/errors.h"
#include "runtime/linux/net/socket.h"

namespace ridgeway {
namespace {

constexpr int kListenBacklog = 65535;  // The kernel caps it at net.core.somaxconn.

// The first listener binds exclusively, so that it cannot join the group of another process.
Result<Descriptor> OpenListener(const Address& address, bool is_first) {
  Result<Descriptor> socket = OpenSocket(GetFamily(address), SOCK_STREAM);
  if (!socket.ok()) return socket;
  SetSocketOption(*socket, SOL_SOCKET, SO_REUSEADDR, 1);
  SetSocketOption(*socket, SOL_SOCKET, SO_REUSEPORT, is_first ? 0 : 1);
  RIDGEWAY_RETURN_IF_ERROR(BindSocket(*socket, address));
  SetSocketOption(*socket, SOL_SOCKET, SO_REUSEPORT, 1);
  const std::string text = address.ToString();
  if (listen(socket->get(), kListenBacklog) != 0) return MakeSystemError("listen on", text);
  return socket;
}

// The program returns the index of the listener. It reads the first 16 bits of the IP header, in
// which IPv6 has the traffic class 4 bits further left than IPv4.
bool AttachSteeringProgram(const Descriptor& listener) {
  constexpr uint32_t kDscpMask = 0xfc;
  auto code = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, static_cast<uint32_t>(SKF_NET_OFF)),
      BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, 0x6000, 0, 1),
      BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 4),
      BPF_STMT(BPF_ALU | BPF_AND | BPF_K, kDscpMask),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kPeerSynTrafficClass, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, 1),
      BPF_STMT(BPF_RET | BPF_K, 0),
  });
  const sock_fprog program{static_cast<uint16_t>(code.size()), code.data()};
  return setsockopt(listener.get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program,
                    sizeof(program)) == 0;
}

}  // namespace

Result<Listeners> OpenListeners(const Address& address) {
  RIDGEWAY_ASSIGN_OR_RETURN(clients, OpenListener(address, /*is_first=*/true));
  RIDGEWAY_ASSIGN_OR_RETURN(peers, OpenListener(GetLocalAddress(clients), /*is_first=*/false));
  // Without the program the kernel selects by hash, which is correct too.
  (void)AttachSteeringProgram(clients);
  return Listeners{std::move(clients), std::move(peers)};
}

}  // namespace ridgeway
