#include "client/routing/hot_shards.h"

#include <gtest/gtest.h>

#include <map>

#include "simulation/environment/simulator.h"

namespace ridgeway {
namespace {

class HotShardsTest : public testing::Test {
 protected:
  // A quarter for the leader, and for each of one follower and two relays.
  std::string EncodePlan(ShardId shard, uint64_t version, bool is_hot = true) {
    ReadPlan plan{shard, version, loop_.Now() + ReadPlan::kLifetime};
    if (is_hot) plan = {shard, version, plan.expiry, {}, 256, 256, 1, targets_};
    std::string encoded;
    AppendReadPlan(plan, loop_.Now(), encoded);
    return encoded;
  }

  void ReceivePlans(std::string_view plans) { client_.OnReply({.read_plans = plans}, loop_.Now()); }

  const std::vector<Address> targets_ = {*Address::Parse("192.0.2.1:7000"),
                                         *Address::Parse("192.0.2.1:7001"),
                                         *Address::Parse("[2001:db8::1]:7000")};
  simulation::Simulator simulator_{1};
  EventLoop& loop_ = simulator_.AddMachine().Start().GetLoop();
  HotShards client_;
};

TEST_F(HotShardsTest, ReadsFollowTheWeights) {
  ReceivePlans(EncodePlan(1, 1));
  std::map<std::optional<Address>, int> counts;
  for (int read = 0; read < 4000; ++read) ++counts[client_.ChooseReadTarget(1, loop_)];
  EXPECT_NEAR(counts[std::nullopt], 1000, 100);
  for (const Address& target : targets_) EXPECT_NEAR(counts[target], 1000, 100);
}

TEST_F(HotShardsTest, HedgeUsesAnotherTarget) {
  ReceivePlans(EncodePlan(1, 1));
  for (int read = 0; read < 100; ++read) {
    EXPECT_NE(client_.ChooseReadTarget(1, loop_, &targets_[1]).value_or(targets_[1]), targets_[1]);
  }
}

TEST_F(HotShardsTest, PlanEndsByWithdrawalOrExpiry) {
  ReceivePlans(EncodePlan(1, 1) + EncodePlan(2, 1) + EncodePlan(1, 2, /*is_hot=*/false));
  ReceivePlans(EncodePlan(1, 1));
  EXPECT_FALSE(client_.IsHot(1, loop_.Now()));
  EXPECT_TRUE(client_.IsHot(2, loop_.Now()));
  EXPECT_FALSE(client_.IsHot(2, loop_.Now() + ReadPlan::kLifetime));
  EXPECT_EQ(client_.digest(), HotShardDigest());
}

TEST_F(HotShardsTest, TruncatedPlanIsIgnored) {
  const std::string plan = EncodePlan(1, 1);
  for (size_t size = 0; size < plan.size(); ++size) ReceivePlans(plan.substr(0, size));
  EXPECT_EQ(client_.digest(), HotShardDigest());
}

TEST_F(HotShardsTest, NodeSendsPlansOnlyUntilTheClientHasThem) {
  HotShardTable node;
  for (ShardId shard = 1; shard <= 1000; ++shard)
    node.MergePlans(EncodePlan(shard, 7), loop_.Now());
  EXPECT_EQ(node.plans().size(), HotShardDigest().size() * HotShardTable::kMaxPlansPerBucket);
  std::string plans;
  for (size_t reply = 0; reply <= HotShardDigest().size(); ++reply) {
    plans.clear();
    node.AppendMissingPlans(client_.digest(), 0, loop_.Now(), plans);
    ReceivePlans(plans);
  }
  EXPECT_EQ(plans, "");
  for (const ReadPlan& plan : node.plans()) EXPECT_TRUE(client_.IsHot(plan.shard, loop_.Now()));
}

TEST_F(HotShardsTest, OnlyAClientThatReadsMostlyHotShardsRelaysItsNextShard) {
  ReceivePlans(EncodePlan(1, 1));
  for (int read = 1; read <= 100; ++read) {
    client_.ChooseReadTarget(1, loop_);
    if (read % 2 == 0) {
      EXPECT_FALSE(client_.ChooseReadTarget(2, loop_));
    }
  }
  for (int read = 0; read < 100; ++read) client_.ChooseReadTarget(1, loop_);
  for (int read = 0; read < 10; ++read) {
    EXPECT_EQ(client_.ChooseReadTarget(2, loop_).has_value(), read < 8);
  }
}

TEST_F(HotShardsTest, OccasionalReadsOfAColdShardDoNotEndThePrediction) {
  ReceivePlans(EncodePlan(1, 1));
  for (int read = 1; read <= 2000; ++read) client_.ChooseReadTarget(read % 20 == 0 ? 2 : 1, loop_);
  for (int read = 0; read < 6; ++read) EXPECT_TRUE(client_.ChooseReadTarget(3, loop_));
}

TEST(PlanBudgetTest, SmallPlansGoInEveryReplyAndLargeOnesInProportion) {
  const auto count_admitted_replies = [](size_t plan_bytes) {
    PlanBudget budget;
    int admitted_count = 0;
    for (int index = 0; index < 100; ++index) {
      if (!budget.AdmitReply()) continue;
      budget.ChargeBytes(plan_bytes);
      ++admitted_count;
    }
    return admitted_count;
  };
  EXPECT_EQ(count_admitted_replies(PlanBudget::kMeanBytesPerReply), 100);
  EXPECT_EQ(count_admitted_replies(5 * PlanBudget::kMeanBytesPerReply), 20);
}

}  // namespace
}  // namespace ridgeway
