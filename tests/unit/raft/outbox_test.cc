#include "raft/hosting/outbox.h"

#include <gmock/gmock.h>

#include "unit/storage/log_harness.h"

namespace ridgeway::raft {
namespace {

struct RecordingTransport final : Transport {
  void Send(NodeId /*peer*/, PeerPriority priority, std::string_view packet) override {
    EXPECT_EQ(priority, PeerPriority::kDatagram);
    packets.emplace_back(packet);
  }

  std::vector<std::string> packets;
};

TEST(OutboxTest, AppendsOfSeveralGroupsShareDatagramsWithoutOverflowingThem) {
  LogHarness harness;
  ASSERT_TRUE(harness.Restart().ok());
  RollbackDetector detector(harness.machine.GetProcess()->GetLoop(), *harness.log, /*node=*/1);
  ASSERT_TRUE(detector.Restore(harness.recovered).ok());
  RecordingTransport transport;
  Outbox outbox(transport, detector);
  const auto make_payload = [](GroupId group) {
    return std::string(450, static_cast<char>('a' + group));
  };
  for (GroupId group = 0; group < 5; ++group) {
    const std::string payload = make_payload(group);
    Message append{.type = MessageType::kAppend, .flags = kDatagram, .payload = payload};
    append.group = group;
    outbox.Add(2, append);
  }
  outbox.Flush();

  ASSERT_EQ(transport.packets.size(), 3);
  for (GroupId group = 0; group < 5; ++group) {
    EXPECT_THAT(transport.packets[group / 2], testing::HasSubstr(make_payload(group)));
    EXPECT_LE(transport.packets[group / 2].size(), kMaxUnfragmentedPeerBytes);
  }
}

}  // namespace
}  // namespace ridgeway::raft
