// A new replica applies a long log before its node's next measurement of the memory.

#include <gtest/gtest.h>

#include "simulation/scenarios/large_files.h"

namespace ridgeway::simulation {
namespace {

// Only a node that joins has little memory.
class NewReplicaMemoryTest : public testing::Test {
 protected:
  static constexpr uint64_t kLimitBytes = 1'000'000;
  static constexpr size_t kNewNodeIndex = Scenario::kShardCount;

  void WriteAndRemoveTree(size_t file_count, bool pins_tree) {
    test_.Mkdir("/tree");
    CreateLargeFiles(test_, "/tree", file_count);
    if (pins_tree) {
      pb::ControlRequest request;
      request.mutable_relay()->set_shard(kFirstShard);
      request.mutable_relay()->mutable_request()->mutable_begin_cut()->set_shard_count(
          Scenario::kShardCount);
      ASSERT_EQ(test_.Wait(test_.StartControl(request)), ErrorCode::kOk);
    }
    ASSERT_EQ(test_.Wait(test_.StartRemoveTree("/tree")), ErrorCode::kOk);
    test_.simulator().RunFor(500ms);
  }

  // Drains every node without a replica of the first shard and one with it, so that only the new
  // node can take that replica.
  void ExpectMoveWithinLimit() {
    std::set<size_t> voter_indexes;
    VisitReplicas(test_.cluster(), [&](size_t index, raft::Group&, const Replica& replica) {
      if (replica.state().shard() == kFirstShard) voter_indexes.insert(index);
    });
    voter_indexes.erase(voter_indexes.begin());
    test_.cluster().AddNode();
    bool has_replica = false;
    uint64_t peak_bytes = 0;
    const auto record_peak = [&] {
      uint64_t used_bytes = 0;
      VisitReplicas(test_.cluster(), [&](size_t index, raft::Group& group, const Replica& replica) {
        if (index != kNewNodeIndex) return;
        const ShardState& state = replica.state();
        has_replica |= state.shard() == kFirstShard && group.GetAppliedIndex() > 0;
        used_bytes += state.GetBytes() + state.name_space.tree().GetPinnedBytes();
      });
      peak_bytes = std::max(peak_bytes, used_bytes);
      return false;
    };
    test_.simulator().RunUntil(record_peak, 1s);
    for (size_t index = 0; index < kNewNodeIndex; ++index) {
      if (voter_indexes.contains(index)) continue;
      pb::ControlRequest request;
      request.mutable_drain_node()->set_node(test_.cluster().FindMember(index)->id());
      test_.StartControl(request);
    }
    test_.simulator().RunUntil(record_peak, 30s);
    EXPECT_TRUE(has_replica);
    EXPECT_LE(peak_bytes, kLimitBytes);
  }

  Scenario test_{1, [](size_t index, NodeOptions& options) {
                   options.memory_limit_bytes = kLimitBytes * (index == kNewNodeIndex ? 1 : 1000);
                 }};
};

TEST_F(NewReplicaMemoryTest, LogWithARemovedTreeStaysWithinTheLimit) {
  WriteAndRemoveTree(/*file_count=*/200, /*pins_tree=*/false);
  ExpectMoveWithinLimit();
}

TEST_F(NewReplicaMemoryTest, LogWithCutsStaysWithinTheLimit) {
  for (int count = 0; count < 3; ++count) WriteAndRemoveTree(/*file_count=*/60, /*pins_tree=*/true);
  ExpectMoveWithinLimit();
}

}  // namespace
}  // namespace ridgeway::simulation
