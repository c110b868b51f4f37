#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/open_loop_client.h"
#include "simulation/scenarios/open_loop_load.h"

namespace ridgeway::simulation {
namespace {

// Sends lookups of one path to one replica at a fixed interval, and never repeats one.
class OpenLoopReader final : public OpenLoopClient {
 public:
  OpenLoopReader(Scenario& test, const Address& node, ShardId shard, Duration interval)
      : OpenLoopClient(test, node, shard), timer_(GetLoop()), shard_(shard), interval_(interval) {
    SendLookup();
  }

  static std::string GetPath(ShardId shard) { return "/shard-" + std::to_string(shard); }

  size_t answer_count() const { return answer_count_; }

 private:
  void SendLookup() {
    std::string frame;
    AppendRequest(
        {.request_id = GenerateRequestId(), .timeout_ms = 10'000, .path = GetPath(shard_)}, frame);
    SendDatagram(frame);
    timer_.Start(interval_, [this] { SendLookup(); });
  }

  void OnReply(const Reply& reply) override {
    if (reply.entry.empty()) return;
    ++answer_count_;
    RecordLatency(reply);
  }

  Timer timer_;
  const ShardId shard_;
  const Duration interval_;
  size_t answer_count_ = 0;
};

// A simulated lookup costs 9 us, so a node serves about 110,000 a second. Two of its shards get
// 400,000 each.
TEST(OverloadScenarioTest, TwoFloodedShardsShareTheNodeAndDoNotDelayTheThird) {
  constexpr size_t kReadersPerShard = 40;
  Scenario test;
  const size_t node_index = test.GetLeaderIndex(2);
  std::vector<ShardId> shards;
  for (const auto& group : test.cluster().FindMember(node_index)->GetMetrics().groups) {
    if (group.raft.group != kControllerGroup) shards.push_back(group.raft.group);
  }
  ASSERT_EQ(shards.size(), 3U);
  for (const ShardId shard : shards) test.MkdirOnShard(OpenLoopReader::GetPath(shard), shard);

  const Address node = test.cluster().GetMachine(node_index).GetAddress();
  const OpenLoopReader light_reader(test, node, shards[2], 1ms);
  std::deque<OpenLoopReader> flood_readers;
  for (size_t index = 0; index < 2 * kReadersPerShard; ++index) {
    flood_readers.emplace_back(test, node, shards[index % 2], 100us);
  }
  test.simulator().RunFor(200ms);

  EXPECT_GE(light_reader.answer_count(), 198U);
  EXPECT_LT(light_reader.max_latency(), 2ms);
  std::array<size_t, 2> answer_counts{};
  for (size_t index = 0; index < flood_readers.size(); ++index) {
    answer_counts[index % 2] += flood_readers[index].answer_count();
  }
  for (const size_t answer_count : answer_counts) EXPECT_NEAR(answer_count, 10'500, 1'000);
}

// No directory is hot, so only the balancer can spread the writes. The cluster has capacity for
// them.
TEST(OverloadScenarioTest, KnownIssueSuddenOverloadFailsWritesUntilTheBalancerActs) {
  constexpr size_t kDirectoryCount = 60;
  constexpr double kWritesPerSecond = 3500;
  Scenario test;
  for (size_t index = 0; index < kDirectoryCount; ++index) test.Mkdir(fmt::format("/{}", index));
  pb::ControlRequest request;
  request.mutable_set_balancer()->set_enabled(true);
  ASSERT_EQ(test.Wait(test.StartControl(request)), ErrorCode::kOk);
  OpenLoopLoad load(test, 1000);
  test.simulator().GetCpuCosts() = {.client_frame = 180us, .client_reply = 580us, .byte = 200ns};
  size_t file_count = 0;
  const auto create_file = [&](AsyncClient& client, const OpenLoopLoad::Completion& done) {
    ++file_count;
    client.Create(fmt::format("/{}/file", file_count % kDirectoryCount), {.replace = true},
                  [done](const auto& result) { done(result.ok()); });
  };
  load.OfferRequests(create_file, kWritesPerSecond, 13s);
  const size_t failed_count = load.Summarize({}).failed_count;
  test.simulator().GetCpuCosts() = {};
  // Over 2,000 fail if overdue writes cannot share the frames of new ones.
  EXPECT_LT(failed_count, 1000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failed_count, 0), "failed_count");
}

}  // namespace
}  // namespace ridgeway::simulation
