#include <gmock/gmock.h>

#include "runtime/linux/net/socket.h"
#include "runtime/linux/server/bundle_assembler.h"
#include "unit/runtime/loopback.h"

namespace ridgeway {
namespace {

using PeerNetworkTest = LoopbackTest;
using testing::ElementsAre;
using testing::IsEmpty;

void SendMessage(TestNode& sender, const TestNode& receiver, std::string_view body,
                 PeerPriority priority = PeerPriority::kUrgent) {
  sender.endpoint->GetPeerNetwork().Send(receiver.address, priority, "", body);
}

TEST_F(PeerNetworkTest, MessagesArriveInOrderAndRepliesShareTheConnection) {
  TestNode& first = StartNode();
  TestNode& second = StartNode();
  first.endpoint->GetPeerNetwork().Send(second.address, PeerPriority::kUrgent, "header ", "body");
  SendMessage(first, second, "");
  SendMessage(first, second, "last");
  ASSERT_TRUE(WaitUntil([&] { return second.messages.size() == 3; }));
  EXPECT_THAT(second.messages, ElementsAre("header body", "", "last"));
  EXPECT_EQ(second.last_sender, first.address);
  SendMessage(second, first, "reply");
  ASSERT_TRUE(WaitUntil([&] { return !first.messages.empty(); }));
  EXPECT_EQ(first.last_sender, second.address);
  EXPECT_EQ(first.endpoint->GetStatistics().handshake_count, 1U);
}

TEST_F(PeerNetworkTest, PeerDoesNotWaitBehindClientHandshakes) {
  NodeEndpointOptions options = MakeNodeOptions();
  options.max_handshake_count = 1;
  TestNode& busy = StartNode(options);
  std::vector<Descriptor> idle_clients;
  const SocketAddress name = SocketAddress::FromAddress(busy.address, AF_INET);
  // Each occupies the only slot for 5 s, and all together for longer than kTestTimeout.
  for (int index = 0; index < 16; ++index) {
    idle_clients.emplace_back(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    ASSERT_EQ(connect(idle_clients.back().get(), &name.generic, name.GetSize()), 0);
  }
  SendMessage(StartNode(), busy, "hello");
  EXPECT_TRUE(WaitUntil([&] { return !busy.messages.empty(); }));
}

TEST_F(PeerNetworkTest, LocalMessagesNeedNoConnection) {
  TestNode& node = StartNode();
  SendMessage(node, node, "self");
  EXPECT_THAT(node.messages, IsEmpty());
  ASSERT_TRUE(WaitUntil([&] { return !node.messages.empty(); }));
  EXPECT_THAT(node.messages, ElementsAre("self"));
  EXPECT_EQ(node.endpoint->GetStatistics().peer_connection_count, 0U);
}

TEST_F(PeerNetworkTest, LargestMessageArrivesAndFullQueueDrops) {
  TestNode& first = StartNode();
  TestNode& second = StartNode();
  const std::string largest = MakePattern(kMaxPeerMessageBytes);
  SendMessage(first, second, largest, PeerPriority::kBulk);
  SendMessage(first, second, "dropped", PeerPriority::kBulk);
  SendMessage(first, second, "urgent");
  ASSERT_TRUE(WaitUntil([&] { return second.messages.size() == 2; }));
  EXPECT_EQ(std::ranges::count(second.messages, largest), 1);
  EXPECT_EQ(std::ranges::count(second.messages, "urgent"), 1);
  EXPECT_EQ(first.endpoint->GetStatistics().dropped_peer_message_count, 1U);
}

TEST_F(PeerNetworkTest, StoppedPeerIsReportedAndReconnectedAfterRestart) {
  TestNode& first = StartNode();
  TestNode& second = StartNode();
  SendMessage(first, second, "hello");
  ASSERT_TRUE(WaitUntil([&] { return !second.messages.empty(); }));
  second.endpoint.reset();
  ASSERT_TRUE(WaitUntil([&] { return first.disconnected_peers.size() == 1; }));
  SendMessage(first, second, "refused");
  ASSERT_TRUE(WaitUntil([&] { return first.disconnected_peers.size() == 2; }));
  EXPECT_THAT(first.disconnected_peers, testing::Each(second.address));

  NodeEndpointOptions options = MakeNodeOptions();
  options.listen_address = second.address;
  TestNode& restarted = StartNode(options);
  SendMessage(first, restarted, "again");
  ASSERT_TRUE(WaitUntil([&] { return !restarted.messages.empty(); }));
  EXPECT_THAT(restarted.messages, ElementsAre("again"));
}

TEST_F(PeerNetworkTest, CrossingDialsLoseNothingAndIdleCloseIsNotReported) {
  NodeEndpointOptions options = MakeNodeOptions();
  options.idle_timeout = 1s;
  TestNode& first = StartNode(options);
  TestNode& second = StartNode();
  SendMessage(first, second, "a");
  SendMessage(second, first, "b");
  ASSERT_TRUE(WaitUntil([&] { return !first.messages.empty() && !second.messages.empty(); }));
  ASSERT_TRUE(
      WaitUntil([&] { return second.endpoint->GetStatistics().peer_connection_count == 0; }));
  EXPECT_THAT(first.disconnected_peers, IsEmpty());
  EXPECT_THAT(second.disconnected_peers, IsEmpty());
}

TEST_F(PeerNetworkTest, PeerWithoutTheNodeRoleIsRejected) {
  TestNode& node = StartNode();
  NodeEndpointOptions options = MakeNodeOptions();
  options.credentials = *authority.Issue({.name = "operator", .role = Role::kAdmin});
  EXPECT_EQ(NodeEndpoint::Open(*loop, options).code(), ErrorCode::kPermissionDenied);
  // Passes the local check. The certificate still states the admin role.
  options.credentials.identity.principal.role = Role::kNode;
  options.credentials.ticket_key = GenerateTicketKey();
  SendMessage(StartNode(options), node, "hello");
  ASSERT_TRUE(WaitUntil([&] { return node.endpoint->GetStatistics().failed_handshake_count > 0; }));
  EXPECT_THAT(node.messages, IsEmpty());
}

TEST_F(PeerNetworkTest, RevokedPeerIsCutOffAndLearnsWhy) {
  NodeEndpointOptions options = MakeNodeOptions();
  int notification_count = 0;
  options.on_revoked = [&] { ++notification_count; };
  TestNode& revoked = StartNode(options);
  TestNode& node = StartNode();
  SendMessage(revoked, node, "before");
  ASSERT_TRUE(WaitUntil([&] { return !node.messages.empty(); }));
  node.endpoint->SetRevokedSerials({options.credentials.identity.serial}, {});
  ASSERT_TRUE(RepeatUntil([&] { SendMessage(revoked, node, "after"); },
                          [&] { return notification_count >= 2; }));
  EXPECT_THAT(node.messages, ElementsAre("before"));
}

// The receiver dials, and advertises a UDP socket that nobody reads.
TEST_F(PeerNetworkTest, MessagesTakeTheConnectionWhileDatagramsAreBlocked) {
  const Descriptor unread_socket = *OpenSocket(AF_INET, SOCK_DGRAM);
  NodeEndpointOptions options = MakeNodeOptions();
  ASSERT_TRUE(BindSocket(unread_socket, options.listen_address).ok());
  options.advertised_address = GetLocalAddress(unread_socket);
  TestNode& receiver = StartNode(options);
  TestNode& sender = StartNode();
  SendMessage(receiver, sender, "hello");
  ASSERT_TRUE(WaitUntil([&] { return !sender.messages.empty(); }));
  for (size_t count = 1; count <= 10; ++count) {
    SendMessage(sender, receiver, "round", PeerPriority::kDatagram);
    ASSERT_TRUE(WaitUntil([&] { return receiver.messages.size() == count; }));
  }
}

class PeerDatagramTest : public LoopbackTest {
 protected:
  // Messages take the connection until a probe is answered.
  void SetUp() override {
    ASSERT_TRUE(
        RepeatUntil([&] { SendMessage(sender, receiver, "first", PeerPriority::kDatagram); },
                    [&] { return CountDatagrams() > 0; }));
  }

  uint64_t CountDatagrams() const {
    return receiver.endpoint->GetStatistics().received_peer_datagram_count;
  }

  const NodeEndpointOptions sender_options = MakeNodeOptions();
  TestNode& sender = StartNode(sender_options);
  TestNode& receiver = StartNode();
};

TEST_F(PeerDatagramTest, OnlyAMessageBeyondTheSizeLimitTakesTheConnection) {
  for (const size_t size : {kMaxPeerDatagramBytes, kMaxPeerDatagramBytes + 1}) {
    const uint64_t initial_count = CountDatagrams();
    SendMessage(sender, receiver, MakePattern(size), PeerPriority::kDatagram);
    ASSERT_TRUE(WaitUntil([&] { return receiver.messages.back() == MakePattern(size); }));
    EXPECT_EQ(receiver.last_sender, sender.address);
    EXPECT_EQ(CountDatagrams() > initial_count, size == kMaxPeerDatagramBytes);
  }
}

TEST_F(PeerDatagramTest, MessagesOfOneFlushArriveWholeInSeveralBundles) {
  std::vector<std::string> messages;
  for (const size_t size : {0, 1, 1179, 1180, 1181, 5000, 3, 8192, 2362, 40}) {
    messages.push_back(MakePattern(size));
    SendMessage(sender, receiver, messages.back(), PeerPriority::kDatagram);
  }
  ASSERT_TRUE(WaitUntil([&] {
    std::erase(receiver.messages, "first");
    return receiver.messages.size() == messages.size();
  }));
  EXPECT_EQ(receiver.messages, messages);
  EXPECT_GT(CountDatagrams(), messages.size());
}

TEST(BundleAssemblerTest, AcceptsReorderedFragmentsAndNeverMixesBundles) {
  BundleAssembler assembler;
  std::string storage;
  const auto add_fragment = [&](uint64_t sequence, FragmentHeader header, std::string_view part) {
    const std::string fragment = std::string(ViewBytes(header)).append(part);
    return std::string(assembler.AddFragment(sequence, fragment, storage).value_or("incomplete"));
  };
  const std::string old_part(kBundleFragmentBytes, 'a');
  const std::string new_part(kBundleFragmentBytes, 'b');
  EXPECT_EQ(add_fragment(2, {1, 2}, "old end"), "incomplete");
  EXPECT_EQ(add_fragment(4, {1, 2}, "new end"), "incomplete");
  EXPECT_EQ(add_fragment(1, {0, 2}, old_part), "incomplete");
  EXPECT_EQ(add_fragment(5, {0, 1}, "whole"), "whole");
  EXPECT_EQ(add_fragment(3, {0, 2}, new_part), new_part + "new end");
  EXPECT_EQ(add_fragment(9, {2, 2}, "index out of range"), "incomplete");
}

// The sender has not yet noticed that the connection is closed, so it still has the keys.
TEST_F(PeerDatagramTest, DatagramOfARevokedPeerIsDropped) {
  receiver.endpoint->SetRevokedSerials({sender_options.credentials.identity.serial}, {});
  SendMessage(sender, receiver, "revoked", PeerPriority::kDatagram);
  RunFor(100ms);
  EXPECT_THAT(receiver.messages, testing::Each("first"));
}

}  // namespace
}  // namespace ridgeway
