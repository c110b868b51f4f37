#include <gmock/gmock.h>
#include <sys/wait.h>

#include <algorithm>

#include "protocol/frame.h"
#include "runtime/linux/net/send_batch.h"
#include "runtime/linux/net/socket.h"
#include "runtime/security/envelope.h"
#include "unit/runtime/loopback.h"

namespace ridgeway {
namespace {

using ClientTransportTest = LoopbackTest;

TEST_F(ClientTransportTest, FirstFrameIsHeldUntilTheTicketArrives) {
  TestNode& node = StartNode();
  const TimePoint start = loop->Now();
  EXPECT_EQ(Call(StartClient(), node.address, "hello"), "hello");
  EXPECT_EQ(node.last_origin.connection_id, 0U);
  EXPECT_EQ(node.last_origin.principal->name, "trainer");
  EXPECT_GE(node.last_arrival, start);
  EXPECT_LE(node.last_arrival, loop->Now());
}

TEST_F(ClientTransportTest, TicketWorksOnAnotherNodeWithoutHandshake) {
  TestClient& client = StartClient();
  ASSERT_EQ(Call(client, StartNode().address, "first"), "first");
  TestNode& other = StartNode();
  EXPECT_EQ(Call(client, other.address, "second"), "second");
  EXPECT_TRUE(other.last_origin.principal->Permits("/data/a", Access::kRead));
  EXPECT_FALSE(other.last_origin.principal->Permits("/data/a", Access::kWrite));
  EXPECT_EQ(other.endpoint->GetStatistics().handshake_count, 0U);
}

TEST_F(ClientTransportTest, GrantsLargerThanADatagramReachAnotherNode) {
  const std::vector<Grant> grants(100, Grant{"/" + std::string(200, 'x')});
  TestClient& client = StartClient({.credentials = *authority.Issue({"wide", {}, grants})});
  ASSERT_EQ(Call(client, StartNode().address, "first"), "first");
  TestNode& other = StartNode();
  EXPECT_EQ(Call(client, other.address, "second"), "second");
  EXPECT_EQ(other.last_origin.principal->grants.size(), grants.size());
}

TEST_F(ClientTransportTest, LargeRepliesUseSeveralDatagrams) {
  constexpr size_t kOffloadBytes = kMaxSegmentCount * kFragmentBytes;
  TestNode& node = StartNode();
  TestClient& client = StartClient();
  for (const size_t size : {size_t{0}, kFragmentBytes, kFragmentBytes + 1, 2 * kFragmentBytes,
                            kOffloadBytes, kOffloadBytes + 1, kMaxReplyFrameBytes}) {
    EXPECT_EQ(Call(client, node.address, "size " + std::to_string(size)), MakePattern(size));
    EXPECT_EQ(node.last_origin.connection_id, 0U);
  }
}

TEST_F(ClientTransportTest, PaddingIsRemovedFromFramesOfEverySize) {
  TestNode& node = StartNode();
  TestClient& client = StartClient();
  for (size_t size = kMaxDatagramFrameBytes - 260; size <= kMaxDatagramFrameBytes; ++size) {
    ASSERT_EQ(Call(client, node.address, MakePattern(size)), MakePattern(size));
    EXPECT_EQ(node.last_origin.connection_id, 0U);
  }
}

TEST_F(ClientTransportTest, SegmentsOfABatchReachTheirNodeAndDestination) {
  TestNode& node = StartNode();
  TestNode& other = StartNode();
  TestClient& client = StartClient();
  ASSERT_EQ(Call(client, node.address, "first"), "first");
  ASSERT_EQ(Call(client, other.address, "first"), "first");
  const std::string frame = MakePattern(kMaxDatagramFrameBytes - 50);
  for (size_t count = 0; count < kMaxSegmentCount + 2; ++count) {
    client.SendDatagram(node.address, frame, 7);
  }
  client.SendDatagram(node.address, frame, 8);
  for (int count = 0; count < 20; ++count) client.SendDatagram(other.address, frame, 8);
  EXPECT_TRUE(WaitUntil([&] {
    return std::ranges::count(node.destinations, 7U) == kMaxSegmentCount + 2 &&
           std::ranges::count(node.destinations, 8U) == 1 &&
           std::ranges::count(other.destinations, 8U) == 20;
  }));
}

TEST_F(ClientTransportTest, LargeRequestsTravelOverTcp) {
  TestNode& node = StartNode();
  TestClient& client = StartClient({.credentials = *authority.Issue({"admin", Role::kAdmin})});
  for (const size_t size : {kMaxDatagramFrameBytes + 1, size_t{20} << 20}) {
    const std::string frame = MakePattern(size);
    EXPECT_TRUE(Call(client, node.address, frame) == frame);
    EXPECT_NE(node.last_origin.connection_id, 0U);
  }
}

TEST_F(ClientTransportTest, LargestRequestsNeedTheAdminRole) {
  TestNode& node = StartNode();
  TestClient& client = StartClient();
  const std::string frame = MakePattern(kMaxScanPathBytes);
  ASSERT_TRUE(Call(client, node.address, frame) == frame);
  client.SendDatagram(node.address, frame + frame);
  EXPECT_TRUE(WaitUntil([&] { return !client.unreachable_nodes.empty(); }));
  EXPECT_EQ(node.destinations.size(), 1U);
}

TEST_F(ClientTransportTest, ReplyLeavesFromTheAddressThatTheRequestCameTo) {
  NodeEndpointOptions options = MakeNodeOptions();
  options.listen_address = *Address::Parse("0.0.0.0:0");
  EXPECT_EQ(NodeEndpoint::Open(*loop, options).code(), ErrorCode::kInvalidArgument);
  options.advertised_address = *Address::Parse("127.0.0.2:0");
  TestNode& node = StartNode(options);
  TestClient& client = StartClient();
  EXPECT_EQ(Call(client, node.address, "size 5000"), MakePattern(5000));
  EXPECT_EQ(client.last_sender, node.address);
}

TEST_F(ClientTransportTest, RefusalIsReportedAndDoesNotLoseTheNextDatagram) {
  TestNode& node = StartNode();
  TestNode& stopped = StartNode();
  stopped.endpoint.reset();
  TestClient& client = StartClient();
  client.SendDatagram(stopped.address, "refused by TCP");
  EXPECT_EQ(Call(client, node.address, "first"), "first");
  client.SendDatagram(stopped.address, "refused by ICMP");
  EXPECT_EQ(Call(client, node.address, "second"), "second");
  EXPECT_THAT(client.unreachable_nodes, testing::ElementsAre(stopped.address, stopped.address));
}

TEST_F(ClientTransportTest, FloodOfOneDestinationDoesNotDelayAnother) {
  TestNode& node = StartNode();
  ClientPort& port = node.endpoint->GetClientPort();
  for (const GroupId destination : {5, 6, 7}) port.OpenQueue(destination);
  port.CloseQueue(5);
  port.OpenQueue(300);
  TestClient& client = StartClient();
  ASSERT_EQ(Call(client, node.address, "first"), "first");
  for (int count = 0; count < 100; ++count) client.SendDatagram(node.address, "flood", 7);
  for (int count = 0; count < 100; ++count) client.SendDatagram(node.address, "flood", 5);
  client.SendDatagram(node.address, "other", 300);
  ASSERT_TRUE(WaitUntil([&] { return std::ranges::count(node.destinations, 300U) == 1; }));
  const auto other = std::ranges::find(node.destinations, 300U);
  EXPECT_LT(std::count(node.destinations.begin(), other, 7U), 100);
  EXPECT_LT(std::count(node.destinations.begin(), other, 5U), 100);
}

TEST_F(ClientTransportTest, FloodOfWritesDoesNotDelayAReadOfTheSameDestination) {
  TestNode& node = StartNode();
  node.endpoint->GetClientPort().OpenQueue(7);
  TestClient& client = StartClient();
  ASSERT_EQ(Call(client, node.address, "first"), "first");
  const std::string write(1, static_cast<char>(Operation::kCreate));
  for (int count = 0; count < 150; ++count) client.SendDatagram(node.address, write, 7);
  client.SendDatagram(node.address, "read", 7);
  ASSERT_TRUE(WaitUntil([&] { return std::ranges::count(client.frames, "read") == 1; }));
  EXPECT_LT(std::ranges::find(client.frames, "read") - client.frames.begin(), 149);
}

// A listener that never accepts looks like a paused node.
TEST_F(ClientTransportTest, FirstTicketComesFromAResponsiveNode) {
  TestNode& node = StartNode();
  const Descriptor listener = *OpenSocket(AF_INET, SOCK_STREAM);
  ASSERT_TRUE(BindSocket(listener, *Address::Parse("127.0.0.1:0")).ok());
  ASSERT_EQ(listen(listener.get(), 8), 0);
  TestClient& client = StartClient();
  client.transport->SetTicketSources({node.address});
  client.SendDatagram(GetLocalAddress(listener), "query", kNodeService);
  ASSERT_TRUE(WaitUntil([&] { return !client.frames.empty(); }));
  EXPECT_EQ(client.last_sender, node.address);
  EXPECT_EQ(node.endpoint->GetStatistics().failed_handshake_count, 0);
}

TEST_F(ClientTransportTest, NewClientJoinsNoFetchFromAPausedNode) {
  TestNode& node = StartNode();
  const Descriptor listener = *OpenSocket(AF_INET, SOCK_STREAM);
  ASSERT_TRUE(BindSocket(listener, *Address::Parse("127.0.0.1:0")).ok());
  ASSERT_EQ(listen(listener.get(), 8), 0);
  ClientNetworkOptions options = MakeClientOptions();
  options.tickets_per_handshake = 2;
  TestClient& client = StartClient(options);
  const std::unique_ptr<ClientTransport> sibling = client.network->CreateTransport();
  sibling->Send(GetLocalAddress(listener), kNodeService, "query",
                ClientTransport::Delivery::kDatagram);
  client.transport->SetTicketSources({node.address});
  client.SendDatagram(GetLocalAddress(listener), "query", kNodeService);
  EXPECT_TRUE(WaitUntil([&] { return !client.frames.empty(); }));
}

TEST_F(ClientTransportTest, HandshakesSpreadFromOneSeedOverAllNodes) {
  std::vector<Address> addresses(4);
  for (Address& address : addresses) address = StartNode().address;
  nodes[0]->endpoint->SetMemberAddresses(addresses);
  for (int count = 0; count < 100; ++count) {
    TestClient& client = StartClient();
    client.transport->SetTicketSources({addresses[0]});
    client.SendDatagram(addresses[0], "query", kNodeService);
    ASSERT_TRUE(WaitUntil([&] { return !client.frames.empty(); }));
  }
  for (const auto& node : nodes) {
    EXPECT_GT(node->endpoint->GetStatistics().handshake_count, 0U);
    EXPECT_GT(node->destinations.size(), 0U);
  }
}

TEST_F(ClientTransportTest, SeedIssuesTheTicketIfTheReferredNodesAreDown) {
  TestNode& seed = StartNode();
  seed.endpoint->SetMemberAddresses({StartNode().address, StartNode().address});
  nodes.resize(1);
  TestClient& client = StartClient();
  client.transport->SetTicketSources({seed.address});
  EXPECT_EQ(Call(client, seed.address, "first"), "first");
}

TEST_F(ClientTransportTest, FrameOnAnEvictedConnectionIsReportedAsLost) {
  NodeEndpointOptions options = MakeNodeOptions();
  options.max_client_connection_count = 1;
  TestNode& node = StartNode(options);
  const std::string large_frame = MakePattern(2000);
  // Like that of a blocking client, this loop runs only during a call.
  const std::unique_ptr<LinuxEventLoop> idle_loop = *LinuxEventLoop::Create();
  TestClient client;
  client.network = *ClientNetwork::Create(*idle_loop, MakeClientOptions());
  client.transport = client.network->CreateTransport();
  client.transport->SetHandler(&client);
  client.SendDatagram(node.address, large_frame);
  ASSERT_TRUE(RepeatUntil([&] { idle_loop->RunOnce(0s); }, [&] { return !client.frames.empty(); }));
  ASSERT_EQ(Call(StartClient(), node.address, large_frame), large_frame);
  client.SendDatagram(node.address, large_frame);
  EXPECT_TRUE(idle_loop->RunUntil([&] { return !client.unreachable_nodes.empty(); }, kTestTimeout));
}

TEST_F(ClientTransportTest, DroppedFramesAreNotSentAfterTheHandshake) {
  TestNode& node = StartNode();
  for (const size_t size : {size_t{10}, kMaxDatagramFrameBytes + 1}) {
    TestClient& client = StartClient();
    client.SendDatagram(node.address, MakePattern(size), 7);
    client.transport->DropUnsentFrames([](std::string_view) { return true; });
    EXPECT_EQ(Call(client, node.address, MakePattern(size + 1)), MakePattern(size + 1));
    EXPECT_EQ(std::ranges::count(node.destinations, 7U), 0);
  }
}

TEST_F(ClientTransportTest, DroppingAFrameLosesNoOther) {
  TestNode& node = StartNode();
  for (const size_t size : {size_t{10}, kMaxDatagramFrameBytes + 1}) {
    TestClient& client = StartClient();
    client.SendDatagram(node.address, MakePattern(size));
    for (const size_t other_size : {size + 1, size + 2}) {  // Before and after the handshake.
      client.SendDatagram(node.address, MakePattern(other_size));
      client.transport->DropUnsentFrames(
          [&](std::string_view frame) { return frame.size() == size; });
      ASSERT_TRUE(WaitUntil([&] { return !client.frames.empty(); }));
      EXPECT_EQ(std::exchange(client.frames, {}), std::vector{MakePattern(other_size)});
    }
  }
}

TEST_F(ClientTransportTest, DroppingFramesClosesAConnectionWithABacklog) {
  constexpr size_t kFrameCount = 100;
  TestNode& node = StartNode();
  TestClient& client = StartClient();
  const std::string frame = MakePattern(kMaxRequestFrameBytes);
  ASSERT_EQ(Call(client, node.address, frame), frame);
  for (size_t index = 0; index < kFrameCount; ++index) client.SendDatagram(node.address, frame);
  loop->RunOnce(0s);
  EXPECT_EQ(client.transport->DropUnsentFrames([](std::string_view) { return true; }),
            std::vector{node.address});
  RunFor(200ms);
  EXPECT_LT(node.destinations.size(), kFrameCount);
}

TEST_F(ClientTransportTest, SecondNodeCannotShareThePort) {
  NodeEndpointOptions options = MakeNodeOptions();
  options.listen_address = StartNode().address;
  EXPECT_EQ(NodeEndpoint::Open(*loop, options).code(), ErrorCode::kUnavailable);
}

TEST_F(ClientTransportTest, TransportsOfOneNetworkShareAHandshake) {
  TestNode& node = StartNode();
  TestClient& client = StartClient();
  std::vector<std::unique_ptr<ClientTransport>> transports;
  for (int count = 0; count < 100; ++count) {
    transports.push_back(client.network->CreateTransport());
    transports.back()->SetHandler(&client);
    transports.back()->Send(node.address, 1, "hello", ClientTransport::Delivery::kDatagram);
  }
  ASSERT_TRUE(WaitUntil([&] { return client.frames.size() == 100; }));
  EXPECT_EQ(node.endpoint->GetStatistics().handshake_count, 1U);
  EXPECT_EQ(node.endpoint->GetStatistics().issued_ticket_count, 100U);
}

TEST_F(ClientTransportTest, ConnectionsAreCappedAndClosedWhenIdle) {
  NodeEndpointOptions options = MakeNodeOptions();
  options.max_client_connection_count = 2;
  options.idle_timeout = 1s;
  TestNode& node = StartNode(options);
  ClientNetworkOptions client_options = MakeClientOptions();
  client_options.force_tcp = true;
  for (int count = 0; count < 4; ++count) {
    EXPECT_TRUE(CallWithRetries(StartClient(client_options), node.address));
    EXPECT_LE(node.endpoint->GetStatistics().client_connection_count, 2U);
  }
  EXPECT_TRUE(
      WaitUntil([&] { return node.endpoint->GetStatistics().client_connection_count == 0; }));
  for (const auto& client : clients) {
    EXPECT_TRUE(CallWithRetries(*client, node.address));
    EXPECT_THAT(client->unreachable_nodes, testing::IsEmpty());
  }
}

TEST_F(ClientTransportTest, HandlerMayDestroyTheTransport) {
  struct DestroyingHandler final : ClientTransport::Handler {
    void OnFrame(const Address& /*node*/, std::string_view frame) override {
      transport.reset();
      frames.emplace_back(frame);
    }
    void OnUnreachable(const Address& /*node*/) override {}
    void OnAuthenticationFailure(const Address& /*node*/, const Status& /*error*/) override {}

    std::unique_ptr<ClientTransport> transport;
    std::vector<std::string> frames;
  };
  TestNode& node = StartNode();
  for (const auto delivery :
       {ClientTransport::Delivery::kDatagram, ClientTransport::Delivery::kStream}) {
    DestroyingHandler handler;
    handler.transport = StartClient().network->CreateTransport();
    handler.transport->SetHandler(&handler);
    for (int count = 0; count < 3; ++count) handler.transport->Send(node.address, 1, "a", delivery);
    ASSERT_TRUE(WaitUntil([&] { return !handler.transport; }));
    EXPECT_THAT(handler.frames, testing::ElementsAre("a"));
  }
}

TEST_F(ClientTransportTest, ForkedChildDestroysInheritedTransportsWithoutEffect) {
  TestNode& node = StartNode();
  TestClient& client = StartClient();
  const std::string large_frame = MakePattern(2000);
  ASSERT_EQ(Call(client, node.address, "small"), "small");
  ASSERT_EQ(Call(client, node.address, large_frame), large_frame);
  const uint64_t connection_id = node.last_origin.connection_id;
  const pid_t child = fork();
  if (child == 0) {
    clients.clear();
    _exit(loop->IsInherited() ? 0 : 1);
  }
  int exit_status = -1;
  waitpid(child, &exit_status, 0);
  EXPECT_EQ(exit_status, 0);
  EXPECT_EQ(Call(client, node.address, "small"), "small");
  EXPECT_EQ(Call(client, node.address, large_frame), large_frame);
  EXPECT_EQ(node.last_origin.connection_id, connection_id);
}

}  // namespace
}  // namespace ridgeway
