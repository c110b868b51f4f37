#include <fmt/format.h>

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

  bool is_started_ = false;
  std::deque<std::string> paths_;
};

TEST_P(PinnedMemoryTest, ReplacementsDuringASnapshotWaitAndDoNotFail) {
  StartCluster({.node_count = 1, .configure_node = [this](size_t, NodeOptions& options) {
                  options.memory_limit_bytes = kLimitBytes;
                  options.measure_usage = [this] { return ProcessUsage{MeasureResidentBytes()}; };
                }});
  is_started_ = true;
  while (MeasureResidentBytes() < kLimitBytes * 6 / 10) ASSERT_EQ(CreateFile(), ErrorCode::kOk);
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

INSTANTIATE_TEST_SUITE_P(Seeds, PinnedMemoryTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
