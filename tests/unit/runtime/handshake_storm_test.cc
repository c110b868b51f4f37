#include <sys/socket.h>

#include <optional>

#include "unit/runtime/datagram_sink.h"
#include "unit/runtime/loopback.h"

// All clients of a cluster lose UDP, or renew their tickets, at about the same time. None may leave
// a handshake in a node's queue that it no longer needs.
namespace ridgeway {
namespace {

class HandshakeStormTest : public LoopbackTest {
 protected:
  TestNode& StartSerialNode() {
    NodeEndpointOptions options = MakeNodeOptions();
    options.advertised_address = options.listen_address;
    options.listen_address = *Address::Parse("0.0.0.0:0");
    options.max_handshake_count = 1;
    options.io_thread.reset();  // It would add a second handshake thread.
    return StartNode(options);
  }

  // Starts a handshake that never ends, so that all later ones wait in the kernel's backlog.
  void BlockHandshakes() {
    blocker_ = Descriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const SocketAddress name = SocketAddress::FromAddress(node_.address, AF_INET);
    ASSERT_EQ(connect(blocker_.get(), &name.generic, name.GetSize()), 0);
    ASSERT_EQ(send(blocker_.get(), "\x16", 1, 0), 1);  // The first byte of a TLS record.
  }

  // Returns the number of handshakes that were waiting.
  uint64_t DrainHandshakes() {
    const uint64_t initial_count = node_.endpoint->GetStatistics().handshake_count;
    blocker_ = {};
    EXPECT_EQ(Call(StartClient(), node_.address, "last"), "last");
    return node_.endpoint->GetStatistics().handshake_count - initial_count - 1;
  }

  TestNode& node_ = StartSerialNode();
  std::optional<DatagramSink> sink_{node_.address.port};
  const Address address_ = sink_->GetAddress();
  Descriptor blocker_;
};

TEST_F(HandshakeStormTest, FirstDatagramAfterAnOutageCancelsTheChangeToTcp) {
  ClientNetworkOptions options = MakeClientOptions();
  options.udp_retry_interval = 1h;
  TestClient& first_client = StartClient(options);
  TestClient client;
  client.transport = first_client.network->CreateTransport();
  client.transport->SetHandler(&client);
  ASSERT_EQ(Call(client, node_.address, "before"), "before");
  ASSERT_TRUE(CallWithRetries(first_client, address_));
  ASSERT_NE(node_.last_origin.connection_id, 0U);

  ASSERT_NO_FATAL_FAILURE(BlockHandshakes());
  client.SendDatagram(address_, "lost");
  RunFor(100ms);
  sink_.reset();
  ASSERT_TRUE(CallWithRetries(client, address_));
  EXPECT_EQ(DrainHandshakes(), 0U);
}

TEST_F(HandshakeStormTest, ReplyCancelsTheTicketFetchOfTheProbe) {
  TestClient& client = StartClient();
  ASSERT_EQ(Call(client, node_.address, "before"), "before");
  ASSERT_NO_FATAL_FAILURE(BlockHandshakes());
  int ping_count = 0;
  ASSERT_TRUE(RepeatUntil([&] { client.SendDatagram(address_, "lost"); },
                          [&] {
                            const auto header = ParseHeader<RequestHeader>(sink_->Receive());
                            if (header && header->type == DatagramType::kPing) {
                              EXPECT_NE(header->queue_class, QueueClass::kRead);
                              ++ping_count;
                            }
                            return ping_count == 4;
                          }));
  RunFor(300ms);  // The fetch starts 100 ms after the last ping.
  sink_.reset();
  ASSERT_TRUE(CallWithRetries(client, address_));
  EXPECT_EQ(DrainHandshakes(), 0U);
}

TEST_F(HandshakeStormTest, SlowRenewalOfATicketStartsFewHandshakes) {
  NodeEndpointOptions options = MakeNodeOptions();
  options.ticket_lifetime = 8s;
  ClientNetworkOptions client_options = MakeClientOptions();
  client_options.tickets_per_handshake = 1;  // As for the fetches from different nodes.
  client_options.unresponsive_timeout = 1h;
  TestClient& client = StartClient(client_options);
  ASSERT_EQ(Call(client, StartNode(options).address, "before"), "before");

  const Descriptor listener = *OpenSocket(AF_INET, SOCK_STREAM);
  ASSERT_TRUE(BindSocket(listener, *Address::Parse("127.0.0.1:0")).ok());
  ASSERT_EQ(listen(listener.get(), 64), 0);
  RunFor(6s);  // The renewal is due after 4 to 6 s.
  for (const TimePoint end = loop->Now() + 400ms; loop->Now() < end; RunFor(5ms)) {
    if (client.transport->CanSendDatagrams()) client.SendDatagram(GetLocalAddress(listener), "a");
  }
  std::vector<Descriptor> connections;
  for (int socket = 0; (socket = accept(listener.get(), nullptr, nullptr)) >= 0;) {
    connections.emplace_back(socket);
  }
  EXPECT_LE(connections.size(), 2U);
}

}  // namespace
}  // namespace ridgeway
