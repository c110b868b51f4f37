// A shard's preferred leader loses its role while it sends a snapshot to a learner.

#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

class RebuildLeaderChangeTest : public ClusterFixture {
 protected:
  static constexpr size_t kNodeCount = 4;

  raft::Group* FindReplica(size_t index) {
    ClusterMember* member = cluster_->FindMember(index);
    return member == nullptr ? nullptr : member->replicas().host().FindGroup(kFirstShard);
  }

  // Adds about 3 MB that do not compress.
  void CreateLargeFiles() {
    for (int index = 0; index < 400; ++index) {
      CreateOptions options;
      while (options.locations.size() < 900) {
        options.locations.push_back({1, simulator_.GetRandom().Generate()});
      }
      const std::string path = "/" + std::to_string(index);
      ASSERT_EQ(Await([&](auto done) { client_->Create(path, options, done); }), ErrorCode::kOk);
    }
  }
};

TEST_P(RebuildLeaderChangeTest, SenderFinishesAndOnlyThenRegainsTheLeadership) {
  StartCluster({.node_count = kNodeCount, .configure_node = [](size_t, NodeOptions& options) {
                  options.raft.min_snapshot_log_bytes = 256 << 10;
                  options.raft.snapshot_bytes_per_second = 128 << 10;
                  options.replacement_delay = 2s;
                }});
  CreateLargeFiles();
  simulator_.RunFor(3s);
  const size_t sender_index = GetLeaderIndex(kFirstShard);
  size_t learner_index = 0;
  size_t killed_index = 0;
  for (size_t index = 0; index < kNodeCount; ++index) {
    if (index != sender_index) (FindReplica(index) ? killed_index : learner_index) = index;
  }
  std::map<Address, size_t> block_counts;  // By sender.
  simulator_.GetNetwork().SetFilter([&](const Message& message) {
    if (message.kind == MessageKind::kBulkPeer && message.bytes.size() > 50'000) {
      ++block_counts[message.source];
    }
    return true;
  });
  cluster_->GetMachine(killed_index).Kill();
  ASSERT_TRUE(simulator_.RunUntil([&] { return !block_counts.empty(); }, 60s));
  simulator_.RunFor(2s);

  FindReplica(sender_index)->AvoidLeadership(1s);
  simulator_.RunFor(500ms);
  const size_t leader_index = GetLeaderIndex(kFirstShard);
  ASSERT_NE(leader_index, sender_index);
  const auto has_state = [&] { return FindReplica(learner_index)->GetAppliedIndex() > 0; };
  EXPECT_FALSE(simulator_.RunUntil(
      [&] { return has_state() || GetLeaderIndex(kFirstShard) != leader_index; }, 15s));
  EXPECT_TRUE(simulator_.RunUntil(has_state, 15s));
  EXPECT_TRUE(simulator_.RunUntil([&] { return GetLeaderIndex(kFirstShard) == sender_index; }, 2s));
  EXPECT_THAT(block_counts,
              testing::ElementsAre(testing::Key(cluster_->GetMachine(sender_index).GetAddress())));
  simulator_.GetNetwork().SetFilter(nullptr);
  EXPECT_EQ(Lookup("/399"), ErrorCode::kOk);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RebuildLeaderChangeTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
