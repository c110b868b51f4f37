#include <string>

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

}  // namespace
}  // namespace ridgeway
