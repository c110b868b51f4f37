#include <gmock/gmock.h>

#include "client/client_factory.h"
#include "node/rpc/peer_envelope.h"
#include "recovery/reformation.h"
#include "simulation/scenarios/lost_majority_scenario.h"

namespace ridgeway::simulation {
namespace {

class FeedRecoveryTest : public testing::Test, public LostMajorityScenario {
 protected:
  // The leader becomes the survivor.
  void LogCreatesOnlyOnTheLeader() {
    lost_indexes_ = GetReplicaIndexes(lost_);
    survivor_index_ = lost_indexes_.extract(GetLeaderIndex(lost_)).value();
    Machine& survivor = cluster().GetMachine(survivor_index_);
    simulator().GetNetwork().SetFilter([&](const Message& message) {
      return message.source != survivor.GetAddress() ||
             FindGroup(survivor_index_, lost_)->GetUnappliedBytes() == 0;
    });
    StartOnLoop([](AsyncClient& client, const auto&) {
      for (const char* path : {"/lost/first", "/lost/second"})
        client.Create(path, {}, [](const auto&) {});
    });
    simulator().RunFor(50ms);
    survivor.Kill();
    // No map learns of the next term, which would show that the creates were overwritten.
    simulator().GetNetwork().SetFilter([this](const Message& message) {
      if (message.kind != MessageKind::kUrgentPeer && message.kind != MessageKind::kBulkPeer)
        return message.source != client_address();
      std::string_view body = message.bytes;
      const std::optional<PeerEnvelope> envelope = ConsumeEnvelope(body);
      return !envelope || envelope->channel == PeerChannel::kRaft;
    });
  }

  void CreateWithAnotherClient(const std::string& path) {
    Process& process = simulator().AddMachine().Start();
    AsyncClient& client = process.Adopt(CreateAsyncClient(
        process.GetLoop(), process.CreateClientTransport(), {cluster().GetAddresses()}, {}));
    bool is_created = false;
    client.Create(path, {}, [&](const auto& result) { is_created = result.ok(); });
    ASSERT_TRUE(simulator().RunUntil([&] { return is_created; }, 5s));
  }
};

// Only the first repair moves the sequence.
TEST_F(FeedRecoveryTest, OfflineShardRefusesACursorOfTheLostLog) {
  pb::ControlRequest enable;
  enable.mutable_relay()->set_shard(lost_);
  enable.mutable_relay()->mutable_request()->set_raise_change_feed_epoch(1);
  ASSERT_EQ(Wait(StartControl(enable)), ErrorCode::kOk);
  Create("/lost/common");
  WaitUntilQuiescent();
  pb::ControlRequest request;
  pb::ReadChangesRequest& read = *request.mutable_read_changes();
  read.set_cluster_id(cluster().GetStatus()->cluster_id());
  read.set_shard(lost_);
  read.set_epoch(1);
  LogCreatesOnlyOnTheLeader();
  CreateWithAnotherClient("/lost/other");
  read.set_sequence(FindLeaderState(lost_)->changes.next_sequence());
  read.set_history_hash(FindLeaderState(lost_)->changes.history_hash().value());
  LoseMajority();
  UnblockCalls();
  simulator().RunFor(2s);

  ASSERT_TRUE(recovery::ReformGroups(recovery_, recovery_.ListLeaderlessGroups(), false).ok());
  WaitForState(lost_, [](const ShardState& state) { return state.recovery.is_offline(); });
  ASSERT_EQ(FindLeaderState(lost_)->changes.next_sequence(), read.sequence() + 1);
  EXPECT_EQ(cluster().ControlAt(survivor_index_, request).code(), ErrorCode::kUnavailable);
  Recover();
  EXPECT_EQ(cluster().ControlAt(survivor_index_, request).code(), ErrorCode::kCursorExpired);
}

}  // namespace
}  // namespace ridgeway::simulation
