#include "runtime/linux/server/listeners.h"

#include <linux/filter.h>

#include <array>

#include "base/check.h"
#include "base/errors.h"
#include "runtime/linux/net/socket.h"
#include "runtime/linux/server/port_group.h"

namespace ridgeway {
namespace {

constexpr int kListenBacklog = 65535;  // The kernel caps it at net.core.somaxconn.

Result<Descriptor> OpenListener(const PortGroup& group) {
  Result<Descriptor> socket = group.AddSocket();
  if (!socket.ok()) return socket;
  const std::string text = GetLocalAddress(*socket).ToString();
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
  RIDGEWAY_ASSIGN_OR_RETURN(group, PortGroup::Reserve(address, SOCK_STREAM));
  RIDGEWAY_ASSIGN_OR_RETURN(clients, OpenListener(group));
  RIDGEWAY_ASSIGN_OR_RETURN(peers, OpenListener(group));
  // Without the program the kernel selects by hash, which is correct too.
  (void)AttachSteeringProgram(clients);
  return Listeners{std::move(clients), std::move(peers)};
}

}  // namespace ridgeway
