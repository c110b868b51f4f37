#include "node/rpc/peer_messenger.h"

#include <gtest/gtest.h>

#include "simulation/environment/simulator.h"

namespace ridgeway {
namespace {

class PeerMessengerTest : public testing::Test, protected PeerMessenger::Handler {
 protected:
  static constexpr uint64_t kClusterId = 7;

  void OnMessage(PeerChannel, NodeId, const Address&, std::string_view) override {
    ++accepted_count_;
  }

  // Returns a message from a new process of node 2, which has its own advertised address.
  std::string CaptureMessage(std::optional<uint64_t> join_token = {}) {
    std::string bytes;
    simulator_.GetNetwork().SetFilter([&](const simulation::Message& message) {
      bytes = message.bytes;
      return false;
    });
    simulation::Process& sender = simulator_.AddMachine().Start();
    PeerMessenger messenger(sender.GetLoop(), sender.GetPeerNetwork(), *this, kClusterId,
                            /*local_node=*/2, sender.GetAddress());
    if (join_token) messenger.SetJoinToken(2, *join_token);
    messenger.SendNodeMessage(process_.GetAddress(), pb::NodeMessage());
    simulator_.RunFor(10ms);
    simulator_.GetNetwork().SetFilter(nullptr);
    return bytes;
  }

  simulation::Simulator simulator_{1};
  simulation::Process& process_ = simulator_.AddMachine().Start();
  int accepted_count_ = 0;
};

TEST_F(PeerMessengerTest, PinAcceptsASecondAddressOfOneProcessButNoOtherProcess) {
  PeerMessenger messenger(process_.GetLoop(), process_.GetPeerNetwork(), *this, kClusterId,
                          /*local_node=*/1, process_.GetAddress());
  const std::string message = CaptureMessage();
  messenger.Receive(*Address::Parse("127.0.0.1:7000"), message);
  messenger.Receive(*Address::Parse("127.0.0.2:7000"), message);
  EXPECT_EQ(accepted_count_, 2);
  messenger.Receive(*Address::Parse("127.0.0.3:7000"), CaptureMessage());
  EXPECT_EQ(accepted_count_, 2);
}

TEST_F(PeerMessengerTest, NodeWithAnotherJoinTokenIsDroppedAndPinsNoAddress) {
  PeerMessenger messenger(process_.GetLoop(), process_.GetPeerNetwork(), *this, kClusterId,
                          /*local_node=*/1, process_.GetAddress());
  messenger.SetJoinToken(2, 11);
  messenger.Receive(*Address::Parse("127.0.0.1:7000"), CaptureMessage(/*join_token=*/13));
  EXPECT_EQ(accepted_count_, 0);
  messenger.Receive(*Address::Parse("127.0.0.2:7000"), CaptureMessage(/*join_token=*/11));
  EXPECT_EQ(accepted_count_, 1);
}

}  // namespace
}  // namespace ridgeway
