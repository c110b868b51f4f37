#pragma once

#include <gtest/gtest.h>

#include <string>

#include "runtime/linux/net/receive_batch.h"
#include "runtime/linux/net/socket.h"
#include "runtime/security/envelope.h"

namespace ridgeway {

// A UDP socket on the port of a node that listens on the wildcard address. Being more specific, it
// takes the datagrams to 127.0.0.2, while TCP to that address still reaches the node.
class DatagramSink {
 public:
  explicit DatagramSink(uint16_t port) : address_(*Address::Parse("127.0.0.2:0")) {
    address_.port = port;
    SetSocketOption(socket_, SOL_SOCKET, SO_REUSEPORT, 1);
    EXPECT_TRUE(BindSocket(socket_, address_).ok());
  }

  const Address& GetAddress() const { return address_; }
  Address GetLastSource() const { return batch_.GetSource(0); }

  // Returns an empty string if no datagram is queued.
  std::string Receive() {
    return std::string(batch_.Receive(socket_) == 0 ? "" : batch_.GetDatagram(0));
  }

  void Send(const Address& destination, std::string_view datagram) {
    const SocketAddress name = SocketAddress::FromAddress(destination, AF_INET);
    sendto(socket_.get(), datagram.data(), datagram.size(), 0, &name.generic, name.GetSize());
  }

 private:
  Address address_;
  Descriptor socket_ = *OpenSocket(AF_INET, SOCK_DGRAM);
  ReceiveBatch batch_{1, 2 * kMaxDatagramBytes};
};

}  // namespace ridgeway
