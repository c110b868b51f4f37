#include "node/health/link_congestion.h"

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <optional>
#include <random>
#include <vector>

namespace ridgeway {
namespace {

class LinkCongestionTest : public testing::Test {
 protected:
  // Returns the round trip of a probe, or nothing if it is lost.
  using Link = std::function<std::optional<Duration>(NodeId peer, uint64_t probe_id)>;

  LinkCongestionTest() {
    RunFor(1s, [](NodeId, uint64_t) { return 1ms; });
  }

  void RunFor(Duration duration, const Link& link) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 10ms) {
      while (!replies_.empty() && replies_.begin()->first <= now_) {
        const auto reply = replies_.extract(replies_.begin());
        congestion_.OnReply(reply.mapped().first, reply.mapped().second, reply.key());
      }
      congestion_.Update(now_);
      const NodeId peer = 1 + ++probe_count_ % 4;
      const uint64_t id = congestion_.AddProbe(peer, now_);
      if (const auto round_trip = link(peer, id)) {
        replies_.emplace(now_ + *round_trip, std::pair(peer, id));
      }
    }
  }

  LinkCongestion congestion_;
  TimePoint now_ = TimePoint() + 1h;
  uint32_t probe_count_ = 0;
  std::multimap<TimePoint, std::pair<NodeId, uint64_t>> replies_;
};

TEST_F(LinkCongestionTest, SlowPeerAndDeadPeerAreNoCongestion) {
  RunFor(3s, [](NodeId peer, uint64_t) -> std::optional<Duration> {
    if (peer == 1) return std::nullopt;
    return peer == 2 ? 500ms : 1ms;
  });
  EXPECT_FALSE(congestion_.IsActive());
}

TEST_F(LinkCongestionTest, LossCountsOnlyBesideAStandingDelay) {
  Duration round_trip = 1ms;
  const Link link = [&](NodeId, uint64_t id) {
    return id % 3 == 0 ? std::nullopt : std::optional(round_trip);
  };
  RunFor(3s, link);
  EXPECT_FALSE(congestion_.IsActive());
  round_trip = 11ms;
  RunFor(3s, link);
  EXPECT_GT(congestion_.GetSendInterval(), 1s);
  EXPECT_GT(congestion_.GetPeakDelay(), 200ms);
}

TEST_F(LinkCongestionTest, RandomLossWithJitterCausesNoLastingSendInterval) {
  std::minstd_rand random(1);
  RunFor(10s, [&](NodeId, uint64_t) -> std::optional<Duration> {
    if (random() % 4 == 0) return std::nullopt;
    return 1ms + static_cast<int>(random() % 30) * 1ms;
  });
  EXPECT_LT(congestion_.GetSendInterval(), 100ms);
}

TEST_F(LinkCongestionTest, RepliesThatAPausedPeerSendsTogetherAreOneSample) {
  std::vector<uint64_t> probe_ids;
  for (int count = 0; count < 10; ++count, now_ += 100ms) {
    probe_ids.push_back(congestion_.AddProbe(/*peer=*/1, now_));
  }
  for (const uint64_t probe_id : probe_ids) congestion_.OnReply(/*peer=*/1, probe_id, now_);
  congestion_.Update(now_);
  EXPECT_FALSE(congestion_.IsActive());
}

TEST_F(LinkCongestionTest, LongerRouteIsNoLastingCongestion) {
  const Link link = [](NodeId, uint64_t) { return 101ms; };
  RunFor(5s, link);
  EXPECT_TRUE(congestion_.IsActive());
  RunFor(15s, link);
  EXPECT_FALSE(congestion_.IsActive());
}

}  // namespace
}  // namespace ridgeway
