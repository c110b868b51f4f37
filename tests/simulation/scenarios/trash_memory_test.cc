// The trash is purged early only when its memory is needed, and then it blocks nothing.

#include <gtest/gtest-spi.h>

#include "base/coverage.h"
#include "client/client_factory.h"
#include "shard/trash/trash_index.h"
#include "simulation/scenarios/trash_fixture.h"

namespace ridgeway::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kLimitBytes = 4'000'000;

// A node's resident size is that of its states, plus the extra bytes.
struct ResidentSizes {
  uint64_t MeasureNode(size_t index) const {
    uint64_t byte_count = extra_bytes + extra_bytes_by_node.at(index);
    ClusterMember* node = cluster == nullptr ? nullptr : cluster->FindMember(index);
    if (node == nullptr) return byte_count;
    for (const auto& [id, member] : node->replicas().members()) {
      if (member->replica == nullptr) continue;
      const ShardState& state = member->replica->state();
      byte_count +=
          state.GetBytes() + (counts_pinned_pages ? state.name_space.tree().GetPinnedBytes() : 0);
    }
    return byte_count;
  }

  SimulatedCluster* cluster = nullptr;
  bool counts_pinned_pages = false;
  uint64_t extra_bytes = 0;
  std::array<uint64_t, Scenario::kShardCount> extra_bytes_by_node{};
};

class TrashMemoryTest : protected ResidentSizes, public TrashTest {
 protected:
  explicit TrashMemoryTest(uint32_t feature_version = kFeatureVersion)
      : TrashTest([this, feature_version](size_t index, NodeOptions& options) {
          options.feature_versions.newest = feature_version;
          options.memory_limit_bytes = kLimitBytes;
          options.raft.min_snapshot_log_bytes = 64 << 10;
          options.measure_usage = [this, index] { return ProcessUsage{MeasureNode(index)}; };
        }) {
    cluster = &test_.cluster();
  }

  void TrashLargeTree(const std::string& path, size_t file_count) {
    ASSERT_EQ(CreateLargeFiles(path, file_count), 0);
    TrashTree(path);
    test_.simulator().RunFor(500ms);
  }

  // Has the directory /N on each shard N, and takes each node to about 75% of its limit.
  void FillAllNodesWithTrash() {
    for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
      test_.MkdirOnShard(fmt::format("/{}", shard), shard);
      for (int index = 0; index < 10; ++index) TrashLargeTree(fmt::format("/{}/tree", shard), 95);
    }
  }

  uint64_t MeasureFullestNode() const {
    uint64_t byte_count = 0;
    for (size_t index = 0; index < cluster->GetNodeCount(); ++index) {
      byte_count = std::max(byte_count, MeasureNode(index));
    }
    return byte_count;
  }

  size_t FindFollowerIndex(ShardId shard) {
    size_t follower_index = 0;
    VisitReplicas(test_.cluster(), [&](size_t index, raft::Group& group, const Replica& replica) {
      if (replica.state().shard() == shard && !group.IsLeader()) follower_index = index;
    });
    return follower_index;
  }

  // Returns the number of replicas of the first shard that still have the cut `cut_id`.
  int KeepCutsAlive(uint64_t cut_id) {
    pb::CutRequest keep_alive;
    keep_alive.set_cut_id(cut_id);
    int cut_count = 0;
    for (size_t index = 0; index < cluster->GetNodeCount(); ++index) {
      Replica* replica = cluster->FindMember(index)->replicas().FindReplica(kFirstShard);
      if (replica == nullptr) continue;
      replica->HandleCutRequest(keep_alive, [&](const auto& reply) {
        if (reply.ok()) {
          ++cut_count;
        } else {
          EXPECT_THAT(reply.status().message(), testing::HasSubstr("its node has no memory"));
        }
      });
    }
    return cut_count;
  }

  void ExpectRebuildAfterLossOf(size_t index) {
    const NodeId lost_node =
        cluster->FindMember(index)->replicas().members().rbegin()->second->context->id;
    cluster->GetMachine(index).Kill();
    EXPECT_TRUE(cluster->WaitForStatus(
        [&](const pb::StatusReply& status) {
          return std::ranges::all_of(status.shards(), [&](const pb::GroupStatus& shard) {
            return shard.replicas_size() == 3 &&
                   std::ranges::count(shard.replicas(), lost_node) == 0;
          });
        },
        2min));
    EXPECT_LT(MeasureFullestNode(), kLimitBytes * 86 / 100);
    cluster->StartNode(index);
    EXPECT_TRUE(cluster->WaitUntilSettled());
  }
};

TEST_F(TrashMemoryTest, LargeTreeStaysOnNodesWithFreeMemory) {
  TrashLargeTree("/small", 1);
  TrashLargeTree("/large", 2000);
  test_.simulator().RunFor(30s);
  EXPECT_THAT(ListTrashedPaths(), ElementsAre("/small", "/large"));
}

TEST_F(TrashMemoryTest, ShortPeakOfTheResidentSizePurgesNothing) {
  TrashLargeTree("/tree", 300);
  for (const uint64_t peak_bytes : {kLimitBytes / 2, kLimitBytes * 9 / 10}) {
    extra_bytes = peak_bytes;
    test_.simulator().RunFor(2s);
    extra_bytes = 0;
    test_.simulator().RunFor(5s);
    EXPECT_THAT(ListTrashedPaths(), ElementsAre("/tree"));
  }
}

TEST_F(TrashMemoryTest, LastingShortagePurgesOnlyTheOldestTreeThatHelps) {
  TrashLargeTree("/tiny", 1);
  for (const std::string path : {"/first", "/second", "/third"}) TrashLargeTree(path, 160);
  // The sizes are not stored, so a restarted node must measure them again.
  for (size_t index = 0; index < Scenario::kShardCount; ++index) {
    cluster->GetMachine(index).LosePower();
    cluster->StartNode(index);
  }
  ASSERT_TRUE(cluster->WaitUntilSettled());
  extra_bytes = kLimitBytes * 845 / 1000 - MeasureFullestNode();
  test_.simulator().RunFor(30s);
  EXPECT_THAT(ListTrashedPaths(), ElementsAre("/tiny", "/second", "/third"));
}

TEST_F(TrashMemoryTest, StateOfAPausedFollowerPurgesNothing) {
  extra_bytes = kLimitBytes / 2;
  test_.simulator().RunFor(1s);
  TrashLargeTree("/tree", 300);
  ASSERT_EQ(CreateLargeFiles("/live", 600), 0);
  Machine& follower = cluster->GetMachine(FindFollowerIndex(kFirstShard));
  extra_bytes += kLimitBytes * 845 / 1000 - MeasureFullestNode();
  test_.simulator().RunFor(2850ms);
  follower.Pause();
  ASSERT_EQ(test_.Wait(test_.StartRemoveTree("/live")), kOk);
  test_.simulator().RunFor(10s);
  follower.Resume();
  test_.simulator().RunFor(10s);
  EXPECT_THAT(ListTrashedPaths(), ElementsAre("/tree"));
}

TEST_F(TrashMemoryTest, TreeThatFreesTooLittleStaysOnAFullNode) {
  extra_bytes = kLimitBytes / 2;
  test_.simulator().RunFor(1s);
  TrashLargeTree("/tiny", 1);
  ASSERT_GT(CreateLargeFiles("/live", 2000), 0);
  test_.simulator().RunFor(10s);
  EXPECT_EQ(test_.Wait(test_.StartCreate("/file")), kNoSpace);
  EXPECT_THAT(ListTrashedPaths(), ElementsAre("/tiny"));
}

TEST_F(TrashMemoryTest, CreateWaitsUntilTheTrashIsEmpty) {
  test_.MkdirOnShard("/removed", 2);
  test_.MkdirOnShard("/live", 2);
  ASSERT_EQ(CreateLargeFiles("/removed", 350), 0);
  test_.Mkdir("/live/new");
  ASSERT_GT(CreateLargeFiles("/live/old", 4000), 0);

  // Only the first shard can purge the tree, because it has the tree's entry.
  TrashTree("/removed");
  test_.BlockCallsTo(kFirstShard);
  test_.simulator().RunFor(3s);
  const Future create = test_.StartCreate("/live/waiting");
  test_.simulator().RunFor(1s);
  EXPECT_NE(*create, kNoSpace);
  test_.UnblockCalls();
  EXPECT_EQ(test_.Wait(create), kOk);
  EXPECT_THAT(ListTrashedPaths(), IsEmpty());
  EXPECT_EQ(CreateLargeFiles("/live/new", 200), 0);
}

TEST_F(TrashMemoryTest, NoCreateIsRefusedWhileTheTrashHasMemory) {
  ASSERT_EQ(CreateLargeFiles("/removed", 350), 0);
  TrashTree("/removed");
  size_t batch_count = 0;
  for (; !ListTrashedPaths().empty(); ++batch_count) {
    ASSERT_EQ(CreateLargeFiles(fmt::format("/live-{}", batch_count), 100), 0);
  }
  EXPECT_GT(batch_count, 20);
  EXPECT_EQ(ListEvents("tree_purged").at(0).reason(), "a node is short of memory");
}

TEST_F(TrashMemoryTest, FullTrashDoesNotBlockTheRebuildOfALostHost) {
  FillAllNodesWithTrash();
  ASSERT_EQ(test_.ListTrash().size(), 60);
  ExpectRebuildAfterLossOf(FindFollowerIndex(2));
  EXPECT_GE(test_.ListTrash().size(), 30);
}

// Only the trash that the new replica would bring is in the way.
TEST_F(TrashMemoryTest, RebuiltShardPurgesItsOwnTrash) {
  for (size_t index = 0; index < cluster->GetNodeCount(); ++index) {
    if (cluster->FindMember(index)->replicas().FindReplica(kFirstShard) != nullptr) continue;
    extra_bytes_by_node[index] = kLimitBytes * 6 / 10;
  }
  for (int index = 0; index < 10; ++index) TrashLargeTree("/tree", 180);
  ASSERT_EQ(test_.ListTrash().size(), 10);
  ExpectRebuildAfterLossOf(FindFollowerIndex(kFirstShard));
  EXPECT_GE(test_.ListTrash().size(), 4);
}

TEST_F(TrashMemoryTest, FullTrashDoesNotBlockAMigration) {
  FillAllNodesWithTrash();
  ASSERT_EQ(CreateLargeFiles("/1/live", 1000), 0);
  const uint64_t wait_count = GetCoverageCounts()["trash.entries_wait_for_purge"];
  EXPECT_EQ(test_.Wait(test_.StartMigrate("/1/live", 2)), kOk);
  EXPECT_GT(GetCoverageCounts()["trash.entries_wait_for_purge"], wait_count);
  EXPECT_GE(test_.ListTrash().size(), 30);
}

TEST_F(TrashMemoryTest, TreeOnAnUnavailableShardDoesNotShieldLaterOnes) {
  extra_bytes = kLimitBytes / 2;
  test_.simulator().RunFor(1s);
  test_.MkdirOnShard("/spanning/remote", 2);
  TrashLargeTree("/spanning", 300);
  TrashLargeTree("/local", 300);
  test_.BlockCallsTo(2);
  EXPECT_EQ(CreateLargeFiles("/live", 850), 0);
  EXPECT_THAT(ListTrashedPaths(), ElementsAre("/spanning"));
  test_.UnblockCalls();
}

TEST_F(TrashMemoryTest, CreateDoesNotWaitForATreeThatCannotBePurged) {
  test_.MkdirOnShard("/removed", 2);
  test_.MkdirOnShard("/live", 2);
  TrashLargeTree("/removed", 350);
  test_.BlockCallsTo(kFirstShard);
  extra_bytes = kLimitBytes * 86 / 100 - MeasureFullestNode();
  test_.simulator().RunFor(15s);
  EXPECT_EQ(test_.Wait(test_.StartCreate("/live/refused")), kNoSpace);
  test_.UnblockCalls();
  test_.simulator().RunFor(10s);
  EXPECT_EQ(test_.Wait(test_.StartCreate("/live/accepted")), kOk);
}

// Almost all memory of these trees is locations, which stay in the garbage queue for its delay.
class DelayedGarbageTest : public TrashMemoryTest {
 protected:
  using TrashMemoryTest::TrashMemoryTest;

  void EnableQueue(Duration delay, uint64_t version = 1) {
    pb::ControlRequest request;
    pb::GarbageSettings& settings =
        *request.mutable_garbage()->mutable_command()->mutable_configure();
    settings.set_version(version);
    settings.set_enabled(true);
    settings.set_delay_s(delay / 1s);
    ASSERT_EQ(test_.Wait(test_.StartControl(request)), kOk);
  }

  // Leaves the nodes of the first shard full.
  void FillNodes(Duration delay) {
    EnableQueue(delay);
    for (int index = 0; index < 6; ++index) TrashLargeTree("/tree", 150);
    extra_bytes = kLimitBytes * 86 / 100 - MeasureFullestNode();
  }

  void RunCollector(Duration duration) {
    for (const TimePoint end = test_.simulator().Now() + duration; test_.simulator().Now() < end;) {
      pb::ControlRequest request;
      request.set_read_garbage(100'000);
      const pb::GarbageReceipt receipt = cluster->Control(request)->garbage_batch().receipt();
      *request.mutable_acknowledge_garbage() = receipt;
      ASSERT_TRUE(cluster->Control(request).ok());
      test_.simulator().RunFor(200ms);
    }
  }
};

TEST_F(DelayedGarbageTest, CreateWaitsForAShortDelay) {
  FillNodes(2s);
  RunCollector(1s);
  const Future create = test_.StartCreate("/file");
  RunCollector(15s);
  EXPECT_EQ(test_.Wait(create), kOk);
  EXPECT_EQ(test_.ListTrash().size(), 5);
}

TEST_F(DelayedGarbageTest, CreatesResumeAfterALongDelay) {
  FillNodes(60s);
  RunCollector(70s);
  EXPECT_EQ(test_.Wait(test_.StartCreate("/file")), kOk);
  EXPECT_EQ(test_.ListTrash().size(), 5);
}

TEST_F(DelayedGarbageTest, CreateSucceedsDuringALongDelay) {
  FillNodes(60s);
  RunCollector(1s);
  const Future create = test_.StartCreate("/first");
  RunCollector(9s);
  EXPECT_EQ(test_.Wait(create), kOk);
  EXPECT_EQ(CreateLargeFiles("/live", 100), 0);
  EXPECT_GE(test_.ListTrash().size(), 4);
}

TEST_F(DelayedGarbageTest, ErrorAndStatusNameALongDelay) {
  FillNodes(1h);
  EXPECT_GT(CreateLargeFiles("/live", 500), 0);
  EXPECT_LT(MeasureFullestNode(), kLimitBytes * 92 / 100);
  test_.simulator().RunFor(2s);
  std::string message;
  test_.Wait(test_.StartOnLoop([&](AsyncClient& client, const auto& done) {
    client.Create("/file", {}, [&, done](const Result<Entry>& entry) {
      message = entry.status().message();
      done(entry.code());
    });
  }));
  EXPECT_THAT(message, testing::HasSubstr("garbage delay"));
  EXPECT_TRUE(cluster->WaitForStatus(
      [](const pb::StatusReply& status) {
        return testing::Value(status.warnings(),
                              testing::Contains(testing::HasSubstr("garbage delay")));
      },
      5s));
}

// A known issue: the locations of one delay exceed their reserve.
TEST_F(DelayedGarbageTest, FullTrashRefusesNoCreateDuringALongDelay) {
  FillNodes(1h);
  const size_t refused_count = CreateLargeFiles("/live", 500);
  ASSERT_FALSE(ListEvents("tree_purged").empty());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused_count, 0), "refused_count");
}

// The directory /team has a quota of 10 entries.
class QuotaGarbageTest : public DelayedGarbageTest {
 protected:
  using DelayedGarbageTest::DelayedGarbageTest;

  void SetUp() override {
    extra_bytes = kLimitBytes * 7 / 10;
    test_.Mkdir("/team");
    test_.Create("/team/file");
    ASSERT_EQ(test_.Wait(test_.StartOnLoop([](AsyncClient& client, const auto& done) {
      client.SetQuota("/team", {.entry_count = 10},
                      [done](const auto& quota) { done(quota.code()); });
    })),
              kOk);
  }

  void SetEntryQuota(const std::string& path, uint64_t entry_count) {
    ASSERT_EQ(test_.Wait(test_.StartOnLoop([&](AsyncClient& client, const auto& done) {
      client.SetQuota(path, {.entry_count = entry_count},
                      [done](const auto& quota) { done(quota.code()); });
    })),
              kOk);
  }

  // Removes partitions of the team on shard 2, until that shard refuses another team's create.
  // Returns how many of that team's next 20 files it refuses.
  size_t CountRefusalsBesideRemovedPartitions(absl::FunctionRef<std::string()> get_team_path) {
    test_.MkdirOnShard("/other", 2);
    EnableQueue(24h);
    for (int count = 0; count < 300; ++count) {
      const std::string path = get_team_path() + "/tree";
      test_.Mkdir(path);
      if (test_.Wait(test_.StartMigrate(path, 2)) != kOk) break;
      CreateLargeFiles(path, 8);
      EXPECT_EQ(test_.Wait(test_.StartRemoveTree(path)), kOk);
      test_.simulator().RunFor(500ms);
      if (test_.Wait(test_.StartCreate(fmt::format("/other/probe-{}", count))) != kOk) break;
    }
    return CreateLargeFiles("/other", 20);
  }

  // Returns the first error.
  ErrorCode ReplaceLocations(int update_count) {
    ErrorCode code = kOk;
    for (int count = 0; count < update_count && code == kOk; ++count) {
      std::vector<Location> locations;
      while (locations.size() < 1000)
        locations.push_back({1, test_.simulator().GetRandom().Generate()});
      code = test_.Wait(test_.StartOnLoop([&](AsyncClient& client, const auto& done) {
        client.Update("/team/file", {.locations = locations},
                      [done](const auto& entry) { done(entry.code()); });
      }));
    }
    return code;
  }
};

TEST_F(QuotaGarbageTest, QuotaLimitsTheQueuedLocations) {
  EnableQueue(24h);
  EXPECT_EQ(ReplaceLocations(500), kNoSpace);
  EXPECT_EQ(test_.Wait(test_.StartCreate("/other")), kOk);
  test_.simulator().RunFor(5s);
  EXPECT_EQ(ReplaceLocations(500), kNoSpace);
  EXPECT_EQ(CreateLargeFiles("/live", 50), 0);
  EXPECT_EQ(test_.Wait(test_.StartDelete("/team/file")), kOk);
}

TEST_F(QuotaGarbageTest, RestartsGiveNoNewShareOfQueuedLocations) {
  EnableQueue(24h);
  for (int count = 0; count < 6; ++count) {
    ASSERT_EQ(ReplaceLocations(500), kNoSpace);
    for (size_t index = 0; index < Scenario::kShardCount; ++index) {
      cluster->GetMachine(index).Kill();
      cluster->StartNode(index);
    }
    ASSERT_TRUE(cluster->WaitUntilSettled());
    test_.simulator().RunFor(5s);
  }
  EXPECT_EQ(CreateLargeFiles("/live", 100), 0);
  EnableQueue(0s, /*version=*/2);
  RunCollector(10s);
  EXPECT_EQ(ReplaceLocations(20), kOk);
}

TEST_F(QuotaGarbageTest, WritesResumeAfterTheCollection) {
  EnableQueue(20s);
  ASSERT_EQ(ReplaceLocations(500), kNoSpace);
  RunCollector(25s);
  EXPECT_EQ(ReplaceLocations(20), kOk);
}

TEST_F(QuotaGarbageTest, QuotaLimitsTheCandidatesOfSharedFiles) {
  EnableQueue(24h);
  ASSERT_EQ(test_.Wait(test_.StartOnLoop([](AsyncClient& client, const auto& done) {
    client.Create("/team/file", {.replace = true, .attributes = {.is_shared = true}},
                  [done](const auto& entry) { done(entry.code()); });
  })),
            kOk);
  EXPECT_EQ(ReplaceLocations(500), kNoSpace);
  VisitReplicas(test_.cluster(), [](size_t, raft::Group&, const Replica& replica) {
    EXPECT_EQ(replica.GetSummary().garbage_location_count(), 0);
  });
  EXPECT_EQ(test_.Wait(test_.StartCreate("/other")), kOk);
  EXPECT_EQ(CreateLargeFiles("/live", 50), 0);
}

// The first parameter is true if each rename replaces a file, and false if a delete follows it.
class StagedGarbageTest : public QuotaGarbageTest,
                          public testing::WithParamInterface<std::tuple<bool, bool>> {};

TEST_P(StagedGarbageTest, QuotaLimitsTheLocationsThatAnotherShardQueues) {
  test_.MkdirOnShard("/team/staging", 2);
  const auto [replaces_file, has_nested_quota] = GetParam();
  std::vector<const char*> quota_paths = {"/"};
  if (has_nested_quota) quota_paths.push_back("/team/staging");
  for (const char* path : quota_paths) {
    ASSERT_EQ(test_.Wait(test_.StartOnLoop([path](AsyncClient& client, const auto& done) {
      client.SetQuota(path, {.entry_count = 1000},
                      [done](const auto& quota) { done(quota.code()); });
    })),
              kOk);
  }
  EnableQueue(24h);
  for (int count = 0; count < 1500; ++count) {
    test_.simulator().RunFor(20ms);
    if (CreateLargeFiles("/team/staging", 1) > 0) continue;
    if (test_.Wait(test_.StartRename("/team/staging/0", "/team/file", /*replace=*/true)) != kOk)
      break;
    if (!replaces_file) {
      ASSERT_EQ(test_.Wait(test_.StartDelete("/team/file")), kOk);
    }
  }
  EXPECT_EQ(CreateLargeFiles("/other", 20), 0);
  EXPECT_EQ(CreateLargeFiles("/team/staging/refused", 1), 1);
  EnableQueue(0s, /*version=*/2);
  RunCollector(5s);
  EXPECT_EQ(CreateLargeFiles("/team/staging/accepted", 1), 0);
}

INSTANTIATE_TEST_SUITE_P(DeleteOrReplace, StagedGarbageTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

// The quota that queues the locations is not above the creates.
TEST_F(QuotaGarbageTest, QuotaLimitsTheLocationsThatANestedQuotaQueues) {
  test_.MkdirOnShard("/team/final", 2);
  ASSERT_EQ(test_.Wait(test_.StartOnLoop([](AsyncClient& client, const auto& done) {
    client.SetQuota("/team/final", {.entry_count = 5},
                    [done](const auto& quota) { done(quota.code()); });
  })),
            kOk);
  EnableQueue(24h);
  ErrorCode rename_code = kOk;
  for (int count = 0; count < 1500; ++count) {
    if (rename_code == kOk) CreateLargeFiles("/team", 1);  // A refused rename leaves its source.
    rename_code = test_.Wait(test_.StartRename("/team/0", "/team/final/file", /*replace=*/true));
    test_.simulator().RunFor(20ms);
  }
  EXPECT_EQ(rename_code, kNoSpace);
  EXPECT_EQ(test_.Wait(test_.StartCreate("/other")), kOk);
}

TEST_F(QuotaGarbageTest, GarbageShareRefusesOnlyRenamesThatBringLocationsFromOutside) {
  EnableQueue(24h);
  ASSERT_EQ(CreateLargeFiles("/outside", 1), 0);
  test_.Create("/outside/empty");
  TrashLargeTree("/team/tree", 1);
  ASSERT_EQ(ReplaceLocations(500), kNoSpace);
  EXPECT_EQ(test_.Wait(test_.StartRename("/outside/0", "/team/0")), kNoSpace);
  EXPECT_EQ(test_.Wait(test_.StartRename("/outside", "/team/directory")), kNoSpace);
  EXPECT_EQ(test_.Wait(test_.StartRename("/outside/empty", "/team/empty")), kOk);
  EXPECT_EQ(test_.Wait(test_.StartRename("/team/file", "/team/renamed")), kOk);
  EXPECT_EQ(test_.Wait(test_.StartRename("/team/renamed", "/outside/file")), kOk);
  EXPECT_EQ(test_.Wait(test_.StartRestore(test_.ListTrash().at(0).id)), kOk);
}

TEST_F(QuotaGarbageTest, QuotaLimitsTheLocationsOfRemovedTrees) {
  EnableQueue(24h);
  for (int count = 0; count < 200 && CreateLargeFiles("/team/tree/nested", 7) == 0; ++count) {
    ASSERT_EQ(test_.Wait(test_.StartRemoveTree("/team/tree")), kOk);
  }
  EXPECT_EQ(test_.Wait(test_.StartCreate("/other")), kOk);
}

// The shard that queues the locations has no partition below the quota afterwards.
TEST_F(QuotaGarbageTest, QuotaLimitsTheLocationsOfRemovedPartitions) {
  test_.MkdirOnShard("/other", 2);
  EnableQueue(24h);
  ErrorCode create_code = kOk;
  for (int count = 0; count < 200 && create_code == kOk; ++count) {
    test_.Mkdir("/team/tree");
    if (test_.Wait(test_.StartMigrate("/team/tree", 2)) != kOk) break;
    CreateLargeFiles("/team/tree", 8);
    ASSERT_EQ(test_.Wait(test_.StartRemoveTree("/team/tree")), kOk);
    test_.simulator().RunFor(2s);
    create_code = test_.Wait(test_.StartCreate(fmt::format("/other/{}", count)));
  }
  EXPECT_EQ(create_code, kOk);
  EXPECT_EQ(CreateLargeFiles("/team/refused", 1), 1);
  EnableQueue(0s, /*version=*/2);
  RunCollector(5s);
  EXPECT_EQ(CreateLargeFiles("/team/accepted", 1), 0);
}

class QuotaGarbageBeforeUpgradeTest : public QuotaGarbageTest {
 protected:
  QuotaGarbageBeforeUpgradeTest() : QuotaGarbageTest(/*feature_version=*/6) {}
};

// A known issue: a shard reports the share of a quota only from feature version 7 on.
TEST_F(QuotaGarbageBeforeUpgradeTest, KnownIssueQuotaLimitsTheLocationsOfRemovedPartitions) {
  const size_t refused_count = CountRefusalsBesideRemovedPartitions([] { return "/team"; });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused_count, 0), "refused_count");
}

// A known issue: the shard takes each removal from its queue for that of the oldest locations.
TEST_F(QuotaGarbageTest, KnownIssueCancelledLocationsAreNoLongerCharged) {
  const auto get_queue = [this] {
    return test_.FindLeaderState(kFirstShard)->name_space.store().garbage_queue().header();
  };
  const auto sum_charged_bytes = [this] {
    const GarbageAttribution& attribution = test_.FindLeaderState(kFirstShard)->garbage_attribution;
    uint64_t sum = 0;
    for (const auto& [quota, byte_count] : attribution.ListQuotaBytes()) sum += byte_count;
    return sum;
  };
  EnableQueue(24h);
  ASSERT_EQ(CreateLargeFiles("/other", 300), 0);
  ASSERT_EQ(test_.Wait(test_.StartRemoveTree("/other")), kOk);
  test_.simulator().RunFor(5s);
  const pb::GarbageQueueHeader initial_queue = get_queue();
  ASSERT_EQ(ReplaceLocations(16), kOk);
  const uint64_t queued_bytes = sum_charged_bytes();
  ASSERT_GT(queued_bytes, 0);

  pb::ControlRequest request;
  request.mutable_garbage()->set_shard(kFirstShard);
  pb::SequenceRange& range =
      *request.mutable_garbage()->mutable_command()->mutable_cancel()->add_ranges();
  range.set_first(initial_queue.next_sequence());
  range.set_end(get_queue().next_sequence());
  ASSERT_EQ(test_.Wait(test_.StartControl(request)), kOk);
  test_.simulator().RunFor(5s);
  ASSERT_EQ(get_queue().location_count(), initial_queue.location_count());
  const uint64_t charged_bytes = sum_charged_bytes();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(charged_bytes, queued_bytes / 2), "charged_bytes");
}

// A known issue: the shard knows the quota of queued locations only by its path.
TEST_F(QuotaGarbageTest, KnownIssueNewQuotaIsNotChargedForARemovedQuotaAtItsPath) {
  EnableQueue(24h);
  ASSERT_EQ(ReplaceLocations(500), kNoSpace);
  const uint64_t report_count = GetCoverageCounts()["quota.reports_garbage_share"];
  for (int count = 0; GetCoverageCounts()["quota.reports_garbage_share"] == report_count; ++count) {
    ASSERT_EQ(CreateLargeFiles(fmt::format("/live-{}", count), 10), 0);
    test_.simulator().RunFor(1s);
  }
  ASSERT_EQ(CreateLargeFiles("/live", 20), 0);
  ASSERT_EQ(test_.Wait(test_.StartRemoveTree("/team")), kOk);
  for (const char* path : {"/team", "/other"}) {
    test_.Mkdir(path);
    SetEntryQuota(path, 10);
  }
  test_.simulator().RunFor(5s);
  ASSERT_EQ(CreateLargeFiles("/other", 1), 0);
  const size_t refused_count = CreateLargeFiles("/team", 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused_count, 0), "refused_count");
}

// A known issue: the locations that were queued before a rename no longer count for the quota.
TEST_F(QuotaGarbageTest, KnownIssueRenamedQuotaLimitsTheLocationsOfRemovedPartitions) {
  std::string path = "/team";
  int rename_count = 0;
  const size_t refused_count = CountRefusalsBesideRemovedPartitions([&] {
    const std::string source = std::exchange(path, fmt::format("/team-{}", ++rename_count));
    EXPECT_EQ(test_.Wait(test_.StartRename(source, path)), kOk);
    return path;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused_count, 0), "refused_count");
}

TEST_F(QuotaGarbageTest, QuotaLimitsTheLocationsOfPurgedTrees) {
  EnableQueue(24h);
  for (int count = 0; count < 200 && CreateLargeFiles("/team/tree", 8) == 0; ++count) {
    TrashTree("/team/tree");
    ASSERT_EQ(test_.Wait(test_.StartPurge(test_.ListTrash().at(0).id)), kOk);
    test_.simulator().RunFor(500ms);
    if (test_.Wait(test_.StartCreate(fmt::format("/probe-{}", count))) != kOk) break;
  }
  EXPECT_EQ(test_.Wait(test_.StartCreate("/other")), kOk);
}

TEST_F(QuotaGarbageTest, QuotaProtectsTheTrashOfOthers) {
  TrashLargeTree("/other", 100);
  for (int count = 0; count < 100; ++count) TrashLargeTree("/team/tree", 8);
  ASSERT_EQ(ListEvents("tree_purged").at(0).reason(), "a node is short of memory");
  EXPECT_THAT(ListTrashedPaths(), testing::Contains("/other"));
}

TEST_F(QuotaGarbageTest, RemovedQuotaRefusesNoCreateInANewDirectoryAtItsPath) {
  SetEntryQuota("/", 1'000'000);
  EnableQueue(24h);
  ASSERT_EQ(ReplaceLocations(500), kNoSpace);
  const uint64_t report_count = GetCoverageCounts()["quota.reports_garbage_share"];
  for (int count = 0; GetCoverageCounts()["quota.reports_garbage_share"] == report_count; ++count) {
    ASSERT_EQ(CreateLargeFiles(fmt::format("/live-{}", count), 10), 0);
    test_.simulator().RunFor(1s);
  }
  ASSERT_EQ(test_.Wait(test_.StartRemoveTree("/team")), kOk);
  test_.Mkdir("/team");
  test_.simulator().RunFor(3s);
  EXPECT_EQ(CreateLargeFiles("/team", 1), 0);
}

// The parameter is the parent of the renamed directory. Only /team has a quota.
class RenamedQuotaTest : public QuotaGarbageTest,
                         public testing::WithParamInterface<std::string> {};

TEST_P(RenamedQuotaTest, RemovalLoopSparesTheTrashOfOthers) {
  const auto format_path = [](int index) { return fmt::format("{}/run-{}", GetParam(), index); };
  for (const std::string& path : {std::string("/other"), format_path(0)}) {
    test_.Mkdir(path);
    SetEntryQuota(path, 1000);
  }
  TrashLargeTree("/other/tree", 100);
  for (int index = 1; index <= 100; ++index) {
    ASSERT_EQ(test_.Wait(test_.StartRename(format_path(index - 1), format_path(index))), kOk);
    TrashLargeTree(format_path(index) + "/tree", 7);
  }
  ASSERT_EQ(ListEvents("tree_purged").at(0).reason(), "a node is short of memory");
  EXPECT_THAT(ListTrashedPaths(), testing::Contains("/other/tree"));
}

INSTANTIATE_TEST_SUITE_P(Parents, RenamedQuotaTest, testing::Values("/team", "/job"));

// A known issue: a purge frees only names, and nothing limits the queued locations of the loop.
TEST_F(QuotaGarbageTest, RemovalLoopOutsideAllQuotasSparesTheTrashOfOthers) {
  EnableQueue(24h);
  SetEntryQuota("/team", 1000);
  test_.Mkdir("/team/dataset");
  for (int index = 0; index < 300; ++index)
    test_.Create(fmt::format("/team/dataset/{:x>200}", index));
  TrashTree("/team/dataset");
  constexpr int kTreeCount = 150;
  for (int index = 0; index < kTreeCount; ++index) test_.Mkdir(fmt::format("/{}", index));
  for (int index = 0; index < kTreeCount; ++index) {
    if (CreateLargeFiles(fmt::format("/{}", index), 8) > 0) break;
    TrashTree(fmt::format("/{}", index));
    test_.simulator().RunFor(500ms);
  }
  test_.simulator().RunFor(10s);
  ASSERT_FALSE(ListEvents("tree_purged").empty());
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(ListTrashedPaths(), testing::Contains("/team/dataset")),
                          "ListTrashedPaths");
}

// A known issue: nothing distinguishes the two clients.
TEST_F(QuotaGarbageTest, RemovalLoopSparesAnotherClientWithItsCredentialAndQuota) {
  SetEntryQuota("/team", 1000);
  TrashLargeTree("/team/dataset", 100);
  test_.ReplaceClient(10s);
  for (int count = 0; count < 100; ++count) TrashLargeTree("/team/tree", 8);
  ASSERT_FALSE(ListEvents("tree_purged").empty());
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(ListTrashedPaths(), testing::Contains("/team/dataset")),
                          "ListTrashedPaths");
}

TEST_F(QuotaGarbageTest, RemovalLoopDuringALongDelayAffectsNoOtherTeam) {
  EnableQueue(24h);
  TrashLargeTree("/other", 100);
  for (int count = 0; count < 150; ++count) {
    CreateLargeFiles("/team/tree", 8);
    TrashTree("/team/tree");
    test_.simulator().RunFor(500ms);
    ASSERT_EQ(test_.Wait(test_.StartCreate(fmt::format("/probe-{}", count))), kOk) << count;
  }
  ASSERT_FALSE(ListEvents("tree_purged").empty());
  EXPECT_THAT(ListTrashedPaths(), testing::Contains("/other"));
}

// Shard 2 has no live partition below the quota, and loads its trash from a snapshot.
TEST_F(QuotaGarbageTest, RestartedNodesKnowTheQuotaOfTrashedPartitions) {
  test_.MkdirOnShard("/other", 2);
  TrashLargeTree("/other", 60);
  while (MeasureFullestNode() < kLimitBytes * 82 / 100) {
    test_.MkdirOnShard("/team/tree", 2);
    test_.simulator().RunFor(500ms);
    TrashLargeTree("/team/tree", 8);
  }
  test_.MkdirOnShard("/log", 2);
  for (int count = 0; count < 60; ++count) {
    ASSERT_EQ(CreateLargeFiles("/log/tree", 10), 0);
    ASSERT_EQ(test_.Wait(test_.StartRemoveTree("/log/tree")), kOk);
  }
  for (size_t index = 0; index < Scenario::kShardCount; ++index) {
    cluster->GetMachine(index).Kill();
    cluster->StartNode(index);
  }
  ASSERT_TRUE(cluster->WaitUntilSettled());
  const size_t tree_count = test_.ListTrash().size();
  extra_bytes += kLimitBytes * 845 / 1000 - MeasureFullestNode();
  test_.simulator().RunFor(30s);
  EXPECT_LT(test_.ListTrash().size(), tree_count);
  EXPECT_THAT(ListTrashedPaths(), testing::Contains("/other"));
}

class TrashCredentialTest : public TrashMemoryTest {
 protected:
  void SetUp() override {
    extra_bytes = kLimitBytes * 6 / 10;
    test_.simulator().RunFor(1s);
  }

  void UseCredential(const std::string& name) {
    Process& process = test_.simulator().AddMachine().Start();
    const Principal principal{name, Role::kAdmin};
    test_.UseClient(&process.Adopt(CreateAsyncClient(process.GetLoop(),
                                                     process.CreateClientTransport(principal),
                                                     {cluster->GetAddresses()}, {})));
  }
};

TEST_F(TrashCredentialTest, RemovalLoopPurgesItsOwnOldestTrees) {
  TrashLargeTree("/other", 100);
  UseCredential("job");
  constexpr int kTreeCount = 150;
  for (int index = 0; index < kTreeCount; ++index) TrashLargeTree(fmt::format("/{}", index), 8);
  const std::vector<std::string> paths = ListTrashedPaths();
  ASSERT_THAT(paths.size(), testing::AllOf(testing::Gt(50), testing::Lt(kTreeCount)));
  std::vector<std::string> expected_paths = {"/other"};
  for (size_t index = kTreeCount + 1 - paths.size(); index < kTreeCount; ++index) {
    expected_paths.push_back(fmt::format("/{}", index));
  }
  EXPECT_EQ(paths, expected_paths);
}

TEST_F(TrashCredentialTest, LoopWithLargeTreesSparesTheSmallTreesOfOthers) {
  for (int count = 0; count < 10; ++count) TrashLargeTree("/other", 15);
  UseCredential("job");
  for (int count = 0; count < 4; ++count) TrashLargeTree("/large", 500);
  ASSERT_FALSE(ListEvents("tree_purged").empty());
  EXPECT_EQ(std::ranges::count(ListTrashedPaths(), "/other"), 10);
}

TEST_F(TrashCredentialTest, AgeDecidesBetweenSimilarShares) {
  for (const std::string path : {"/first", "/second"}) TrashLargeTree(path, 160);
  UseCredential("user");
  TrashLargeTree("/large", 450);
  extra_bytes += kLimitBytes * 845 / 1000 - MeasureFullestNode();
  test_.simulator().RunFor(30s);
  EXPECT_THAT(ListTrashedPaths(), ElementsAre("/second", "/large"));
}

// A known issue: a purge is a write, so it needs the shard's leader. Creates have only a reserve.
TEST_F(TrashMemoryTest, TrashOfALeaderlessShardBlocksNoOtherShard) {
  std::map<ShardId, std::set<size_t>> nodes_by_shard;
  VisitReplicas(test_.cluster(), [&](size_t index, raft::Group&, const Replica& replica) {
    nodes_by_shard[replica.state().shard()].insert(index);
  });
  std::vector<size_t> lost_indexes;
  const auto lost_shard = std::ranges::find_if(nodes_by_shard, [&](const auto& item) {
    lost_indexes.clear();
    std::ranges::set_difference(item.second, nodes_by_shard.at(kFirstShard),
                                std::back_inserter(lost_indexes));
    return lost_indexes.size() == 2;
  });
  ASSERT_NE(lost_shard, nodes_by_shard.end());
  test_.MkdirOnShard("/lost", lost_shard->first);
  TrashLargeTree("/lost/tree", 1000);
  for (const size_t index : lost_indexes) cluster->GetMachine(index).Kill();
  extra_bytes = kLimitBytes * 86 / 100 - MeasureFullestNode();
  test_.simulator().RunFor(15s);
  EXPECT_EQ(CreateLargeFiles("/within-reserve", 50), 0);
  CreateLargeFiles("/beyond-reserve", 300);
  EXPECT_LT(MeasureFullestNode(), kLimitBytes * 93 / 100);
  const ErrorCode create_code = test_.Wait(test_.StartCreate("/refused"));
  ASSERT_THAT(create_code, testing::AnyOf(kOk, kNoSpace));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(create_code, kOk), "create_code");
  for (const size_t index : lost_indexes) cluster->StartNode(index);
  test_.simulator().RunFor(15s);
  EXPECT_EQ(test_.Wait(test_.StartCreate("/accepted")), kOk);
}

// A known issue: a cut pins the purged trees, and a full trash leaves little memory for them.
TEST_F(TrashMemoryTest, BackupSurvivesPurgesOfAFullTrash) {
  counts_pinned_pages = true;
  extra_bytes = kLimitBytes * 6 / 10;
  for (int index = 0; index < 10; ++index) TrashLargeTree("/tree", 100);
  pb::ControlRequest request;
  request.mutable_relay()->set_shard(kFirstShard);
  request.mutable_relay()->mutable_request()->mutable_begin_cut()->set_shard_count(
      Scenario::kShardCount);
  ASSERT_EQ(cluster->Control(request)->relay().error(), 0);
  const uint64_t cut_id = test_.FindLeaderState(kFirstShard)->last_intent_id;
  ASSERT_GT(KeepCutsAlive(cut_id), 0);
  for (int index = 0; index < 8 && KeepCutsAlive(cut_id) > 0; ++index) TrashLargeTree("/tree", 100);
  ASSERT_FALSE(ListEvents("tree_purged").empty());
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(KeepCutsAlive(cut_id), 0), "KeepCutsAlive");
}

// A known issue: a cut pins the replaced pages, and live entries leave little memory for them.
TEST_F(TrashMemoryTest, BackupSurvivesRewritesOnNodesThatEntriesFill) {
  counts_pinned_pages = true;
  extra_bytes = kLimitBytes * 5 / 10;
  int directory_count = 0;
  while (MeasureFullestNode() < kLimitBytes * 80 / 100) {
    ASSERT_EQ(CreateLargeFiles(fmt::format("/{}", directory_count++), 50), 0);
  }
  pb::ControlRequest request;
  request.mutable_relay()->set_shard(kFirstShard);
  request.mutable_relay()->mutable_request()->mutable_begin_cut()->set_shard_count(
      Scenario::kShardCount);
  ASSERT_EQ(cluster->Control(request)->relay().error(), 0);
  const uint64_t cut_id = test_.FindLeaderState(kFirstShard)->last_intent_id;
  ASSERT_GT(KeepCutsAlive(cut_id), 0);
  for (int index = 0; index < directory_count && KeepCutsAlive(cut_id) > 0; ++index) {
    const std::string path = fmt::format("/{}", index);
    ASSERT_EQ(test_.Wait(test_.StartRemoveTree(path)), kOk);
    CreateLargeFiles(path, 50);
    test_.simulator().RunFor(500ms);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(KeepCutsAlive(cut_id), 0), "KeepCutsAlive");
}

// Each removal adds one directory for each component of its path.
TEST_F(TrashMemoryTest, RemovalsOfDeepDirectoriesStayWithinTheLimit) {
  extra_bytes = kLimitBytes / 2;
  test_.simulator().RunFor(1s);
  std::string parent;
  for (int depth = 0; depth < 100; ++depth) parent += "/d";
  constexpr int kDirectoryCount = 800;
  for (int index = 0; index < kDirectoryCount; ++index)
    test_.Mkdir(fmt::format("{}/{}", parent, index));
  test_.ReplaceClient(2min);
  std::vector<Future> removals;
  removals.reserve(kDirectoryCount);
  for (int index = 0; index < kDirectoryCount; ++index) {
    removals.push_back(test_.StartTrashTree(fmt::format("{}/{}", parent, index)));
  }
  uint64_t peak_bytes = 0;
  for (const Future& removal : removals) {
    while (!removal->has_value()) {
      test_.simulator().RunFor(10ms);
      peak_bytes = std::max(peak_bytes, MeasureFullestNode());
    }
    EXPECT_EQ(*removal, kOk);
  }
  EXPECT_GT(peak_bytes, kLimitBytes * 8 / 10);
  EXPECT_LT(peak_bytes, kLimitBytes * 95 / 100);
  test_.Create("/file");
}

}  // namespace
}  // namespace ridgeway::simulation
