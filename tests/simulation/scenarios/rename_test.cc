#include <fmt/format.h>
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {
namespace {

using enum ErrorCode;
using testing::ElementsAre;

bool HasIntent(const ShardState& state) { return !state.intents.intents().empty(); }

TEST(RenameScenarioTest, CrossShardErrorsFollowPosixOrder) {
  Scenario test;
  test.MkdirOnShard("/a", 2);
  test.MkdirOnShard("/b", 3);
  test.MkdirOnShard("/a/inner", 4);
  test.Mkdir("/b/full/child");
  test.Create("/a/file");
  test.Create("/b/file");
  EXPECT_EQ(test.Wait(test.StartRename("/a/missing", "/b/file/x")), kNotDirectory);
  EXPECT_EQ(test.Wait(test.StartRename("/a/missing", "/b/file")), kNotFound);
  EXPECT_EQ(test.Wait(test.StartRename("/a/file", "/b/file")), kExists);
  EXPECT_EQ(test.Wait(test.StartRename("/a/file", "/b/full", true)), kIsDirectory);
  EXPECT_EQ(test.Wait(test.StartRename("/a/inner", "/b/file", true)), kNotDirectory);
  EXPECT_EQ(test.Wait(test.StartRename("/a/inner", "/b/full", true)), kNotEmpty);
  EXPECT_EQ(test.Wait(test.StartRename("/a/inner", "/b", true)), kNotEmpty);
  EXPECT_EQ(test.Wait(test.StartRename("/a", "/a/inner/x")), kInvalidArgument);
  EXPECT_EQ(test.Wait(test.StartRename("/a/inner", "/a", true)), kNotEmpty);
}

TEST(RenameScenarioTest, SourceDoesNotBatchARenameWhoseDestinationIsPrepared) {
  Scenario test;
  test.MkdirOnShard("/a", 2);
  test.MkdirOnShard("/b", 3);
  test.Create("/a/first");
  ASSERT_EQ(test.Wait(test.StartRename("/a/first", "/b/first")), kOk);
  // After the create, the next batched append is due in 70 ms.
  SimulatedLoop& source_loop = test.GetLeaderMachine(2).GetProcess()->GetLoop();
  source_loop.SetBatchingInterval(10ms);
  test.Create("/a/second");
  const TimePoint start_time = test.simulator().Now();
  EXPECT_EQ(test.Wait(test.StartRename("/a/second", "/b/second")), kOk);
  EXPECT_LT(test.simulator().Now() - start_time, 30ms);
  source_loop.SetBatchingInterval(0ms);
}

TEST(RenameScenarioTest, SmallDirectoryIsCarriedAndLargeOneBecomesPartition) {
  Scenario test;
  test.MkdirOnShard("/a", 2);
  test.MkdirOnShard("/b", 3);
  test.Mkdir("/a/small/nested");
  test.Create("/a/small/nested/file");
  test.Mkdir("/a/large");
  test.CreateFiles("/a/large", 400, /*location_count=*/1024);
  EXPECT_EQ(test.Wait(test.StartRename("/a/small", "/b/small")), kOk);
  EXPECT_EQ(test.FindLeaderState(2)->name_space.partitions().size(), 1);
  EXPECT_EQ(test.Wait(test.StartRename("/a/large", "/b/large")), kOk);
  EXPECT_EQ(test.FindLeaderState(2)->name_space.partitions().size(), 2);
  EXPECT_THAT(test.Walk("/b/small"), ElementsAre("/b/small/nested", "/b/small/nested/file"));
  EXPECT_EQ(test.Walk("/b/large").size(), 400);
  EXPECT_THAT(test.Walk("/a"), ElementsAre());
}

TEST(RenameScenarioTest, FragmentedDirectoryReplacesEmptyFragmentedDirectory) {
  Scenario test;
  test.Mkdir("/old");
  test.Mkdir("/new");
  test.Split("/old", 5);
  test.Split("/new", 4);
  test.CreateFiles("/old", 50);
  test.MkdirOnShard("/old/deep/subtree", 5);
  test.Create("/old/deep/subtree/file");
  EXPECT_EQ(test.Wait(test.StartRename("/old", "/new", true)), kOk);
  EXPECT_EQ(test.Lookup("/old/deep/subtree/file"), kNotFound);
  EXPECT_EQ(test.Lookup("/new/deep/subtree/file"), kOk);
  EXPECT_EQ(test.Walk("/new").size(), 53);
}

// Two moves that are each valid alone would together detach a loop of directories.
TEST(RenameScenarioTest, CrossingDirectoryMovesFormNoCycle) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    Scenario test(seed);
    test.MkdirOnShard("/x", 2);
    test.MkdirOnShard("/y", 3);
    test.MkdirOnShard("/x/a/c", 4);
    test.MkdirOnShard("/y/d/e", 5);
    const Future first = test.StartRename("/x/a", "/y/d/e/a");
    const Future second = test.StartRename("/y/d", "/x/a/c/d");
    EXPECT_THAT((std::set{test.Wait(first), test.Wait(second)}), ElementsAre(kOk, kNotFound));
    EXPECT_EQ(test.Walk("/").size(), 6);
  }
}

// A check for the destination that is separate from the move could overwrite a new file.
TEST(RenameScenarioTest, RenameWithoutReplaceRacesWithCreate) {
  Scenario test;
  test.MkdirOnShard("/a", 2);
  test.MkdirOnShard("/b", 3);
  test.CreateFiles("/a", 20);
  for (int index = 0; index < 20; ++index) {
    const std::string source = fmt::format("/a/file-{}", index);
    const std::string destination = fmt::format("/b/file-{}", index);
    const Future rename = test.StartRename(source, destination);
    test.simulator().RunFor(index * 200us);
    const Future create = test.StartCreate(destination);
    EXPECT_THAT((std::set{test.Wait(rename), test.Wait(create)}), ElementsAre(kOk, kExists));
    EXPECT_EQ(test.Lookup(source), test.Wait(rename) == kOk ? kNotFound : kOk);
  }
}

// A create does not touch its parent's entry, so rmdir must seal every fragment.
TEST(RenameScenarioTest, RmdirOfFragmentedDirectoryRacesWithCreate) {
  Scenario test;
  std::set<ErrorCode> rmdir_results;
  for (int index = 0; index < 16; ++index) {
    const std::string directory = fmt::format("/d{}", index);
    test.Mkdir(directory);
    test.Split(directory, 4);
    // The create starts from 4 ms before the rmdir to 3.5 ms after it.
    Future create;
    test.simulator().Schedule(index * 500us, [&] { create = test.StartCreate(directory + "/f"); });
    test.simulator().RunFor(4ms);
    const Future rmdir = test.StartRmdir(directory);
    test.simulator().RunFor(4ms);
    const ErrorCode created = test.Wait(create);
    EXPECT_EQ(test.Wait(rmdir), created == kOk ? kNotEmpty : kOk);
    rmdir_results.insert(test.Wait(rmdir));
  }
  EXPECT_THAT(rmdir_results, ElementsAre(kOk, kNotEmpty));
}

// The client hears of the commit before the destination does.
TEST(RenameScenarioTest, ReadOfUnresolvedIntentSeesTheCommit) {
  Scenario test;
  test.MkdirOnShard("/a", 2);
  test.MkdirOnShard("/b", 3);
  test.Create("/a/file");
  const Future rename = test.StartRename("/a/file", "/b/file");
  test.WaitForState(3, HasIntent);
  test.BlockCallsTo(3);
  EXPECT_EQ(test.Wait(rename), kOk);
  ASSERT_TRUE(HasIntent(*test.FindLeaderState(3)));
  EXPECT_EQ(test.Lookup("/b/file"), kOk);
  test.UnblockCalls();
}

// The source of a file's rename is not locked while its destination is prepared.
TEST(RenameScenarioTest, SourceReplacedAfterThePrepareIsNotMovedInItsOldState) {
  Scenario test;
  test.MkdirOnShard("/a", 2);
  test.MkdirOnShard("/b", 3);
  test.Create("/a/file");
  test.WaitUntilQuiescent();
  test.BlockCallsTo(3);
  const Future rename = test.StartRename("/a/file", "/b/file");
  test.simulator().RunFor(5ms);
  EXPECT_EQ(test.Wait(test.StartDelete("/a/file")), kOk);
  test.Mkdir("/a/file/child");
  test.UnblockCalls();
  EXPECT_EQ(test.Wait(rename), kOk);
  EXPECT_THAT(test.Walk("/"), ElementsAre("/a", "/b", "/b/file", "/b/file/child"));
}

// An open transaction has no record, and a status query must not take that for an abort.
TEST(RenameScenarioTest, ReadsOfTheDestinationDoNotAbortAnOpenRename) {
  Scenario test;
  test.MkdirOnShard("/a", 2);
  test.MkdirOnShard("/b", 3);
  test.CreateFiles("/a", 20);
  for (int index = 0; index < 20; ++index) {
    const std::string destination = fmt::format("/b/file-{}", index);
    const Future rename = test.StartRename(fmt::format("/a/file-{}", index), destination);
    while (!*rename) {
      test.StartLookup(destination);
      test.simulator().RunFor(50us);
    }
    EXPECT_EQ(*rename, kOk);
  }
  EXPECT_EQ(test.Walk("/b").size(), 20);
}

TEST(RenameScenarioTest, UnresponsiveParticipantDelaysNoReadAndAppliesNothing) {
  Scenario test;
  test.MkdirOnShard("/a", 2);
  test.MkdirOnShard("/a/b", 3);
  test.Create("/a/file");
  test.WaitUntilQuiescent();
  test.BlockCallsTo(3);
  AsyncClient* reader = test.ReplaceClient(1s);
  const Future rename = test.StartRename("/a", "/z");
  test.WaitForState(2, HasIntent);
  test.UseClient(reader);
  const TimePoint start = test.simulator().Now();
  EXPECT_EQ(test.Lookup("/a/file"), kOk);
  EXPECT_LT(test.simulator().Now() - start, 20ms);
  EXPECT_THAT(test.Wait(rename), testing::AnyOf(kUnavailable, kOutcomeUnknown));
  test.WaitForState(1, [](const ShardState& state) { return state.transactions.empty(); });
  test.UnblockCalls();
  EXPECT_EQ(test.Lookup("/z"), kNotFound);
}

TEST(RenameScenarioTest, StreamOfFileRenamesDoesNotStarveDirectoryRename) {
  Scenario test;
  test.Mkdir("/d");
  test.Split("/d", 4);
  test.CreateFiles("/d", 2000);
  Future directory_rename;
  for (int index = 0; index < 2000 && !(directory_rename && *directory_rename); ++index) {
    test.StartRename(fmt::format("/d/file-{}", index), fmt::format("/d/renamed-{}", index));
    if (index == 100) directory_rename = test.StartRename("/d", "/e");
    test.simulator().RunFor(100us);
  }
  EXPECT_EQ(*directory_rename, kOk);
  EXPECT_EQ(test.Walk("/e").size(), 2000);
}

// Returns how a walk of /parent/root ends if `change` runs after its first page. That page finishes
// the root itself, and there are more subdirectories than the walk prefetches.
ErrorCode WalkDuringChange(absl::FunctionRef<void(Scenario&)> change) {
  Scenario test;
  test.Mkdir("/parent");
  test.Mkdir("/parent/root");
  for (int index = 0; index < 40; ++index) {
    const std::string path = fmt::format("/parent/root/{}", index);
    test.MkdirOnShard(path, 2);
    test.Create(path + "/file");
  }
  const std::unique_ptr<AsyncScan> scan = test.StartWalk("/parent/root");
  Result<EntryPage> page = test.ReadPage(*scan);
  change(test);
  while (page.ok() && !page->empty()) page = test.ReadPage(*scan);
  return page.code();
}

TEST(RenameScenarioTest, WalkFailsIfItsRootIsRenamedRemovedOrReplaced) {
  EXPECT_EQ(WalkDuringChange([](Scenario& test) { test.Wait(test.StartRename("/parent", "/b")); }),
            kNotFound);
  EXPECT_EQ(
      WalkDuringChange([](Scenario& test) { test.Wait(test.StartRemoveTree("/parent/root")); }),
      kNotFound);
  EXPECT_EQ(WalkDuringChange([](Scenario& test) {
              test.Wait(test.StartRename("/parent/root", "/b"));
              test.Mkdir("/parent/root");
            }),
            kNotFound);
}

TEST(RenameScenarioTest, WalkSkipsRemovedSubdirectories) {
  EXPECT_EQ(WalkDuringChange([](Scenario& test) {
              for (int index = 0; index < 40; ++index) {
                test.Wait(test.StartRemoveTree(fmt::format("/parent/root/{}", index)));
              }
            }),
            kOk);
}

// Many writers that rename temporary names in one directory must not conflict.
TEST(RenameScenarioTest, TemporaryNamesRenameInsideOneFragment) {
  Scenario test;
  test.Mkdir("/d");
  test.Split("/d", 6);
  for (int index = 0; index < 50; ++index) {
    const std::string path = fmt::format("/d/part-{}", index);
    test.Create(path + ".tmp");
    EXPECT_EQ(test.Wait(test.StartRename(path + ".tmp", path)), kOk);
  }
  for (ShardId shard = 1; shard <= Scenario::kShardCount; ++shard) {
    EXPECT_EQ(test.FindLeaderState(shard)->counters.committed_transactions(), 0);
  }
}

}  // namespace
}  // namespace ridgeway::simulation
