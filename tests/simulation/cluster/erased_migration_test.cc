// A rollback erases a migration of /d from one of its two shards, and the operator keeps the writes
// since the rollback.

#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "recovery/disputed_shards.h"
#include "shard/state/shard_state.h"
#include "simulation/cluster/witness_fixture.h"
#include "simulation/scenarios/simulated_recovery.h"

namespace ridgeway::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;

class ErasedMigrationTest : public WitnessFixture {
 protected:
  void SetUp() override {
    StartClusterWithData(/*node_count=*/7, /*replica_count=*/3);
    AssignRoles(/*witness=*/1, /*rolled_back_node=*/2, /*stale_node=*/3);
    const pb::StatusReply status = GetStatus();
    for (const pb::GroupStatus& shard : status.shards()) {
      const bool forks = std::ranges::all_of(fork_indexes_, [&](size_t index) {
        return std::ranges::count(shard.replicas(), ids_[index]) > 0;
      });
      (forks ? forked_shard_ : intact_shard_) = shard.id();
    }
    ASSERT_NE(forked_shard_, 0);
    ASSERT_NE(intact_shard_, 0);
    FillDirectory("/d");
  }

  ErrorCode MakeDirectory(const std::string& path) {
    return Await([&](auto done) { client_->Mkdir(path, {}, done); });
  }

  Status RequestMigration(ShardId destination, const std::string& path) {
    pb::ControlRequest request;
    request.mutable_migrate()->set_path(path);
    request.mutable_migrate()->set_destination(destination);
    const Status status = cluster_->ControlAt(witness_index_, request).status();
    simulator_.RunFor(2s);
    return status;
  }

  void MigrateDirectory(ShardId destination, const std::string& path = "/d") {
    ASSERT_EQ(RequestMigration(destination, path).code(), ErrorCode::kOk);
  }

  void EraseChanges(absl::FunctionRef<void()> change_cluster) {
    LoseMapChanges(2, /*are_others_running=*/true, change_cluster);
    StartNodes(fork_indexes_);
    ReplaceClient();
  }

  void EraseMigration(ShardId source, ShardId destination) {
    MigrateDirectory(source);
    EraseChanges([&] { MigrateDirectory(destination); });
  }

  void EmptyDivergedNodes() {
    for (const size_t index : other_indexes_) {
      if (std::ranges::none_of(cluster_->FindMember(index)->replicas().host().GetGroupStatuses(),
                               &raft::GroupStatus::has_diverged)) {
        continue;
      }
      ReplaceWithEmptyNodes({index});
      simulator_.RunFor(60s);
    }
    ReplaceClient();
  }

  void EmptyAllWitnesses() {
    StartNodes(other_indexes_);
    StartWitness();
    ReplaceWithEmptyNodes({witness_index_});
    simulator_.RunFor(60s);
    EmptyDivergedNodes();
  }

  // Returns the index of the node that has joined the lost history. Its shard has the same number.
  size_t EraseNewShard(absl::FunctionRef<void(ShardId)> fill_shard) {
    size_t joined_index = 0;
    EraseChanges([&] {
      joined_index = cluster_->AddNode();
      simulator_.RunFor(10s);
      fill_shard(cluster_->GetNodeCount());
    });
    return joined_index;
  }

  void ExpectDispute(const std::string& path, pb::OwnershipDispute::Kind kind,
                     const std::vector<ShardId>& shards) {
    const pb::StatusReply status = GetStatus();
    EXPECT_FALSE(status.settled());
    ASSERT_EQ(status.disputes_size(), 1) << status.DebugString();
    EXPECT_EQ(status.disputes(0).path(), path);
    EXPECT_EQ(status.disputes(0).kind(), kind);
    EXPECT_THAT(status.disputes(0).shards(), testing::UnorderedElementsAreArray(shards));
    EXPECT_THAT(status.warnings(), Contains(HasSubstr(fmt::format("\"{}\" are refused", path))));
    EXPECT_EQ(Lookup(path + "/0"), ErrorCode::kUnavailable);
    EXPECT_EQ(Create(path + "/refused"), ErrorCode::kOutcomeUnknown);
    ExpectFilledDirectory("/data");
  }

  int64_t GetIssueTimeLeadUs(ShardId shard) {
    pb::RouteUpdate update;
    cluster_->FindMember(GetLeaderIndex(shard))->map_copy().AddLocations(shard, update);
    return update.issue_time_us() - simulator_.Now().time_since_epoch() / 1us;
  }

  void ReconcileShard(ShardId shard) {
    SimulatedRecovery access(simulator_, *cluster_);
    const int64_t lead_us = GetIssueTimeLeadUs(shard);
    const auto shards = recovery::TakeDisputedShardsOffline(access, {shard});
    ASSERT_TRUE(shards.ok()) << shards.status().ToString();
    ASSERT_THAT(*shards, testing::ElementsAre(shard));
    recovery::ReconciliationReport report;
    const Status status = recovery::Reconcile(access, /*accepts_freed_data=*/false, report);
    ASSERT_TRUE(status.ok()) << status.ToString();
    ASSERT_TRUE(recovery::WaitForEndOfDisputes(access).ok()) << GetStatus().DebugString();
    simulator_.RunFor(1s);  // The map reaches the other nodes.
    ASSERT_TRUE(cluster_->WaitUntilSettled()) << GetStatus().DebugString();
    ExpectFilledDirectory("/data");
    // A jump would shorten the garbage delay.
    EXPECT_NEAR(GetIssueTimeLeadUs(shard), lead_us, 2'000'000);
  }

  // Returns the paths of all shards, with "/lost" for "/lost+found-ID". Expects distinct ids.
  std::vector<std::string> ListAllPaths() {
    IdsByPath entries;
    for (ShardId shard = GetStatus().shards_size(); shard >= kFirstShard; --shard) {
      const LocalReplicas& replicas = cluster_->FindMember(GetLeaderIndex(shard))->replicas();
      CollectEntries(replicas.FindReplica(shard)->state(), entries);
    }
    std::set<EntryId> ids;
    std::vector<std::string> paths;
    for (const auto& [path, id] : entries) {
      EXPECT_TRUE(ids.insert(id).second) << path;
      EXPECT_EQ(Lookup(path), ErrorCode::kOk) << path;
      const size_t end = std::min(path.find('/', 1), path.size());
      paths.push_back(path.starts_with("/lost+found-") ? "/lost" + path.substr(end) : path);
    }
    return paths;
  }

  EntryId GetEntryId(const std::string& path) {
    EntryId id = 0;
    const auto start_lookup = [&](auto done) {
      client_->Lookup(path, {}, [&id, done](const auto& entry) {
        if (entry.ok()) id = entry->id;
        done(entry);
      });
    };
    EXPECT_EQ(Await(start_lookup), ErrorCode::kOk) << path;
    return id;
  }

  // The lost history creates /d/old and its file on the rolled-back shard, which has /other too.
  void EraseCreatesAndMigration() {
    ASSERT_EQ(MakeDirectory("/other"), ErrorCode::kOk);
    MigrateDirectory(forked_shard_, "/other");
    MigrateDirectory(forked_shard_);
    EraseChanges([&] {
      ASSERT_EQ(MakeDirectory("/d/old"), ErrorCode::kOk);
      ASSERT_EQ(Create("/d/old/file"), ErrorCode::kOk);
      MigrateDirectory(intact_shard_);
    });
    EmptyAllWitnesses();
  }

  // Leaves two empty directories with one id, and no dispute: /other/old on the intact shard, and
  // /d/new on the rolled-back one.
  void ReissueDirectoryId() {
    ASSERT_EQ(MakeDirectory("/other"), ErrorCode::kOk);
    MigrateDirectory(intact_shard_, "/other");
    MigrateDirectory(forked_shard_);
    EraseChanges([&] {
      ASSERT_EQ(MakeDirectory("/d/old"), ErrorCode::kOk);
      MigrateDirectory(intact_shard_);
      ASSERT_EQ(Await([&](auto done) { client_->Rename("/d/old", "/other/old", {}, done); }),
                ErrorCode::kOk);
      MigrateDirectory(forked_shard_);
    });
    EmptyAllWitnesses();
    ASSERT_THAT(GetStatus().disputes(), testing::IsEmpty());
    ASSERT_EQ(MakeDirectory("/d/new"), ErrorCode::kOk);
  }

  void ExpectNewDirectoryToStaySeparate() {
    ASSERT_EQ(MakeDirectory("/other/new"), ErrorCode::kOk);
    MigrateDirectory(intact_shard_, "/other");
    EXPECT_EQ(Lookup("/other/new/file"), ErrorCode::kNotFound);
  }

  void ExpectLayoutChangesToBeRefused(const std::string& path, ShardId destination) {
    std::vector<pb::ControlRequest> requests(2);
    requests[0].mutable_migrate()->set_path(path);
    requests[0].mutable_migrate()->set_destination(destination);
    requests[1].mutable_split()->set_path(path);
    requests[1].mutable_split()->set_fragment_count(7);
    for (const pb::ControlRequest& request : requests) {
      ASSERT_THAT(cluster_->Control(request).status().message(), HasSubstr("are disputed"))
          << request.DebugString();
    }
  }

  // Each entry of the kept history gets the id of one that the lost history has created.
  void CreateEntriesWithEqualIds() {
    ASSERT_EQ(MakeDirectory("/other"), ErrorCode::kOk);
    MigrateDirectory(forked_shard_, "/other");
    MigrateDirectory(forked_shard_);
    EraseChanges([&] {
      for (const char* name : {"/d/a", "/d/b", "/d/c"}) ASSERT_EQ(Create(name), ErrorCode::kOk);
      ASSERT_EQ(MakeDirectory("/d/e"), ErrorCode::kOk);
      ASSERT_EQ(Create("/d/e/f"), ErrorCode::kOk);
      MigrateDirectory(intact_shard_);
    });
    ASSERT_EQ(Create("/d/kept"), ErrorCode::kOk);
    ASSERT_EQ(Create("/other/file"), ErrorCode::kOk);
    ASSERT_EQ(MakeDirectory("/other/empty"), ErrorCode::kOk);
    ASSERT_EQ(MakeDirectory("/other/directory"), ErrorCode::kOk);
    ASSERT_EQ(Create("/other/directory/file"), ErrorCode::kOk);
    EmptyAllWitnesses();
    ExpectDispute("/d", pb::OwnershipDispute::SEVERAL_OWNERS, {forked_shard_, intact_shard_});
  }

  ShardId forked_shard_ = 0;
  ShardId intact_shard_ = 0;
};

TEST_P(ErasedMigrationTest, NoLookupMissesAWriteSinceTheRollback) {
  EraseMigration(forked_shard_, intact_shard_);
  ASSERT_EQ(Create("/d/kept"), ErrorCode::kOk);
  StartNodes(other_indexes_);
  StartWitness();
  KillNodes({witness_index_});
  cluster_->GetMachine(witness_index_).GetDisk().Erase();
  cluster_->StartNode(witness_index_);
  const auto has_kept_map = [&](size_t index) {
    return GetMapTermAt(index) == GetMapTermAt(fork_indexes_[0]);
  };
  ASSERT_TRUE(
      simulator_.RunUntil([&] { return std::ranges::all_of(other_indexes_, has_kept_map); }, 60s));
  for (int count = 0; count < 20; ++count) {
    ReplaceClient();
    ASSERT_EQ(Lookup("/d/kept"), ErrorCode::kUnavailable) << count;
    simulator_.RunFor(100ms);
  }
}

TEST_P(ErasedMigrationTest, NoShardIsReconciledBesideAWitness) {
  EraseMigration(forked_shard_, intact_shard_);
  ASSERT_EQ(Create("/d/kept"), ErrorCode::kOk);
  StartNodes(other_indexes_);
  StartWitness();
  ReplaceWithEmptyNodes({witness_index_});
  simulator_.RunFor(60s);
  SimulatedRecovery access(simulator_, *cluster_);
  EXPECT_THAT(recovery::TakeDisputedShardsOffline(access, {intact_shard_}).status().message(),
              HasSubstr("first choose a history"));
}

TEST_P(ErasedMigrationTest, RecoveryOfTheRolledBackShardLosesNoEntry) {
  ASSERT_NO_FATAL_FAILURE(CreateEntriesWithEqualIds());
  ASSERT_NO_FATAL_FAILURE(ReconcileShard(forked_shard_));
  ExpectFilledDirectory("/d");
  const std::vector<std::string> paths = ListAllPaths();
  EXPECT_THAT(paths, testing::IsSupersetOf({"/lost/d/kept", "/other/file", "/other/empty",
                                            "/other/directory/file", "/d/a", "/d/e/f"}));
  EXPECT_THAT(paths, testing::Not(Contains("/lost/d/0")));
  EXPECT_EQ(Create("/other/new"), ErrorCode::kOk);
}

TEST_P(ErasedMigrationTest, RecoveryOfTheIntactShardKeepsThePathsOfTheRolledBackOne) {
  ASSERT_NO_FATAL_FAILURE(CreateEntriesWithEqualIds());
  ASSERT_NO_FATAL_FAILURE(ReconcileShard(intact_shard_));
  ExpectFilledDirectory("/d");
  EXPECT_THAT(ListAllPaths(),
              testing::IsSupersetOf({"/d/kept", "/other/file", "/other/empty",
                                     "/other/directory/file", "/lost/d/a", "/lost/d/e/f"}));
}

TEST_P(ErasedMigrationTest, RolledBackShardReissuesNoIdAfterTheRecoveryOfTheIntactOne) {
  ASSERT_NO_FATAL_FAILURE(EraseCreatesAndMigration());
  ASSERT_NO_FATAL_FAILURE(ReconcileShard(intact_shard_));
  ASSERT_NO_FATAL_FAILURE(ExpectNewDirectoryToStaySeparate());
  EXPECT_THAT(ListAllPaths(), Contains("/lost/d/old/file"));
}

TEST_P(ErasedMigrationTest, RolledBackShardReissuesNoIdAfterItsOwnRecovery) {
  ASSERT_NO_FATAL_FAILURE(EraseCreatesAndMigration());
  ASSERT_NO_FATAL_FAILURE(ReconcileShard(forked_shard_));
  ASSERT_NO_FATAL_FAILURE(ExpectNewDirectoryToStaySeparate());
  EXPECT_THAT(ListAllPaths(), Contains("/d/old/file"));
}

// An expected failure, for the known issues in README.md.
TEST_P(ErasedMigrationTest, KnownIssueRollbackWithoutADisputeReissuesNoId) {
  ASSERT_NO_FATAL_FAILURE(ReissueDirectoryId());
  const EntryId lost_id = GetEntryId("/other/old");
  const EntryId new_id = GetEntryId("/d/new");
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(new_id, lost_id), "lost_id");
}

TEST_P(ErasedMigrationTest, MigrationOfAReissuedIdIsRefused) {
  ASSERT_NO_FATAL_FAILURE(ReissueDirectoryId());
  ASSERT_EQ(Create("/other/old/old_file"), ErrorCode::kOk);
  ASSERT_EQ(Create("/d/new/new_file"), ErrorCode::kOk);
  for (const char* path : {"/d", "/d/new"}) {
    const Status status = RequestMigration(intact_shard_, path);
    EXPECT_EQ(status.code(), ErrorCode::kExists) << path;
    EXPECT_THAT(status.message(), HasSubstr("already has a directory with the id"));
    EXPECT_EQ(Lookup("/d/new/old_file"), ErrorCode::kNotFound) << path;
    EXPECT_EQ(Lookup("/other/old/new_file"), ErrorCode::kNotFound) << path;
    EXPECT_EQ(Lookup("/d/new/new_file"), ErrorCode::kOk) << path;
    EXPECT_EQ(Lookup("/other/old/old_file"), ErrorCode::kOk) << path;
  }
  // The directory is now a boundary, so its parent migrates without it.
  MigrateDirectory(intact_shard_);
  ExpectFilledDirectory("/d");
}

// Two partitions with one id would abort the destination's nodes.
TEST_P(ErasedMigrationTest, MigrationToAnEmptyBoundaryWithItsIdIsRefused) {
  ASSERT_NO_FATAL_FAILURE(ReissueDirectoryId());
  MigrateDirectory(intact_shard_, "/other/old");
  ASSERT_EQ(Create("/d/new/new_file"), ErrorCode::kOk);
  EXPECT_EQ(RequestMigration(intact_shard_, "/d/new").code(), ErrorCode::kExists);
  EXPECT_EQ(Lookup("/other/old/new_file"), ErrorCode::kNotFound);
  EXPECT_EQ(Lookup("/d/new/new_file"), ErrorCode::kOk);
}

// An expected failure, for the known issues in README.md.
TEST_P(ErasedMigrationTest, KnownIssueEmptyDirectoryWithAReissuedIdStaysSeparate) {
  ASSERT_NO_FATAL_FAILURE(ReissueDirectoryId());
  ASSERT_EQ(Create("/d/new/new_file"), ErrorCode::kOk);
  MigrateDirectory(intact_shard_);
  const ErrorCode lookup_error = Lookup("/other/old/new_file");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lookup_error, ErrorCode::kNotFound), "lookup_error");
}

TEST_P(ErasedMigrationTest, LayoutOfADisputedDirectoryCannotChange) {
  ASSERT_NO_FATAL_FAILURE(CreateEntriesWithEqualIds());
  ASSERT_NO_FATAL_FAILURE(ExpectLayoutChangesToBeRefused("/d", forked_shard_));
  // It has ids of the other copy of /d.
  ASSERT_NO_FATAL_FAILURE(ExpectLayoutChangesToBeRefused("/other", intact_shard_));
  ASSERT_NO_FATAL_FAILURE(ReconcileShard(intact_shard_));
  MigrateDirectory(intact_shard_);
  MigrateDirectory(intact_shard_, "/other");
  EXPECT_THAT(ListAllPaths(), testing::IsSupersetOf({"/d/kept", "/lost/d/e/f"}));
}

TEST_P(ErasedMigrationTest, DisputeStopsOnlyTheMigrationsThatAffectIt) {
  std::vector<ShardId> other_shards;
  for (ShardId shard = kFirstShard; shard <= 7; ++shard) {
    if (shard != forked_shard_ && shard != intact_shard_) other_shards.push_back(shard);
  }
  FillDirectory("/unrelated");
  MigrateDirectory(other_shards[0], "/unrelated");
  FillDirectory("/d/child");
  MigrateDirectory(forked_shard_);
  EraseChanges([&] { MigrateDirectory(intact_shard_, "/d/child"); });
  EmptyAllWitnesses();
  ASSERT_NO_FATAL_FAILURE(
      ExpectDispute("/d/child", pb::OwnershipDispute::NO_ENTRY, {intact_shard_}));
  ASSERT_NO_FATAL_FAILURE(ExpectLayoutChangesToBeRefused("/d/child", forked_shard_));
  ASSERT_NO_FATAL_FAILURE(ExpectLayoutChangesToBeRefused("/d", other_shards[0]));
  ASSERT_NO_FATAL_FAILURE(ExpectLayoutChangesToBeRefused("/unrelated", intact_shard_));
  MigrateDirectory(other_shards[1], "/unrelated");
  ExpectFilledDirectory("/unrelated");
}

TEST_P(ErasedMigrationTest, DirectoryWithoutAnOwnerIsReportedAndGetsOne) {
  EraseMigration(intact_shard_, forked_shard_);
  EmptyAllWitnesses();
  ASSERT_NO_FATAL_FAILURE(ExpectDispute("/d", pb::OwnershipDispute::NO_OWNER, {kFirstShard}));
  ASSERT_NO_FATAL_FAILURE(ReconcileShard(kFirstShard));
  EXPECT_EQ(Create("/d/new"), ErrorCode::kOk);
}

// The rolled-back shard has the directory inside a partition, so no routes overlap.
TEST_P(ErasedMigrationTest, ErasedSplitIsDisputed) {
  FillDirectory("/d/child");
  MigrateDirectory(forked_shard_);
  EraseChanges([&] { MigrateDirectory(intact_shard_, "/d/child"); });
  ASSERT_EQ(Create("/d/child/kept"), ErrorCode::kOk);
  EmptyAllWitnesses();
  ASSERT_NO_FATAL_FAILURE(
      ExpectDispute("/d/child", pb::OwnershipDispute::NO_ENTRY, {intact_shard_}));
  ExpectFilledDirectory("/d");
  EXPECT_EQ(Await([&](auto done) { client_->Rename("/d", "/e", {}, done); }),
            ErrorCode::kOutcomeUnknown);
  ASSERT_NO_FATAL_FAILURE(ReconcileShard(intact_shard_));
  ExpectFilledDirectory("/d/child");
  EXPECT_THAT(ListAllPaths(), Contains("/d/child/kept"));
}

TEST_P(ErasedMigrationTest, RollbackWithoutAMigrationIsNotDisputed) {
  MigrateDirectory(forked_shard_);
  EraseChanges([&] { ASSERT_EQ(Create("/d/lost"), ErrorCode::kOk); });
  EmptyAllWitnesses();
  EXPECT_TRUE(GetStatus().settled());
  pb::ControlRequest request;
  request.mutable_relay()->set_shard(forked_shard_);
  request.mutable_relay()->mutable_request()->set_take_offline(true);
  EXPECT_FALSE(cluster_->Control(request, 2s).ok());
  ExpectFilledDirectory("/d");
}

// The audit runs for a minute after each conflict.
TEST_P(ErasedMigrationTest, ConcurrentMigrationsAndRenamesAreNotDisputed) {
  FillDirectory("/d/child");
  EraseChanges([] {});
  StartNodes(other_indexes_);
  StartWitness();
  ReplaceWithEmptyNodes({witness_index_});
  ASSERT_TRUE(cluster_->WaitUntilSettled());
  const ClusterMap& map = cluster_->FindMember(fork_indexes_[0])->map_copy().map();
  ASSERT_TRUE(map.settings().has_had_fork());
  ReplaceClient();
  int migration_count = 0;
  for (int step = 0; step < 300; ++step) {
    client_->Rename(step % 2 == 0 ? "/d" : "/e", step % 2 == 0 ? "/e" : "/d", {},
                    [](const auto&) {});
    for (const char* path : {"/d", "/e/child", "/d/child", "/e", "/"}) {
      pb::ControlRequest request;
      request.mutable_migrate()->set_path(path);
      request.mutable_migrate()->set_destination(kFirstShard + step % 7);
      migration_count += cluster_->Control(request).ok();
      ASSERT_THAT(map.settings().disputes(), testing::IsEmpty()) << step;
    }
  }
  EXPECT_GT(migration_count, 300);
}

TEST_P(ErasedMigrationTest, ShardOfTheLostHistoryHidesNoWrite) {
  MigrateDirectory(forked_shard_);
  const size_t joined_index = EraseNewShard([&](ShardId shard) {
    ASSERT_EQ(Create("/d/abandoned"), ErrorCode::kOk);
    MigrateDirectory(shard);
  });
  ASSERT_EQ(Create("/d/kept"), ErrorCode::kOk);
  StartNodes({joined_index});
  StartNodes(other_indexes_);
  StartWitness();
  ReplaceWithEmptyNodes({witness_index_});
  simulator_.RunFor(30s);
  ReplaceWithEmptyNodes({joined_index});
  simulator_.RunFor(60s);
  EmptyDivergedNodes();
  const ShardId lost_shard = cluster_->GetNodeCount();
  ASSERT_NO_FATAL_FAILURE(
      ExpectDispute("/d", pb::OwnershipDispute::SEVERAL_OWNERS, {forked_shard_, lost_shard}));
  ASSERT_NO_FATAL_FAILURE(ReconcileShard(lost_shard));
  EXPECT_THAT(ListAllPaths(), testing::IsSupersetOf({"/d/kept", "/lost/d/abandoned"}));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ErasedMigrationTest, GetTestSeeds());

// Disputes need feature version 7.
class ErasedMigrationBeforeUpgradeTest : public ErasedMigrationTest {
 protected:
  ErasedMigrationBeforeUpgradeTest() { newest_feature_version_ = 6; }
};

TEST_P(ErasedMigrationBeforeUpgradeTest, StatusNamesTheDirectoryWithTwoOwners) {
  EraseMigration(forked_shard_, intact_shard_);
  EmptyAllWitnesses();
  const pb::StatusReply status = GetStatus();
  EXPECT_FALSE(status.settled());
  EXPECT_THAT(status.warnings(), Contains(HasSubstr(fmt::format("shards {} and {} both own \"/d\"",
                                                                forked_shard_, intact_shard_))));
}

// An expected failure, for the known issues in README.md.
TEST_P(ErasedMigrationBeforeUpgradeTest, KnownIssueNoLookupMissesAWriteSinceTheRollback) {
  EraseMigration(forked_shard_, intact_shard_);
  ASSERT_EQ(Create("/d/kept"), ErrorCode::kOk);
  EmptyAllWitnesses();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(Lookup("/d/kept"), ErrorCode::kNotFound), "/d/kept");
}

INSTANTIATE_TEST_SUITE_P(Seeds, ErasedMigrationBeforeUpgradeTest, GetTestSeeds());

// Only the lost history has created the last shard, and one of its replicas remains.
class AbandonedShardTest : public ErasedMigrationTest {
 protected:
  void SetUp() override {}

  void AbandonShard(size_t node_count, NodeId witness, bool has_entries) {
    StartClusterWithData(node_count, /*replica_count=*/3);
    AssignRoles(witness, witness % 3 + 1, (witness + 1) % 3 + 1);
    FillDirectory("/d");
    const size_t joined_index = EraseNewShard([&](ShardId shard) {
      if (has_entries) MigrateDirectory(shard);
    });
    StartNodes({joined_index});
    StartNodes(other_indexes_);
    StartWitness();
    ReplaceWithEmptyNodes({witness_index_});
    simulator_.RunFor(30s);
    EmptyDivergedNodes();
    ReplaceWithEmptyNodes({joined_index});
    simulator_.RunFor(30s);
  }

  void ExpectSettledCluster() {
    ASSERT_TRUE(cluster_->WaitUntilSettled()) << GetStatus().DebugString();
    EXPECT_THAT(GetStatus().warnings(), testing::Not(Contains(HasSubstr("conflict"))));
    ReplaceClient();
    ExpectFilledDirectory("/d");
    ExpectFilledDirectory("/data");
  }
};

TEST_P(AbandonedShardTest, EmptyReplicaDoesNotDisturbTheNewShard) {
  AbandonShard(/*node_count=*/7, /*witness=*/2, /*has_entries=*/false);
  ExpectSettledCluster();
}

TEST_P(AbandonedShardTest, LastCopyOfADirectoryIsRecovered) {
  AbandonShard(/*node_count=*/7, /*witness=*/2, /*has_entries=*/true);
  SimulatedRecovery access(simulator_, *cluster_);
  ASSERT_THAT(access.ListLeaderlessGroups(), testing::ElementsAre(8));
  const Status status = access.RecoverAll();
  ASSERT_TRUE(status.ok()) << status.ToString();
  simulator_.RunFor(2s);
  ExpectSettledCluster();
}

INSTANTIATE_TEST_SUITE_P(Seeds, AbandonedShardTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
