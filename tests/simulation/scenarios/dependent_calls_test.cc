#include <fmt/format.h>

#include "client/client_core.h"
#include "simulation/scenarios/scenario.h"

// P5: a client's calls to a healthy shard that wait for a silent one delay none of its other calls.
namespace ridgeway::simulation {
namespace {

constexpr ShardId kHealthyShard = 2;
constexpr ShardId kSilentShard = 3;

class DependentCallsTest : public testing::TestWithParam<uint64_t> {
 protected:
  DependentCallsTest() {
    test_.MkdirOnShard("/healthy", kHealthyShard);
    test_.MkdirOnShard("/silent", kSilentShard);
    test_.Mkdir("/healthy/other");
    test_.Create("/healthy/other/file");
  }

  ~DependentCallsTest() override { test_.UnblockCalls(); }

  // Leaves /healthy/locked in doubt, with the file "file" if the rename commits.
  void StartUndecidedRename() {
    AsyncClient* const client = test_.ReplaceClient(60s);
    test_.Mkdir("/silent/source");
    test_.Create("/silent/source/file");
    dependent_calls_.push_back(test_.StartRename("/silent/source", "/healthy/locked"));
    test_.WaitForState(kHealthyShard, [](const auto& state) { return state.intents.has_locks(); });
    test_.BlockCallsTo({kHealthyShard, kSilentShard});
    test_.UseClient(client);
  }

  // Leaves the import of /silent/moving, with the file "file", in doubt.
  void StartUnresolvedHandover() {
    test_.Mkdir("/silent/moving");
    test_.Create("/silent/moving/file");
    test_.ReplaceClient(60s);
    dependent_calls_.push_back(test_.StartMigrate("/silent/moving", kHealthyShard));
    test_.WaitForState(kHealthyShard, [](const ShardState& state) {
      return state.intents.import() != nullptr && state.intents.import()->staged().has_prepared();
    });
    test_.BlockCallsTo({kHealthyShard, kSilentShard});
    test_.simulator().RunFor(100ms);
  }

  // Gives the client a read plan with only the relays of kHealthyShard.
  void UseRelays() {
    ReadPlan plan{.shard = kHealthyShard,
                  .version = 1,
                  .expiry = test_.simulator().Now() + ReadPlan::kLifetime,
                  .leader = test_.GetLeaderMachine(kHealthyShard).GetAddress(),
                  .leader_weight = 0};
    for (size_t index = 0; index < Scenario::kShardCount; ++index) {
      if (test_.cluster().FindMember(index)->replicas().FindReplica(kHealthyShard) == nullptr)
        plan.targets.push_back(test_.cluster().GetMachine(index).GetAddress());
    }
    test_.Wait(test_.StartOnLoop([&](AsyncClient& client, const auto& done) {
      std::string encoded_plan;
      AppendReadPlan(plan, test_.simulator().Now(), encoded_plan);
      client.core().dispatcher().hot_shards().OnReply({.read_plans = encoded_plan},
                                                      client.core().loop().Now());
      done(ErrorCode::kOk);
    }));
  }

  void StartSilentRename(size_t index) {
    dependent_calls_.push_back(
        test_.StartRename(fmt::format("/healthy/{}", index), fmt::format("/silent/{}", index)));
  }

  Future StartListing(const std::string& path) {
    AsyncScan& scan = *scans_.emplace_back(test_.StartList(path));
    return test_.StartOnLoop([&scan](AsyncClient&, const auto& done) {
      scan.ReadPage([done](const Result<EntryPage>& page) { done(page.code()); });
    });
  }

  void ExpectSuccessWithin(const std::vector<Future>& calls, Duration timeout) {
    const auto count_unfinished = [&] {
      return std::ranges::count_if(calls,
                                   [](const Future& call) { return *call != ErrorCode::kOk; });
    };
    test_.simulator().RunFor(timeout);
    EXPECT_EQ(count_unfinished(), 0);
  }

  void StartDependentReads(const std::string& directory) {
    for (int index = 0; index < 1000; ++index) {
      dependent_calls_.push_back(test_.StartLookup(directory + "/file"));
      if (index < 20) dependent_calls_.push_back(StartListing(directory));
    }
  }

  void ExpectOtherCallsToSucceed() {
    for (int index = 0; index < 5; ++index) {
      SCOPED_TRACE(index);
      ExpectSuccessWithin(
          {test_.StartLookup("/healthy/other/file"), StartListing("/healthy/other")}, 100ms);
      test_.simulator().RunFor(300ms);
      ExpectSuccessWithin({test_.StartCreate(fmt::format("/healthy/other/{}", index))}, 100ms);
    }
    EXPECT_FALSE(dependent_calls_.back()->has_value());
  }

  void ExpectDependentCallsToEnd(Duration timeout) {
    test_.UnblockCalls();
    ExpectSuccessWithin(dependent_calls_, timeout);
  }

  Scenario test_{GetParam()};
  std::vector<Future> dependent_calls_;
  std::vector<std::unique_ptr<AsyncScan>> scans_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, DependentCallsTest, testing::Range<uint64_t>(1, 5));

TEST_P(DependentCallsTest, LookupsInDoubtDelayNoOtherLookupOrWrite) {
  StartUndecidedRename();
  for (int index = 0; index < 1000; ++index) {
    dependent_calls_.push_back(test_.StartLookup("/healthy/locked/file"));
  }
  for (int index = 0; index < 10; ++index) {
    ExpectSuccessWithin({test_.StartLookup("/healthy/other/file")}, 100ms);
    test_.simulator().RunFor(300ms);
    ExpectSuccessWithin({test_.StartCreate(fmt::format("/healthy/other/{}", index))}, 100ms);
  }
  ExpectDependentCallsToEnd(3s);
}

TEST_P(DependentCallsTest, ListingsInDoubtDelayNoOtherListing) {
  StartUndecidedRename();
  for (int index = 0; index < 20; ++index) {
    dependent_calls_.push_back(StartListing("/healthy/locked"));
  }
  for (int index = 0; index < 50; ++index) {
    ExpectSuccessWithin({StartListing("/healthy/other")}, 100ms);
  }
  ExpectDependentCallsToEnd(3s);
}

TEST_P(DependentCallsTest, ReadsThatWaitForAHandoverBlockNoOtherCall) {
  StartUnresolvedHandover();
  StartDependentReads("/silent/moving");
  ExpectOtherCallsToSucceed();
  ExpectDependentCallsToEnd(3s);
}

TEST_P(DependentCallsTest, RelayedReadsInDoubtDelayNoOtherCall) {
  StartUndecidedRename();
  UseRelays();
  StartDependentReads("/healthy/locked");
  ExpectOtherCallsToSucceed();
  ExpectDependentCallsToEnd(3s);
}

TEST_P(DependentCallsTest, RetriesOfLookupsInDoubtStayWithinTheBudget) {
  StartUndecidedRename();
  for (int index = 0; index < 1000; ++index) test_.StartLookup("/healthy/locked/file");
  test_.simulator().RunFor(1s);
  AsyncClient* const client = test_.ReplaceClient();
  const uint64_t attempt_count = client->GetStatistics().attempt_count;
  test_.simulator().RunFor(8s);
  EXPECT_LT(client->GetStatistics().attempt_count - attempt_count, 200);
}

TEST_P(DependentCallsTest, RenamesIntoASilentShardDelayNoOverdueCreate) {
  for (int index = 0; index < 200; ++index) test_.Create(fmt::format("/healthy/{}", index));
  test_.ReplaceClient(20s);
  test_.BlockCallsTo(kSilentShard);
  for (int index = 0; index < 50; ++index) {
    StartSilentRename(index);
    test_.simulator().RunFor(20ms);
  }
  for (int index = 0; index < 40; ++index) {
    test_.simulator().RunFor(100ms);
    test_.Create(fmt::format("/healthy/other/before-{}", index));
  }
  // The creates that follow an unanswered one stay unsent, and become overdue. With an even seed,
  // further renames alternate with them.
  std::vector<Machine*> machines;
  for (size_t index = 0; index < Scenario::kShardCount; ++index) {
    if (test_.cluster().FindMember(index)->replicas().FindReplica(kHealthyShard) == nullptr)
      continue;
    machines.emplace_back(&test_.cluster().GetMachine(index))->Pause();
  }
  std::vector<Future> creates(150);
  for (size_t index = 0; index < creates.size(); ++index) {
    creates[index] = test_.StartCreate(fmt::format("/healthy/other/{}", index));
    if (GetParam() % 2 == 0) StartSilentRename(50 + index);
    test_.simulator().RunFor(10ms);
  }
  for (Machine* machine : machines) machine->Resume();
  ExpectSuccessWithin(creates, 2s);
  ExpectDependentCallsToEnd(5s);
}

TEST_P(DependentCallsTest, BacklogDoesNotStarveRenamesAfterTheirDestinationResumes) {
  for (int index = 0; index < 20; ++index) test_.Create(fmt::format("/healthy/{}", index));
  test_.ReplaceClient(60s);
  test_.BlockCallsTo(kSilentShard);
  for (int index = 0; index < 20; ++index) StartSilentRename(index);
  test_.simulator().RunFor(2s);
  for (size_t index = 0; index < Scenario::kShardCount; ++index) {
    DiskConditions& disk = test_.cluster().GetMachine(index).GetDisk().GetConditions();
    disk.min_latency = disk.max_latency = 30ms;
  }
  std::vector<Future> creates(60'000);
  for (size_t index = 0; index < creates.size(); ++index) {
    creates[index] = test_.StartCreate(fmt::format("/healthy/other/{:0200}", index));
  }
  test_.simulator().RunFor(2s);
  ExpectDependentCallsToEnd(4s);
  EXPECT_TRUE(
      std::ranges::any_of(creates, [](const Future& call) { return *call != ErrorCode::kOk; }));
  for (size_t index = 0; index < Scenario::kShardCount; ++index) {
    test_.cluster().GetMachine(index).GetDisk().GetConditions() = {};
  }
  for (const Future& call : creates) ASSERT_EQ(test_.Wait(call), ErrorCode::kOk);
}

}  // namespace
}  // namespace ridgeway::simulation
