#include <algorithm>
#include <list>
#include <set>
#include <thread>

#include "protocol/frame.h"
#include "unit/runtime/loopback.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxBufferBytes = 4 << 20;

// Uses a whole time slice for each frame.
struct SlowFrameHandler final : ClientPort::Handler {
  void OnClientFrame(GroupId /*destination*/, const ClientOrigin& origin,
                     std::string_view /*frame*/, TimePoint /*arrival*/) override {
    connection_ids.push_back(origin.connection_id);
    std::this_thread::sleep_for(kSliceLength);
  }

  std::vector<uint64_t> connection_ids;  // One for each frame; 0 for a datagram.
};

class StreamLimitsTest : public LoopbackTest {
 protected:
  StreamLimitsTest() {
    NodeEndpointOptions options = MakeNodeOptions();
    options.max_client_buffer_bytes = kMaxBufferBytes;
    node_ = &StartNode(options);
  }

  // Opens a connection from a client whose event loop then stops. Returns the node's end.
  ClientOrigin ConnectPausedClient() {
    PausedClient& paused = paused_clients_.emplace_back();
    paused.client.network = *ClientNetwork::Create(*paused.loop, MakeClientOptions());
    paused.client.transport = paused.client.network->CreateTransport();
    paused.client.transport->SetHandler(&paused.client);
    paused.client.transport->Send(node_->address, 1, "hello", ClientTransport::Delivery::kStream);
    const TimePoint deadline = loop->Now() + kTestTimeout;
    while (paused.client.frames.empty() && loop->Now() < deadline) {
      paused.loop->RunOnce(1ms);
      loop->RunOnce(1ms);
    }
    return node_->last_origin;
  }

  void SendReply(const ClientOrigin& origin) {
    node_->endpoint->GetClientPort().Send(origin, std::string(kMaxReplyFrameBytes, 'x'));
    loop->RunOnce(0s);
  }

  NodeEndpointStatistics GetStatistics() const { return node_->endpoint->GetStatistics(); }

  struct PausedClient {
    std::unique_ptr<LinuxEventLoop> loop = *LinuxEventLoop::Create();
    TestClient client;
  };

  TestNode* node_ = nullptr;
  std::list<PausedClient> paused_clients_;
};

TEST_F(StreamLimitsTest, OnlyThePausedReaderIsCongested) {
  const ClientOrigin idle = ConnectPausedClient();
  const ClientOrigin paused = ConnectPausedClient();
  const ClientPort& port = node_->endpoint->GetClientPort();
  for (int count = 0; count < 1000 && !port.IsCongested(paused); ++count) SendReply(paused);
  EXPECT_TRUE(port.IsCongested(paused));
  EXPECT_FALSE(port.IsCongested(idle));
  EXPECT_EQ(GetStatistics().client_connection_count, 2U);
  EXPECT_LT(GetStatistics().client_buffer_bytes, kMaxBufferBytes / 2);
}

TEST_F(StreamLimitsTest, RequestsOfAPausedReaderWaitUntilItReadsItsReplies) {
  node_ = &StartNode();  // Its default buffer limit closes no connection.
  const ClientOrigin origin = ConnectPausedClient();
  for (int count = 0; count < 500; ++count) SendReply(origin);

  PausedClient& paused = paused_clients_.back();
  paused.client.transport->Send(node_->address, 1, "next", ClientTransport::Delivery::kStream);
  paused.loop->RunOnce(0s);
  RunFor(20ms);
  EXPECT_EQ(node_->destinations.size(), 1U);

  const TimePoint deadline = loop->Now() + kTestTimeout;
  while (node_->destinations.size() == 1 && loop->Now() < deadline) {
    paused.loop->RunOnce(1ms);
    loop->RunOnce(1ms);
  }
  EXPECT_EQ(node_->destinations.size(), 2U);
}

TEST_F(StreamLimitsTest, LargestBuffersAreClosedAtTheLimit) {
  ConnectPausedClient();
  const std::vector readers{ConnectPausedClient(), ConnectPausedClient(), ConnectPausedClient()};
  for (int count = 0; count < 1000 && GetStatistics().client_connection_count > 1; ++count) {
    for (const ClientOrigin& reader : readers) SendReply(reader);
    RunFor(1ms);
    ASSERT_LE(GetStatistics().client_buffer_bytes, kMaxBufferBytes);
  }
  EXPECT_EQ(GetStatistics().client_connection_count, 1U);
  EXPECT_LT(GetStatistics().client_buffer_bytes, kMaxReplyFrameBytes);
}

class StreamFloodTest : public StreamLimitsTest {
 protected:
  static constexpr size_t kConnectionCount = 12;
  static constexpr size_t kFramesPerConnection = 3;
  static constexpr size_t kFrameCount = kConnectionCount * kFramesPerConnection;
  static constexpr size_t kFrameBytes = 15'000;  // One frame ends in each TLS record.

  // Queues kFrameCount frames in the node's sockets. The node's loop has read none on return.
  void SendFlood() {
    for (size_t count = 0; count < kConnectionCount; ++count) ConnectPausedClient();
    node_->endpoint->GetClientPort().SetHandler(&handler_);
    for (PausedClient& paused : paused_clients_) {
      for (size_t count = 0; count < kFramesPerConnection; ++count) {
        paused.client.transport->Send(node_->address, 1, MakePattern(kFrameBytes),
                                      ClientTransport::Delivery::kStream);
      }
      paused.loop->RunOnce(0s);
    }
  }

  bool WaitForFrames(size_t frame_count) {
    return WaitUntil([&] { return handler_.connection_ids.size() >= frame_count; });
  }

  SlowFrameHandler handler_;
};

TEST_F(StreamFloodTest, LoopPollsAfterEachSlice) {
  SendFlood();
  for (size_t frame_count = 1; frame_count <= kFrameCount; ++frame_count) {
    ASSERT_TRUE(WaitForFrames(frame_count));
    ASSERT_EQ(handler_.connection_ids.size(), frame_count);
  }
}

TEST_F(StreamFloodTest, LoopPollsBetweenTheMessagesOfOneRecord) {
  ConnectPausedClient();
  node_->endpoint->GetClientPort().SetHandler(&handler_);
  PausedClient& paused = paused_clients_.front();
  for (size_t count = 0; count < kFrameCount; ++count) {
    paused.client.transport->Send(node_->address, 1, "small", ClientTransport::Delivery::kStream);
  }
  paused.loop->RunOnce(0s);
  for (size_t frame_count = 1; frame_count <= kFrameCount; ++frame_count) {
    ASSERT_TRUE(WaitForFrames(frame_count));
    ASSERT_EQ(handler_.connection_ids.size(), frame_count);
  }
}

TEST_F(StreamFloodTest, DatagramDoesNotWaitForTheConnections) {
  TestClient& client = StartClient({.credentials = MakeClientOptions().credentials});
  ASSERT_EQ(Call(client, node_->address, "fetches a ticket"), "fetches a ticket");
  SendFlood();
  client.SendDatagram(node_->address, "datagram");
  ASSERT_TRUE(WaitForFrames(kFrameCount + 1));
  const std::vector<uint64_t>& ids = handler_.connection_ids;
  EXPECT_EQ(std::count(ids.begin(), ids.begin() + kConnectionCount, 0U), 1);
}

TEST_F(StreamFloodTest, ConnectionsAreReadRoundRobin) {
  SendFlood();
  ASSERT_TRUE(WaitForFrames(kFrameCount));
  const std::vector<uint64_t>& ids = handler_.connection_ids;
  EXPECT_EQ(std::set(ids.begin(), ids.begin() + kConnectionCount).size(), kConnectionCount);
}

TEST_F(StreamFloodTest, DrainedConnectionsReceiveAgain) {
  SendFlood();
  ASSERT_TRUE(WaitForFrames(kFrameCount));
  for (PausedClient& paused : paused_clients_) {
    paused.client.transport->Send(node_->address, 1, "next", ClientTransport::Delivery::kStream);
    paused.loop->RunOnce(0s);
  }
  EXPECT_TRUE(WaitForFrames(kFrameCount + kConnectionCount));
}

TEST_F(StreamFloodTest, ConnectionsThatCloseWithUnreadFramesAreRemoved) {
  SendFlood();
  ASSERT_TRUE(WaitForFrames(2));
  paused_clients_.clear();
  EXPECT_TRUE(WaitUntil([&] { return GetStatistics().client_connection_count == 0; }));
}

TEST(NodeEndpointOptionsTest, ConnectionsLeaveDescriptorsForFilesAndPeers) {
  NodeEndpointOptions options;
  options.FitToResources(/*memory_limit_bytes=*/8ULL << 30, /*descriptor_limit=*/200);
  EXPECT_LE(options.max_client_connection_count + options.max_handshake_count, 100U);
}

}  // namespace
}  // namespace ridgeway
