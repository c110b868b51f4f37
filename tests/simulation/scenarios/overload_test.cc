#include <algorithm>

#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {
namespace {

// Sends lookups of one path to one replica at a fixed interval, and never repeats one.
class OpenLoopReader final : private ClientTransport::Handler {
 public:
  OpenLoopReader(Scenario& test, const Address& node, ShardId shard, Duration interval)
      : process_(test.simulator().AddMachine().Start()),
        transport_(process_.CreateClientTransport()),
        timer_(process_.GetLoop()),
        node_(node),
        shard_(shard),
        interval_(interval) {
    transport_->SetHandler(this);
    SendLookup();
  }

  static std::string GetPath(ShardId shard) { return "/shard-" + std::to_string(shard); }

  size_t answer_count() const { return answer_count_; }
  Duration max_latency() const { return max_latency_; }

 private:
  Duration GetTime() { return process_.GetLoop().Now().time_since_epoch(); }

  void SendLookup() {
    std::string frame;
    AppendRequest({.request_id = static_cast<uint64_t>(GetTime().count()),
                   .timeout_ms = 10'000,
                   .path = GetPath(shard_)},
                  frame);
    transport_->Send(node_, shard_, frame, ClientTransport::Delivery::kDatagram);
    timer_.Start(interval_, [this] { SendLookup(); });
  }

  void OnFrame(const Address& /*node*/, std::string_view frame) override {
    Reply reply;
    for (ByteReader reader(frame); !reader.empty() && DecodeReply(reader, reply);) {
      if (reply.entry.empty()) continue;
      ++answer_count_;
      max_latency_ = std::max(max_latency_, GetTime() - Duration(reply.request_id));
    }
  }

  void OnUnreachable(const Address& /*node*/) override {}
  void OnAuthenticationFailure(const Address& /*node*/, const Status& /*error*/) override {}

  Process& process_;
  const std::unique_ptr<ClientTransport> transport_;
  Timer timer_;
  const Address node_;
  const ShardId shard_;
  const Duration interval_;
  size_t answer_count_ = 0;
  Duration max_latency_{};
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
