// A change of the garbage settings is ordered with the removals, and applies to the backlog.

#include "simulation/scenarios/garbage_fixture.h"

namespace ridgeway::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(GarbageScenarioTest, RaisedDelayHoldsBackTheBacklog) {
  ReleaseObjects("/a", {1, 2, 3});
  const GarbageBatch batch = *ReadGarbage(1);
  Configure(/*enabled=*/true, /*delay_s=*/60);
  EXPECT_EQ(AcknowledgeGarbage(batch), kOk);
  test_.simulator().RunFor(59s);
  EXPECT_THAT(DrainGarbage(), IsEmpty());
  test_.simulator().RunFor(2s);
  EXPECT_THAT(DrainGarbage(), ElementsAre(2, 3));
}

TEST_F(GarbageScenarioTest, LoweredDelayCountsFromTheRelease) {
  Configure(/*enabled=*/true, /*delay_s=*/86'400);
  for (uint64_t object = 1; object <= 3; ++object) {
    ReleaseObjects("/a", {object});
    test_.simulator().RunFor(20s);
  }
  Configure(/*enabled=*/true, /*delay_s=*/30);
  EXPECT_THAT(DrainGarbage(), ElementsAre(1, 2));
}

TEST_F(GarbageScenarioTest, SettingsFromBeforeAShardWasAddedAreRefused) {
  pb::ControlRequest request;
  request.mutable_garbage()->set_max_shard_count(Scenario::kShardCount - 1);
  request.mutable_garbage()->mutable_command()->mutable_configure()->set_version(version_ + 1);
  EXPECT_EQ(test_.Wait(test_.StartControl(request)), ErrorCode::kVersionMismatch);
  EXPECT_TRUE(test_.FindLeaderState(Scenario::kShardCount)
                  ->name_space.store()
                  .garbage_queue()
                  .is_enabled());
}

// The parameter is whether the queue is enabled while the write runs.
class SettingsOrderTest : public GarbageScenarioTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr ShardId kParticipant = 3;

  // Inverts the setting after `write` has succeeded, and before the participant learns of that.
  void ExpectTheSettingOfTheWrite(const Future& write) {
    const auto has_intent = [](const ShardState& state) { return state.intents.has_locks(); };
    test_.WaitForState(kParticipant, has_intent);
    test_.BlockCallsTo(kParticipant);
    ASSERT_EQ(test_.Wait(write), kOk);

    pb::ShardRequest request;
    pb::GarbageSettings& settings =
        *request.mutable_garbage()->mutable_command()->mutable_configure();
    settings.set_version(++version_);
    settings.set_enabled(!GetParam());
    const LocalReplicas::Member& leader = *test_.cluster()
                                               .FindMember(test_.GetLeaderIndex(kParticipant))
                                               ->replicas()
                                               .members()
                                               .at(kParticipant);
    leader.context->loop.StartTimer({}, [&] {
      leader.replica->HandleCall(request.SerializeAsString(), [](const auto& /*reply*/) {});
    });
    test_.WaitForState(kParticipant, [](const ShardState& state) {
      return state.name_space.store().garbage_queue().is_enabled() != GetParam();
    });
    EXPECT_TRUE(has_intent(leader.replica->state()));
    test_.UnblockCalls();
    EXPECT_EQ(DrainGarbage(), GetParam() ? Objects{1} : Objects{});
  }
};

TEST_P(SettingsOrderTest, ChangeDoesNotOvertakeAPermanentRemoval) {
  Configure(/*enabled=*/GetParam(), /*delay_s=*/0);
  Create("/b/file", {1});
  ExpectTheSettingOfTheWrite(test_.StartRemoveTree("/b"));
}

TEST_P(SettingsOrderTest, ChangeDoesNotOvertakeARenameOntoAFile) {
  Configure(/*enabled=*/GetParam(), /*delay_s=*/0);
  Create("/a/file", {2});
  Create("/b/file", {1});
  ExpectTheSettingOfTheWrite(test_.StartRename("/a/file", "/b/file", /*replace=*/true));
}

INSTANTIATE_TEST_SUITE_P(IsEnabled, SettingsOrderTest, testing::Bool());

}  // namespace
}  // namespace ridgeway::simulation
