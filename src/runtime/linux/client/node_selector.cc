#include "runtime/linux/client/node_selector.h"

#include <sys/epoll.h>
#include <sys/socket.h>

namespace ridgeway {
namespace {

// A proxy may keep a half-closed connection open.
constexpr Duration kProbeTimeout = 200ms;

}  // namespace

NodeSelector::NodeSelector(LinuxEventLoop& loop, std::span<const Address> nodes, Callback callback)
    : loop_(loop), callback_(std::move(callback)), timer_(loop) {
  for (const Address& node : nodes) {
    Probe& probe = probes_.emplace_back(*this, node);
    probe.dialer.emplace(loop, node, DialOptions(), [&probe](Descriptor socket, const auto&) {
      probe.OnConnected(std::move(socket));
    });
  }
  timer_.Start(kProbeTimeout, [this] { Finish(probes_.front().node); });
}

void NodeSelector::Probe::OnConnected(Descriptor connected) {
  socket = std::move(connected);
  if (socket.IsOpen() && shutdown(socket.get(), SHUT_WR) == 0 &&
      selector.loop_.Watch(socket.get(), EPOLLIN, this).ok()) {
    return;
  }
  if (++selector.failed_count_ == selector.probes_.size()) {
    selector.Finish(selector.probes_.front().node);
  }
}

void NodeSelector::Finish(Address node) {
  probes_.clear();
  timer_.Cancel();
  std::exchange(callback_, nullptr)(node);
}

}  // namespace ridgeway
