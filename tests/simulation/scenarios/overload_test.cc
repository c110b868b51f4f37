#include "simulation/scenarios/open_loop_client.h"
#include "simulation/scenarios/scenario.h"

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

}  // namespace
}  // namespace ridgeway::simulation
