#include <fmt/format.h>

#include "base/coverage.h"
#include "shard/state/shard_state.h"
#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

class PinnedMemoryTest : public ClusterFixture {
 protected:
  static constexpr uint64_t kLimitBytes = 2 << 20;

  Replica* FindReplica() {
    ClusterMember* member = cluster_ ? cluster_->FindMember(0) : nullptr;
    return member == nullptr ? nullptr : member->replicas().FindReplica(kFirstShard);
  }

  uint64_t MeasureResidentBytes() {
    if (!is_started_) return 0;
    const ShardState& state = FindReplica()->state();
    return state.GetBytes() + state.name_space.tree().GetPinnedBytes();
  }

  ErrorCode CreateFile() {
    std::string path = "/";
    while (path.size() < 200) path += fmt::format("{:x}", simulator_.GetRandom().Generate());
    paths_.push_back(path);
    return Create(path);
  }

  void StartAndFillNode() {
    StartCluster({.node_count = 1, .configure_node = [this](size_t, NodeOptions& options) {
                    options.memory_limit_bytes = kLimitBytes;
                    options.measure_usage = [this] { return ProcessUsage{MeasureResidentBytes()}; };
                  }});
    is_started_ = true;
    while (MeasureResidentBytes() < kLimitBytes * 6 / 10) ASSERT_EQ(CreateFile(), ErrorCode::kOk);
  }

  bool is_started_ = false;
  std::deque<std::string> paths_;
};

TEST_P(PinnedMemoryTest, ReplacementsDuringASnapshotWaitAndDoNotFail) {
  StartAndFillNode();
  raft::StateMachine& state_machine = *FindReplica();
  std::shared_ptr<raft::SnapshotSource> snapshot = state_machine.PinSnapshot();
  uint64_t max_resident_bytes = 0;
  simulator_.Schedule(5s, [&] {
    max_resident_bytes = MeasureResidentBytes();
    snapshot.reset();
  });
  while (snapshot != nullptr) {
    ASSERT_EQ(Await([&](auto done) { client_->Delete(paths_.front(), {}, done); }), ErrorCode::kOk);
    paths_.pop_front();
    ASSERT_EQ(CreateFile(), ErrorCode::kOk);
    simulator_.RunFor(10ms);
  }
  EXPECT_GT(max_resident_bytes, kLimitBytes * 85 / 100);
  EXPECT_LT(max_resident_bytes, kLimitBytes * 93 / 100);
}

TEST_P(PinnedMemoryTest, ScansFailBeforeAWriteWaits) {
  constexpr int kScanCount = 20;
  StartAndFillNode();
  std::vector<pb::CutRequest> keep_alives(kScanCount);
  for (pb::CutRequest& keep_alive : keep_alives) {
    pb::ControlRequest request;
    request.mutable_begin_scan()->set_subtree_path("/");
    const Result<pb::ControlReply> reply = cluster_->Control(request);
    ASSERT_TRUE(reply.ok()) << reply.status().ToString();
    keep_alive.set_cut_id(reply->begin_scan().shards(0).cut_id());
    keep_alive.set_keep_alive(true);
  }
  size_t open_count = 0;
  const auto send_keep_alives = [&] {
    open_count = 0;
    for (const pb::CutRequest& keep_alive : keep_alives) {
      FindReplica()->HandleCutRequest(keep_alive,
                                      [&](const auto& reply) { open_count += reply.ok(); });
    }
  };
  send_keep_alives();
  ASSERT_EQ(open_count, kScanCount);
  const auto count_waits = [] {
    return GetCoverageCounts().at("memory.write_waits_for_pinned_pages");
  };
  const uint64_t initial_wait_count = count_waits();
  Duration max_latency{};
  for (; open_count > 0; paths_.pop_front(), send_keep_alives()) {
    ASSERT_FALSE(paths_.empty());
    const TimePoint start_time = simulator_.Now();
    ASSERT_EQ(Await([&](auto done) { client_->Delete(paths_.front(), {}, done); }), ErrorCode::kOk);
    max_latency = std::max(max_latency, simulator_.Now() - start_time);
    ASSERT_EQ(CreateFile(), ErrorCode::kOk);
  }
  EXPECT_EQ(count_waits(), initial_wait_count);
  EXPECT_LT(max_latency, 250ms);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PinnedMemoryTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
