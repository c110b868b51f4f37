#pragma once

#include <list>
#include <optional>
#include <span>

#include "runtime/linux/net/dialer.h"

namespace ridgeway {

// Finds a responsive one of a few nodes, at a tenth of the cost of a handshake. The kernel of a
// paused node still accepts a connection, but only a running process closes one that is empty.
// If that node sends a Referral, the selection is repeated once among the nodes in it, so the seeds
// of a cluster make no more handshakes than its other nodes. Destroying the selector cancels the
// callback.
class NodeSelector {
 public:
  // Gets the first of `nodes` or of the referral, unless another closes its connection much sooner.
  // Without any answer to a referral, gets the referring node. Runs once, never from the
  // constructor, and may destroy the selector.
  using Callback = absl::AnyInvocable<void(const Address& node)>;

  // `nodes` is not empty.
  NodeSelector(LinuxEventLoop& loop, std::span<const Address> nodes, Callback callback);

 private:
  struct Probe final : LinuxEventLoop::Watcher {
    Probe(NodeSelector& owner, const Address& address) : selector(owner), node(address) {}
    ~Probe() override { selector.loop_.Unwatch(socket.get()); }
    void OnConnected(Descriptor connected);
    void OnReady(uint32_t events) override;

    NodeSelector& selector;
    const Address node;
    std::optional<Dialer> dialer;
    Descriptor socket;
  };

  void StartProbes(std::span<const Address> nodes, Address fallback_node, Duration timeout);
  void Finish(Address node);

  LinuxEventLoop& loop_;
  Callback callback_;
  TimePoint started_at_;  // Of `probes_`.
  std::list<Probe> probes_;
  std::optional<Address> preferred_node_;  // Absent once its probe has failed.
  Address fallback_node_;
  bool is_referred_ = false;
  size_t failed_count_ = 0;
  Timer timer_;
};

}  // namespace ridgeway
