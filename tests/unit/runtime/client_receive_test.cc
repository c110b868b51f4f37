#include <deque>
#include <string>
#include <vector>

#include "unit/runtime/loopback.h"

// A client's socket is edge-triggered, so no datagram may depend on a repeated event.
namespace ridgeway {
namespace {

class ClientReceiveTest : public LoopbackTest, public ClientTransport::Handler {
 protected:
  void OnFrame(const Address& /*node*/, std::string_view /*frame*/) override { ++frame_count_; }
  void OnUnreachable(const Address& /*node*/) override {}
  void OnAuthenticationFailure(const Address& /*node*/, const Status& /*error*/) override {}
  bool AwaitsReplies() const override { return frame_count_ < expected_count_; }

  void SetUp() override {
    node_ = &StartNode();
    TestClient& client = StartClient();
    ASSERT_EQ(Call(client, node_->address, "first"), "first");
    client.transport->SetHandler(this);
  }

  // Their sizes rise, so that no two share a segmented message.
  void SendReplies(size_t count) {
    for (size_t index = 0; index < count; ++index)
      node_->endpoint->GetClientPort().Send(node_->last_origin, std::string(index + 1, 'x'));
  }

  TestNode* node_ = nullptr;
  size_t frame_count_ = 0;
  size_t expected_count_ = 0;
};

TEST_F(ClientReceiveTest, BurstOfSeveralBatchesIsReadCompletely) {
  expected_count_ = 60;
  SendReplies(expected_count_);
  EXPECT_TRUE(WaitUntil([&] { return frame_count_ == expected_count_; }));
}

TEST_F(ClientReceiveTest, UnexpectedRepliesDoNotHideALaterOne) {
  SendReplies(3);
  ASSERT_TRUE(WaitUntil([&] { return frame_count_ > 0; }));
  expected_count_ = 4;
  SendReplies(1);
  EXPECT_TRUE(WaitUntil([&] { return frame_count_ == expected_count_; }));
}

// The loop reads the first reply of each ready client into one arena, before it runs any handler.
class SharedLoopReceiveTest : public LoopbackTest {
 protected:
  static std::string MakeReply(size_t client_index, size_t size_bytes) {
    return std::to_string(client_index) + std::string(size_bytes, 'x');
  }

  void ExpectOwnReplies(size_t client_count, size_t size_bytes) {
    TestNode& node = StartNode();
    ClientNetwork& network = *StartClient().network;
    std::deque<TestClient> receivers(client_count);
    std::vector<ClientOrigin> origins;
    for (TestClient& client : receivers) {
      client.transport = network.CreateTransport();
      client.transport->SetHandler(&client);
      ASSERT_EQ(Call(client, node.address, "first"), "first");
      origins.push_back(node.last_origin);
    }
    for (int round = 0; round < 2; ++round) {
      for (size_t index = 0; index < client_count; ++index) {
        receivers[index].frames.clear();
        node.endpoint->GetClientPort().Send(origins[index], MakeReply(index, size_bytes));
      }
      for (size_t index = 0; index < client_count; ++index) {
        ASSERT_TRUE(WaitUntil([&] { return !receivers[index].frames.empty(); }));
        EXPECT_EQ(receivers[index].frames, std::vector{MakeReply(index, size_bytes)});
      }
    }
  }
};

TEST_F(SharedLoopReceiveTest, RepliesBeyondTheMessageCountOfTheArenaArrive) {
  ExpectOwnReplies(150, 10);
}

TEST_F(SharedLoopReceiveTest, RepliesBeyondTheBytesOfTheArenaArrive) {
  ExpectOwnReplies(10, 30'000);
}

}  // namespace
}  // namespace ridgeway
