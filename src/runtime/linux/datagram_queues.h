#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "base/ids.h"
#include "runtime/linux/linux_event_loop.h"
#include "runtime/linux/socket.h"

namespace ridgeway {

// UDP sockets on one port (SO_REUSEPORT). A classic BPF program picks the socket by the destination
// in the request header; the first socket takes the rest. The kernel numbers the sockets in the
// order of binding and renumbers them on close, so a socket is reused and never closed.
class DatagramQueues {
 public:
  DatagramQueues(LinuxEventLoop& loop, std::function<void(const Descriptor&)> on_readable);
  ~DatagramQueues();

  // Fails with unavailable if any other socket has the port.
  Status Bind(const Address& address);

  // If the limit of queues or descriptors is reached, `destination` stays on the shared queue.
  void OpenQueue(GroupId destination);
  void CloseQueue(GroupId destination);

  const Descriptor& GetSharedSocket() const { return queues_.front().socket; }

 private:
  struct Queue final : LinuxEventLoop::Watcher {
    Queue(DatagramQueues& queues, Descriptor descriptor)
        : owner(queues), socket(std::move(descriptor)) {}
    void OnReady(uint32_t /*events*/) override { owner.on_readable_(socket); }

    DatagramQueues& owner;
    Descriptor socket;
    std::optional<GroupId> destination;
  };

  Status AddSocket();
  Status AttachSteeringProgram();

  LinuxEventLoop& loop_;
  const std::function<void(const Descriptor&)> on_readable_;
  Address address_;
  std::deque<Queue> queues_;
};

}  // namespace ridgeway
