// A shard delivers a location only if a cut after its delay had no holder of it.

#include <gtest/gtest-spi.h>

#include "client/control.h"
#include "simulation/scenarios/garbage_fixture.h"
#include "simulation/scenarios/open_loop_load.h"

namespace ridgeway::simulation {
namespace {

using enum ErrorCode;
using testing::ElementsAre;
using testing::IsEmpty;
using Phase = pb::VerificationRequest::KindCase;

class GarbageVerificationTest : public GarbageScenarioTest {
 protected:
  void Delete(const std::string& path) { EXPECT_EQ(test_.Wait(test_.StartDelete(path)), kOk); }

  void SetSuspension(bool is_suspended, const std::string& reason = "test") {
    pb::GarbageCommand command;
    is_suspended ? command.set_suspend(reason) : command.set_resume(reason);
    RunCommand(command);
  }

  bool IsPauseRequested() {
    pb::ControlRequest request;
    request.mutable_garbage()->set_shard(2);
    bool is_requested = false;
    const Future status = StartCall([&](auto& client, const auto& done) {
      SendControlRequest(client, request, 10s, [&, done](const Result<pb::ControlReply>& reply) {
        is_requested = reply.ok() && reply->garbage().replies(0).needs_verification();
        done(reply);
      });
    });
    EXPECT_EQ(test_.Wait(status), kOk);
    return is_requested;
  }

  bool IsReportedAsSuspended(ShardId shard) {
    bool is_reported = false;
    VisitReplicas(test_.cluster(), [&](size_t, raft::Group& group, const Replica& replica) {
      if (group.IsLeader() && replica.state().shard() == shard)
        is_reported = replica.GetSummary().is_garbage_suspended();
    });
    return is_reported;
  }

  const GarbageQueue& GetQueue(ShardId shard) {
    return test_.FindLeaderState(shard)->name_space.store().garbage_queue();
  }

  // Starts a read, which appends its objects to `delivered_` and acknowledges nothing.
  Future StartRead() {
    return StartCall([this](auto& client, const auto& done) {
      client.ReadGarbage(1000, [this, done](const Result<GarbageBatch>& batch) {
        if (batch.ok()) std::ranges::copy(GetObjects(*batch), std::back_inserter(delivered_));
        done(batch);
      });
    });
  }

  // Starts a read, and runs until the first call of `phase` to `shard`. Drops it and its copies.
  Future ReadUntilPhase(ShardId shard, Phase phase) {
    is_phase_reached_ = false;
    test_.BlockRequests([=, this](ShardId callee, const pb::ShardRequest& request) {
      const bool is_blocked = callee == shard && request.verification().kind_case() == phase;
      is_phase_reached_ |= is_blocked;
      return is_blocked;
    });
    Future read = StartRead();
    test_.WaitForState(shard, [this](const ShardState&) { return is_phase_reached_; });
    return read;
  }

  Objects delivered_;
  bool is_phase_reached_ = false;
};

TEST_F(GarbageVerificationTest, OnlyTheLastOwnerFreesALocation) {
  Create("/a/f", {1, 2, 3});
  Create("/a/g", {2});
  Create("/b/h", {3});
  Delete("/a/f");
  EXPECT_THAT(DrainGarbage(/*held_count=*/2), ElementsAre(1));
  EXPECT_EQ(GetQueue(2).header().location_count(), 0);
  Delete("/a/g");
  Delete("/b/h");
  EXPECT_THAT(DrainGarbage(), ElementsAre(2, 3));
}

TEST_F(GarbageVerificationTest, TrashedFileHoldsItsLocationUntilThePurge) {
  test_.Mkdir("/b/tree");
  Create("/b/tree/f", {1});
  Create("/b/g", {2});
  ASSERT_EQ(test_.Wait(test_.StartTrashTree("/b/tree")), kOk);
  ASSERT_EQ(test_.Wait(test_.StartTrashTree("/b")), kOk);  // A partition of its own.
  ReleaseObjects("/a", {1, 2, 3});
  EXPECT_THAT(DrainGarbage(/*held_count=*/2), ElementsAre(3));
  for (const TrashedTree& tree : test_.ListTrash())
    ASSERT_EQ(test_.Wait(test_.StartPurge(tree.id)), kOk);
  EXPECT_THAT(DrainGarbage(), ElementsAre(1, 2));
}

TEST_F(GarbageVerificationTest, LocationThatIsReusedWithinTheDelayStays) {
  Configure(/*enabled=*/true, /*delay_s=*/30);
  ReleaseObjects("/a", {1});
  test_.simulator().RunFor(20s);
  ReleaseObjects("/a", {2, 3});
  test_.simulator().RunFor(20s);
  EXPECT_THAT(DrainGarbage(), ElementsAre(1));
  Create("/b/f", {2});
  test_.simulator().RunFor(20s);
  EXPECT_THAT(DrainGarbage(/*held_count=*/1), ElementsAre(3));
}

TEST_F(GarbageVerificationTest, DelayCountsFromTheLastRelease) {
  Configure(/*enabled=*/true, /*delay_s=*/30);
  Create("/b/f", {1});
  ReleaseObjects("/a", {1});
  test_.simulator().RunFor(20s);
  Delete("/b/f");
  test_.simulator().RunFor(20s);
  EXPECT_THAT(DrainGarbage(/*held_count=*/1), IsEmpty());
  test_.simulator().RunFor(12s);
  EXPECT_THAT(DrainGarbage(), ElementsAre(1));
}

// A sweep queues the first candidate of a location, and then drops its others.
TEST_F(GarbageVerificationTest, CandidateThatASweepDropsLaterLeaksNothing) {
  Configure(/*enabled=*/true, /*delay_s=*/30);
  ReleaseObjects("/a", {1});
  EXPECT_EQ(test_.Wait(StartCall([](auto& client, const auto& done) {
    client.Create("/b/f", {.locations = MakeLocations({1}), .attributes = {.is_shared = true}},
                  done);
  })),
            kOk);
  test_.simulator().RunFor(32s);
  Delete("/b/f");
  EXPECT_THAT(DrainGarbage(), IsEmpty());
  pb::GarbageCommand command;
  command.mutable_sweep()->mutable_range()->set_end(1);
  RunCommand(command);
  test_.simulator().RunFor(32s);
  EXPECT_THAT(DrainGarbage(), ElementsAre(1));
}

// A collector has read both locations, so a later import must learn that 1 may have been freed.
TEST_F(GarbageVerificationTest, WriteDuringASuspensionHoldsAVerifiedLocation) {
  ReleaseObjects("/a", {1, 2});
  EXPECT_THAT(GetObjects(*ReadGarbage()), ElementsAre(1, 2));
  SetSuspension(true);
  Create("/b/f", {1});
  SetSuspension(false);
  EXPECT_THAT(DrainGarbage(/*held_count=*/1), ElementsAre(2));
  EXPECT_THAT(GetQueue(2).SaveState().freed_locations().objects(), ElementsAre(1, 2));
}

TEST_F(GarbageVerificationTest, SuspensionAfterTheCutAbortsTheVerification) {
  ReleaseObjects("/a", {1, 2});
  const Future read = ReadUntilPhase(2, Phase::kFinish);
  SetSuspension(true);
  Create("/b/f", {1});
  SetSuspension(false);
  test_.UnblockCalls();
  EXPECT_EQ(test_.Wait(read), kOk);
  EXPECT_THAT(delivered_, ElementsAre(2));
}

TEST_F(GarbageVerificationTest, SuspensionOfOneShardStopsAllVerification) {
  ReleaseObjects("/a", {1});
  pb::ControlRequest request;
  request.mutable_garbage()->set_shard(3);
  request.mutable_garbage()->mutable_command()->set_suspend("test");
  ASSERT_EQ(test_.Wait(test_.StartControl(request)), kOk);
  EXPECT_THAT(DrainGarbage(), IsEmpty());
  SetSuspension(false);
  EXPECT_THAT(DrainGarbage(), ElementsAre(1));
}

TEST_F(GarbageVerificationTest, RaisedDelayCoversTheLocationsThatWereVerified) {
  ReleaseObjects("/a", {1, 2, 3});
  EXPECT_EQ(AcknowledgeGarbage(*ReadGarbage(1)), kOk);
  Configure(/*enabled=*/true, /*delay_s=*/30);
  Create("/b/f", {2});
  test_.simulator().RunFor(32s);
  EXPECT_THAT(DrainGarbage(/*held_count=*/1), ElementsAre(3));
}

TEST_F(GarbageVerificationTest, OwnerThatMovesBetweenShardsIsNeverMissed) {
  const Objects objects = CreateFiles("/a/tree", 20);
  for (int round = 0; round < 40; ++round) {
    ReleaseObjects("/b", objects);
    const bool is_on_a = round % 2 == 0;
    const Future read = StartRead();
    test_.simulator().RunFor(round * 500us);
    const Future rename =
        test_.StartRename(is_on_a ? "/a/tree" : "/b/tree", is_on_a ? "/b/tree" : "/a/tree");
    EXPECT_EQ(test_.Wait(read), kOk);
    ASSERT_EQ(test_.Wait(rename), kOk);
    test_.simulator().RunFor(1s);
  }
  EXPECT_THAT(delivered_, IsEmpty());
  EXPECT_EQ(GetQueue(3).header().location_count(), 0);
}

// Lookups keep each loop about a third busy.
TEST_F(GarbageVerificationTest, BusyClusterVerifiesOnceInFiveSeconds) {
  OpenLoopLoad load(test_, /*client_count=*/4);
  test_.simulator().GetCpuCosts() = {.client_frame = 500us};
  const auto start_lookup = [](AsyncClient& client, const OpenLoopLoad::Completion& done) {
    client.Lookup("/a/missing", {}, [done](const auto&) { done(true); });
  };
  std::set<uint64_t> verification_ids;
  for (uint64_t object = 1; object <= 60; ++object) {
    ReleaseObjects("/a", {object});
    StartRead();
    load.OfferRequests(start_lookup, /*rate=*/2000, 200ms);
    verification_ids.insert(GetQueue(2).header().verification_id());
  }
  EXPECT_THAT(verification_ids, testing::SizeIs(testing::AllOf(testing::Ge(3), testing::Le(4))));
  // Once the cluster is idle, a read does not wait for the interval.
  const TimePoint start_time = test_.simulator().Now();
  test_.WaitForState(2, [](const ShardState& state) {
    return state.name_space.store().garbage_queue().header().verified_end() == 60;
  });
  EXPECT_LT(test_.simulator().Now() - start_time, 1s);
  test_.simulator().RunFor(10s);  // The reads end.
}

// Each cut holds the writes of all shards until the slow one has committed.
TEST_F(GarbageVerificationTest, SlowShardSpacesTheCutsWhileClientsWrite) {
  VisitReplicas(test_.cluster(), [&](size_t index, raft::Group&, const Replica& replica) {
    if (replica.state().shard() != 3) return;
    auto& conditions = test_.cluster().GetMachine(index).GetDisk().GetConditions();
    conditions.min_latency = conditions.max_latency = 40ms;
  });
  std::set<uint64_t> verified_ends;
  uint64_t object = 0;
  for (const TimePoint end = test_.simulator().Now() + 7s; test_.simulator().Now() < end;) {
    ReleaseObjects("/a", {++object});
    StartRead();
    test_.simulator().RunFor(50ms);
    verified_ends.insert(GetQueue(2).header().verified_end());
  }
  verified_ends.erase(0);
  EXPECT_THAT(verified_ends, testing::SizeIs(1));
  test_.simulator().RunFor(2500ms);
  EXPECT_EQ(GetQueue(2).header().verified_end(), object);
  test_.simulator().RunFor(10s);  // The reads end.
}

// Each suspension aborts the running verification, so an import pauses if a status asks for that.
TEST_F(GarbageVerificationTest, SuspensionsInShortSuccessionStopNoDelivery) {
  ReleaseObjects("/a", {1});
  for (int count = 0; count < 1000 && delivered_.empty(); ++count) {
    StartRead();
    test_.simulator().RunFor(3ms);
    if (IsPauseRequested()) continue;
    SetSuspension(true);
    SetSuspension(false);
  }
  EXPECT_THAT(delivered_, testing::Contains(1));
  EXPECT_FALSE(IsPauseRequested());
  test_.simulator().RunFor(10s);  // The reads end.
}

// Each command starts before the previous one has ended.
TEST_F(GarbageVerificationTest, OverlappingSuspensionsStopNoDelivery) {
  ReleaseObjects("/a", {1});
  std::optional<std::string> running_reason;
  for (int count = 0; count < 40 && delivered_.empty(); ++count) {
    std::optional<std::string> reason;
    if (!IsPauseRequested()) SetSuspension(true, reason.emplace(fmt::format("restore-{}", count)));
    if (running_reason) SetSuspension(false, *running_reason);
    running_reason = reason;
    test_.Wait(StartRead());
    test_.simulator().RunFor(500ms);
  }
  EXPECT_THAT(delivered_, ElementsAre(1));
}

// A pause of the later commands would not help the reader.
TEST_F(GarbageVerificationTest, SuspensionOfAKilledCommandAsksForNoPause) {
  ReleaseObjects("/a", {1});
  SetSuspension(true, "restore-killed");
  for (int count = 0; count < 20; ++count) {
    SetSuspension(true, "restore-short");
    test_.Wait(StartRead());
    test_.simulator().RunFor(500ms);
    SetSuspension(false, "restore-short");
  }
  EXPECT_FALSE(IsPauseRequested());
}

TEST_F(GarbageVerificationTest, StarvedReaderIsReportedUntilItStopsPolling) {
  ReleaseObjects("/a", {1});
  SetSuspension(true);
  for (int count = 0; count < 62; ++count) {
    EXPECT_THAT(ReadGarbage()->locations, IsEmpty());
    test_.simulator().RunFor(1s);
  }
  EXPECT_FALSE(IsPauseRequested());
  SetSuspension(false);
  EXPECT_TRUE(IsPauseRequested());
  EXPECT_TRUE(IsReportedAsSuspended(2));
  EXPECT_FALSE(IsReportedAsSuspended(3));
  test_.simulator().RunFor(10s);
  EXPECT_FALSE(IsPauseRequested());
  EXPECT_FALSE(IsReportedAsSuspended(2));
}

// A known issue: a holder that loses a location as a kept one does not queue it again. So an
// import keeps no location once a verification may have dropped its entry.
TEST_F(GarbageVerificationTest, KeptLocationWhoseNewOwnerIsGoneDoesNotLeak) {
  Create("/b/old", {1});
  ReleaseObjects("/a", {1});
  EXPECT_THAT(DrainGarbage(/*held_count=*/1), IsEmpty());
  EXPECT_EQ(test_.Wait(StartCall([](auto& client, const auto& done) {
    client.Update("/b/old", {.locations = MakeLocations({2}), .kept_locations = MakeLocations({1})},
                  done);
  })),
            kOk);
  const Objects objects = DrainGarbage();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(objects, ElementsAre(1)), "objects");
}

// The parameters are the phase, and the shard whose leader loses power in it.
class VerificationCrashTest : public GarbageVerificationTest,
                              public testing::WithParamInterface<std::tuple<Phase, ShardId>> {};

TEST_P(VerificationCrashTest, NextLeaderDeliversExactlyTheUnheldLocations) {
  const auto [phase, shard] = GetParam();
  Create("/b/f", {1});
  ReleaseObjects("/a", {1, 2});
  ReleaseObjects("/b", {3});
  const Future read = ReadUntilPhase(3, phase);
  const size_t index = test_.GetLeaderIndex(shard);
  test_.cluster().GetMachine(index).LosePower();
  test_.UnblockCalls();
  test_.simulator().RunFor(1s);
  test_.cluster().StartNode(index);
  test_.Wait(read);
  ASSERT_TRUE(test_.cluster().WaitUntilSettled());
  EXPECT_THAT(delivered_, testing::Each(testing::Ne(1)));
  EXPECT_THAT(DrainGarbage(/*held_count=*/1), ElementsAre(2, 3));
  Delete("/b/f");
  EXPECT_THAT(DrainGarbage(), ElementsAre(1));
}

INSTANTIATE_TEST_SUITE_P(Phases, VerificationCrashTest,
                         testing::Combine(testing::Values(Phase::kPoll, Phase::kBegin, Phase::kScan,
                                                          Phase::kFinish),
                                          testing::Values<ShardId>(1, 2, 3)));

}  // namespace
}  // namespace ridgeway::simulation
