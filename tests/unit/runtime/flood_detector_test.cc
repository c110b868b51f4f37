#include "runtime/flood_detector.h"

#include <gmock/gmock.h>

#include "unit/runtime/loopback.h"

namespace ridgeway {
namespace {

using Lane = FloodDetector::Lane;
using testing::ElementsAre;

class FloodDetectorTest : public testing::Test {
 protected:
  // Observes a batch of `batch_size` datagrams each millisecond, whose senders repeat `keys`.
  void ObserveBatches(Lane lane, const std::vector<CredentialKey>& keys, Duration duration,
                      size_t batch_size = ReceiveQueue::kBatchSize) {
    std::vector<CredentialKey> batch_keys(batch_size);
    for (size_t index = 0; index < batch_size; ++index) {
      batch_keys[index] = keys[index % keys.size()];
    }
    for (const TimePoint end_time = now + duration; now < end_time; now += 1ms) {
      const std::vector<CredentialKey> flooding_keys = detector.ListFloodingKeys();
      const bool has_changed = detector.ObserveBatch(now, lane, {batch_size, 0ns, batch_keys});
      EXPECT_EQ(has_changed, detector.ListFloodingKeys() != flooding_keys);
    }
  }

  FloodDetector detector;
  TimePoint now{1h};
};

TEST_F(FloodDetectorTest, FindsOnlyTheLargestCredentialOfABacklog) {
  ObserveBatches(Lane::kMain, {1, 2, 2}, 5s);
  EXPECT_THAT(detector.ListFloodingKeys(), ElementsAre(2));
}

TEST_F(FloodDetectorTest, IgnoresBurstsAndManySmallCredentials) {
  for (int burst = 0; burst < 10; ++burst) {
    ObserveBatches(Lane::kMain, {1, 2, 2}, 15ms);
    ObserveBatches(Lane::kMain, {1, 2, 2}, 1ms, /*batch_size=*/10);
  }
  EXPECT_FALSE(detector.HasFlood());
  ObserveBatches(Lane::kMain, {1, 2, 3, 4, 5, 6}, 1s);
  EXPECT_FALSE(detector.HasFlood());
}

// The first request of another credential then finds the bypass.
TEST_F(FloodDetectorTest, FindsASoleCredentialOnlyInALongBacklog) {
  for (int burst = 0; burst < 10; ++burst) {
    ObserveBatches(Lane::kMain, {1}, 400ms);
    ObserveBatches(Lane::kMain, {1}, 1ms, /*batch_size=*/0);
  }
  EXPECT_FALSE(detector.HasFlood());
  ObserveBatches(Lane::kMain, {1}, 600ms);
  EXPECT_THAT(detector.ListFloodingKeys(), ElementsAre(1));
}

TEST_F(FloodDetectorTest, SecondFloodLeavesTheBypassAndReturnsAfterItsEnd) {
  ObserveBatches(Lane::kMain, {1, 1, 2}, 30ms);
  ObserveBatches(Lane::kBypass, {2, 2, 3}, 30ms);
  ObserveBatches(Lane::kMain, {1, 2}, 5s);
  EXPECT_THAT(detector.ListFloodingKeys(), ElementsAre(1, 2));
  ObserveBatches(Lane::kMain, {2}, 3s);
  EXPECT_THAT(detector.ListFloodingKeys(), ElementsAre(2));
  ObserveBatches(Lane::kBypass, {3}, 3s, /*batch_size=*/1);
  EXPECT_FALSE(detector.HasFlood());
}

// The parameter is the destination of a queue. Requests are for 1, so with 3 they share a socket.
class FloodBypassTest : public LoopbackTest, public testing::WithParamInterface<GroupId> {};
INSTANTIATE_TEST_SUITE_P(OwnAndSharedQueue, FloodBypassTest, testing::Values(1, 3));

TEST_P(FloodBypassTest, OtherCredentialHasItsOwnSocketOnlyDuringTheFlood) {
  TestNode& node = StartNode();
  node.endpoint->GetClientPort().OpenQueue(GetParam());
  node.endpoint->GetClientPort().OpenQueue(2);
  ClientNetworkOptions flood_options = MakeClientOptions();
  ClientNetworkOptions victim_options = MakeClientOptions();
  flood_options.unresponsive_timeout = victim_options.unresponsive_timeout = 1h;
  TestClient& flood = StartClient(flood_options);
  TestClient& victim = StartClient(victim_options);
  ASSERT_EQ(Call(flood, node.address, "first"), "first");
  ASSERT_EQ(Call(victim, node.address, "first"), "first");

  const auto get_statistics = [&node] { return node.endpoint->GetStatistics(); };
  uint64_t sent_count = get_statistics().received_datagram_count;
  const auto count_queued = [&] { return sent_count - get_statistics().received_datagram_count; };
  const auto fill_queue = [&] {
    for (; count_queued() < 200; ++sent_count) flood.SendDatagram(node.address, "flood");
  };
  ASSERT_TRUE(WaitUntil([&] {
    fill_queue();
    victim.SendDatagram(node.address, "victim");
    ++sent_count;
    return get_statistics().bypassing_datagram_count > 0;
  }));
  ASSERT_TRUE(WaitUntil([&] { return count_queued() == 0; }));

  fill_queue();
  victim.SendDatagram(node.address, "victim");
  ++sent_count;
  const uint64_t bypassing_count = get_statistics().bypassing_datagram_count;
  ASSERT_TRUE(
      WaitUntil([&] { return get_statistics().bypassing_datagram_count > bypassing_count; }));
  ASSERT_TRUE(WaitUntil([&] { return count_queued() == 0; }));
  EXPECT_EQ(get_statistics().bypassing_datagram_count, bypassing_count + 1);

  EXPECT_TRUE(RepeatUntil([&] { Call(victim, node.address, "victim"); },
                          [&] {
                            return node.last_origin.principal->serial ==
                                       victim_options.credentials.identity.serial &&
                                   !node.last_origin.bypasses_flood;
                          }));
}

}  // namespace
}  // namespace ridgeway
