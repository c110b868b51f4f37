#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "base/ids.h"
#include "runtime/linux/linux_event_loop.h"
#include "runtime/linux/socket.h"

namespace ridgeway {

// UDP sockets on one port (SO_REUSEPORT). A classic BPF program picks the socket by the request
// header: each destination has one for reads and one for writes, so that a flood of either does not
// delay the other, and the first socket takes the rest. The kernel numbers the sockets in the
// order of binding and renumbers them on close, so a socket is reused and never closed.
class DatagramQueues {
 public:
  // Gets the socket, and its destination unless it is the shared one.
  using ReadableCallback = std::function<void(const Descriptor&, std::optional<GroupId>)>;

  DatagramQueues(LinuxEventLoop& loop, ReadableCallback on_readable);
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
    void OnReady(uint32_t /*events*/) override { owner.on_readable_(socket, destination); }

    DatagramQueues& owner;
    Descriptor socket;
    std::optional<GroupId> destination;
    bool is_write = false;
  };

  Status AssignSocket(GroupId destination, bool is_write);
  Status AddSocket();
  Status AttachSteeringProgram();

  LinuxEventLoop& loop_;
  const ReadableCallback on_readable_;
  Address address_;
  std::deque<Queue> queues_;
};

}  // namespace ridgeway
