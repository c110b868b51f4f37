// One node reaches all others, but its cluster map lacks the newest shard.

#include "node/rpc/peer_envelope.h"
#include "simulation/scenarios/garbage_fixture.h"

namespace ridgeway::simulation {
namespace {

constexpr ShardId kNewShard = Scenario::kShardCount + 1;

class StaleMapTest : public GarbageScenarioTest {
 protected:
  void SetUp() override {
    SimulatedCluster& cluster = test_.cluster();
    while (cluster.FindMember(stale_index_)->replicas().members().contains(kControllerGroup)) {
      ++stale_index_;
    }
    const Address stale_address = cluster.GetMachine(stale_index_).GetAddress();
    test_.simulator().GetNetwork().SetFilter([stale_address](const Message& message) {
      if (message.destination != stale_address ||
          (message.kind != MessageKind::kUrgentPeer && message.kind != MessageKind::kBulkPeer)) {
        return true;
      }
      std::string_view body = message.bytes;
      const std::optional<PeerEnvelope> envelope = ConsumeEnvelope(body);
      pb::NodeMessage content;
      return !envelope || envelope->channel != PeerChannel::kNode ||
             !content.ParseFromString(std::string(body)) ||
             (!content.has_map_update() && !content.has_map_snapshot_part());
    });
    cluster.AddNode();
    test_.simulator().RunFor(2s);
    test_.MkdirOnShard("/new", kNewShard);
    ASSERT_EQ(cluster.FindMember(stale_index_)->map_copy().GetShardCount(), Scenario::kShardCount);
  }

  void TearDown() override {
    test_.UnblockCalls();
    ASSERT_TRUE(test_.cluster().WaitUntilSettled());
  }

  ErrorCode SendToStaleNode(const pb::ControlRequest& request) {
    return test_.cluster().ControlAt(stale_index_, request).code();
  }

  size_t stale_index_ = 0;
};

TEST_F(StaleMapTest, EveryClientFindsTheTrashOfTheNewShard) {
  test_.Mkdir("/new/tree");
  for (int round = 0; round < 30; ++round) {
    ASSERT_EQ(test_.Wait(test_.StartTrashTree("/new/tree")), kOk);
    test_.ReplaceClient();
    const std::vector<TrashedTree> trees = test_.ListTrash();
    ASSERT_EQ(trees.size(), 1);
    test_.ReplaceClient();
    ASSERT_EQ(test_.Wait(test_.StartRestore(trees[0].id)), kOk);
  }
  EXPECT_EQ(test_.Wait(test_.StartRestore("8-1")), kNotFound);
}

TEST_F(StaleMapTest, NodeDeniesNeitherTheGarbageNorTheShard) {
  ReleaseObjects("/new", {1});
  pb::ControlRequest request;
  request.set_read_garbage(10);
  EXPECT_EQ(SendToStaleNode(request), kUnavailable);
  request.mutable_relay()->set_shard(kNewShard);
  request.mutable_relay()->mutable_request()->mutable_describe()->set_path("/new");
  EXPECT_EQ(SendToStaleNode(request), kUnavailable);
}

TEST_F(StaleMapTest, CutDoesNotOmitAShardThatHasOnlyTrash) {
  test_.Mkdir("/new/tree");
  ASSERT_EQ(test_.Wait(test_.StartTrashTree("/new/tree")), kOk);
  ASSERT_EQ(test_.Wait(test_.StartRmdir("/new")), kOk);
  test_.simulator().RunFor(1s);
  pb::ControlRequest request;
  request.mutable_relay()->set_shard(kFirstShard);
  request.mutable_relay()->mutable_request()->mutable_begin_cut()->set_shard_count(
      Scenario::kShardCount);
  EXPECT_EQ(static_cast<ErrorCode>(test_.cluster().Control(request)->relay().error()),
            kUnavailable);
}

}  // namespace
}  // namespace ridgeway::simulation
