#include "runtime/linux/client/node_selector.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include "runtime/linux/net/referral.h"

namespace ridgeway {
namespace {

// A proxy may keep a half-closed connection open.
constexpr Duration kProbeTimeout = 200ms;
// The referring node is known to respond, so the nodes that it names get only a few times as long.
constexpr Duration kMinReferralTimeout = 5ms;
// The probes of a burst end before its handshakes load any node, so a small lead must not decide.
// The preferred node may take three times as long as another, but at most this much longer.
constexpr Duration kMaxPreferenceDelay = 50ms;

}  // namespace

NodeSelector::NodeSelector(LinuxEventLoop& loop, std::span<const Address> nodes, Callback callback)
    : loop_(loop), callback_(std::move(callback)), timer_(loop) {
  StartProbes(nodes, nodes.front(), kProbeTimeout);
}

void NodeSelector::StartProbes(std::span<const Address> nodes, Address fallback_node,
                               Duration timeout) {
  fallback_node_ = fallback_node;
  preferred_node_ = nodes.front();
  started_at_ = loop_.Now();
  probes_.clear();
  failed_count_ = 0;
  for (const Address& node : nodes) {
    Probe& probe = probes_.emplace_back(*this, node);
    probe.dialer.emplace(loop_, node, DialOptions(), [&probe](Descriptor socket, const auto&) {
      probe.OnConnected(std::move(socket));
    });
  }
  timer_.Start(timeout, [this] { Finish(fallback_node_); });
}

void NodeSelector::Probe::OnConnected(Descriptor connected) {
  socket = std::move(connected);
  if (socket.IsOpen() && shutdown(socket.get(), SHUT_WR) == 0 &&
      selector.loop_.Watch(socket.get(), EPOLLIN, this).ok()) {
    return;
  }
  if (selector.preferred_node_ == node) selector.preferred_node_.reset();
  if (++selector.failed_count_ == selector.probes_.size()) {
    selector.Finish(selector.fallback_node_);
  }
}

void NodeSelector::Probe::OnReady(uint32_t /*events*/) {
  Referral referral;
  const Duration elapsed = selector.loop_.Now() - selector.started_at_;
  if (recv(socket.get(), &referral, sizeof(referral), 0) != sizeof(referral) ||
      std::exchange(selector.is_referred_, true)) {
    if (selector.preferred_node_.value_or(node) == node) return selector.Finish(node);
    selector.loop_.Unwatch(socket.get());
    socket = {};
    return selector.timer_.Start(std::min(2 * elapsed, kMaxPreferenceDelay),
                                 [this] { selector.Finish(node); });
  }
  if (referral.front() == node) return selector.Finish(node);
  selector.StartProbes(referral, node, std::clamp(4 * elapsed, kMinReferralTimeout, kProbeTimeout));
}

void NodeSelector::Finish(Address node) {
  probes_.clear();
  timer_.Cancel();
  std::exchange(callback_, nullptr)(node);
}

}  // namespace ridgeway
