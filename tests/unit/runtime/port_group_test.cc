#include <gtest/gtest.h>

#include <atomic>
#include <barrier>
#include <thread>

#include "runtime/linux/net/receive_batch.h"
#include "runtime/linux/server/datagram_queues.h"
#include "runtime/linux/server/listeners.h"
#include "runtime/security/envelope.h"

namespace ridgeway {
namespace {

struct CountingReceiver final : DatagramQueues::Receiver {
  DatagramSource::Batch ReadBatch(const Descriptor& socket, size_t /*max_count*/) override {
    datagram_count += batch.Receive(socket);
    return {};
  }
  void DeliverBatch(bool /*bypasses_flood*/) override {}
  void DiscardBatch() override {}

  ReceiveBatch batch{1, sizeof(RequestHeader)};
  size_t datagram_count = 0;
};

Address FindFreeAddress(int socket_type) {
  const Descriptor socket = *OpenSocket(AF_INET, socket_type);
  EXPECT_TRUE(BindSocket(socket, *Address::Parse("127.0.7.1:0")).ok());
  return GetLocalAddress(socket);
}

TEST(PortGroupTest, ForeignSocketGetsNoDatagramOfALaterQueue) {
  const auto loop = *LinuxEventLoop::Create();
  const Address address = FindFreeAddress(SOCK_DGRAM);
  CountingReceiver receiver;
  DatagramQueues queues(*loop, receiver);
  ASSERT_TRUE(queues.Bind(address).ok());
  const Descriptor foreign_socket = *OpenSocket(AF_INET, SOCK_DGRAM);
  SetSocketOption(foreign_socket, SOL_SOCKET, SO_REUSEPORT, 1);
  ASSERT_TRUE(BindSocket(foreign_socket, address).ok());
  queues.OpenQueue(7);

  RequestHeader header{};
  header.destination = 7;
  const SocketAddress name = SocketAddress::FromAddress(address, AF_INET);
  ASSERT_EQ(sendto(foreign_socket.get(), &header, sizeof(header), 0, &name.generic, name.GetSize()),
            ssize_t{sizeof(header)});
  EXPECT_TRUE(loop->RunUntil([&] { return receiver.datagram_count == 1; }, 10s));
  EXPECT_EQ(receiver.batch.Receive(foreign_socket), 0U);
}

TEST(PortGroupTest, QueuesDoNotJoinAnExistingGroup) {
  const auto loop = *LinuxEventLoop::Create();
  const Address address = FindFreeAddress(SOCK_DGRAM);
  CountingReceiver receiver;
  DatagramQueues queues(*loop, receiver);
  ASSERT_TRUE(queues.Bind(address).ok());
  EXPECT_EQ(DatagramQueues(*loop, receiver).Bind(address).code(), ErrorCode::kUnavailable);
}

TEST(PortGroupTest, OnlyOneOfTwoSimultaneousNodesGetsTheAddress) {
  for (int round = 0; round < 100; ++round) {
    const Address address = FindFreeAddress(SOCK_STREAM);
    std::barrier barrier(2);
    std::atomic<int> success_count = 0;
    const auto open_listeners = [&] {
      barrier.arrive_and_wait();
      const Result<Listeners> listeners = OpenListeners(address);
      if (listeners.ok()) ++success_count;
      barrier.arrive_and_wait();
    };
    std::thread other_node(open_listeners);
    open_listeners();
    other_node.join();
    ASSERT_EQ(success_count, 1);
  }
}

}  // namespace
}  // namespace ridgeway
