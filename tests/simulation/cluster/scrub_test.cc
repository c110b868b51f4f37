#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "raft/hosting/file_repairer.h"
#include "shard/state/shard_state.h"
#include "simulation/cluster/cluster_fixture.h"
#include "storage/node_file_names.h"

namespace ridgeway::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::StartsWith;

constexpr Duration kScrubInterval = 2s;

class ScrubTest : public ClusterFixture {
 protected:
  void StartEmptyCluster(Duration scrub_interval, size_t node_count, size_t domain_count) {
    StartCluster(
        {.node_count = node_count,
         .domain_count = domain_count,
         .configure_node = [=, version = newest_feature_version_](size_t, NodeOptions& options) {
           options.feature_versions.newest = version;
           options.scrub_interval = scrub_interval;
           options.raft.min_snapshot_log_bytes = 4 << 10;
           options.log.segment_bytes = 256 << 10;
         }});
  }

  // Each shard gets a snapshot, and later entries in the log.
  void StartFilledCluster(Duration scrub_interval = 1h, size_t node_count = 3,
                          size_t domain_count = 0) {
    StartEmptyCluster(scrub_interval, node_count, domain_count);
    FillAllShards("/a");
    FillAllShards("/b");
    ASSERT_TRUE(cluster_->WaitUntilSettled());
    simulator_.RunFor(2s);  // Empties the entry caches.
    ASSERT_THAT(ListFiles(0), Contains("snapshot-1"));
  }

  Disk& GetDisk(size_t index) { return cluster_->GetMachine(index).GetDisk(); }
  NodeMetrics GetMetrics(size_t index) { return cluster_->FindMember(index)->GetMetrics(); }

  std::vector<std::string> ListFiles(size_t index, std::string_view prefix = {}) {
    std::vector<std::string> names = *GetDisk(index).ListFiles();
    std::erase_if(names,
                  [&](auto& name) { return !IsNodeFileName(name) || !name.starts_with(prefix); });
    return names;
  }

  std::unique_ptr<File> OpenFile(size_t index, const std::string& name) {
    return *GetDisk(index).Open(name, FileSystem::OpenMode::kExisting);
  }

  // Offset 17 is covered by a checksum in each kind of file.
  void FlipBits(size_t index, std::string_view prefix = {}) {
    for (const std::string& name : ListFiles(index, prefix)) {
      if (*OpenFile(index, name)->GetSize() > 0) GetDisk(index).FlipBit(name, 17);
    }
  }

  void ReplaceWithCopy(size_t index, const std::string& name) {
    const std::unique_ptr<File> file = OpenFile(index, name);
    const auto copy = GetDisk(index).Open("copy", FileSystem::OpenMode::kCreateOrTruncate);
    ASSERT_TRUE((*copy)->Write(0, *file->Read(0, *file->GetSize())).ok());
    ASSERT_TRUE((*copy)->Sync().ok());
    ASSERT_TRUE(GetDisk(index).Rename("copy", name).ok());
    ASSERT_TRUE(GetDisk(index).SyncDirectory().ok());
  }

  pb::ScrubReply PollScrub(size_t index) {
    pb::ControlRequest request;
    request.mutable_scrub()->set_id(request_id_);
    const Result<pb::ControlReply> reply = cluster_->ControlAt(index, request);
    EXPECT_TRUE(reply.ok()) << reply.status().ToString();
    return reply.ok() ? reply->scrub() : pb::ScrubReply();
  }

  // Returns the last reply, once the node has no known damage or after `timeout`.
  pb::ScrubReply ScrubNode(size_t index, Duration timeout = 10s) {
    ++request_id_;
    pb::ScrubReply reply = PollScrub(index);
    for (; timeout > 0s && (!reply.is_complete() || reply.damage().damaged_file_count() > 0);
         timeout -= 10ms) {
      simulator_.RunFor(10ms);
      reply = PollScrub(index);
    }
    EXPECT_TRUE(reply.is_complete());
    return reply;
  }

  void ExpectRepair(size_t index) {
    const pb::ScrubReply reply = ScrubNode(index);
    EXPECT_THAT(reply.damage().damaged_files(), IsEmpty());
    EXPECT_THAT(reply.damage().mismatched_groups(), IsEmpty());
    EXPECT_TRUE(reply.damage().has_recent_repair());
  }

  void RestartNode(size_t index) {
    cluster_->GetMachine(index).LosePower();
    cluster_->StartNode(index);
  }

  void CorruptState(size_t index) {
    const Replica& replica = *cluster_->FindMember(index)->replicas().FindReplica(kFirstShard);
    const_cast<ShardState&>(replica.state()).counters.set_merges(1 << 20);
  }

  void RequestComparison(size_t index) {
    pb::ControlRequest request;
    request.mutable_scrub()->add_compared_groups(kFirstShard);
    ASSERT_TRUE(cluster_->ControlAt(index, request).ok());
  }

  bool IsMismatched(size_t index) {
    return !GetMetrics(index).disk_damage.mismatched_groups().empty();
  }

  bool AnswersLookup(size_t index) {
    const Result<ReceivedReply> reply =
        cluster_->Send(index, kFirstShard, {.operation = Operation::kLookup, .path = "/a"}, 2s);
    return reply.ok() && reply->disposition == Disposition::kAnswered &&
           reply->error == ErrorCode::kOk;
  }

  void ExpectPowerLossOfAllNodesLosesNothing() {
    const size_t node_count = cluster_->GetNodeCount();
    std::vector<NodeId> ids;
    for (size_t index = 0; index < node_count; ++index) {
      ids.push_back(GetId(index));
      cluster_->GetMachine(index).LosePower();
    }
    for (size_t index = 0; index < node_count; ++index) {
      cluster_->StartNode(index);
      ASSERT_NE(cluster_->FindMember(index), nullptr);
      EXPECT_EQ(GetId(index), ids[index]);
    }
    ExpectFilledDirectory("/a");
    ExpectFilledDirectory("/b");
    for (size_t index = 0; index < node_count; ++index) {
      EXPECT_FALSE(ScrubNode(index).damage().has_recent_repair());
    }
  }

  void CreateFilesWithManyLocations(int file_count) {
    for (int index = 0; index < file_count; ++index) {
      CreateOptions options;
      for (int count = 0; count < 500; ++count)
        options.locations.push_back({1, simulator_.GetRandom().Generate()});
      const std::string path = fmt::format("/{}", index);
      ASSERT_EQ(Await([&](auto done) { client_->Create(path, options, done); }), ErrorCode::kOk);
    }
  }

  // Replaces the cluster with one whose first shard has /file and no snapshot. Returns that shard's
  // snapshot of the former cluster, which lies beyond the log.
  std::string ReplaceClusterAndKeepSnapshot(const std::string& name = "snapshot-1") {
    std::string contents = *OpenFile(0, name)->Read(0, *OpenFile(0, name)->GetSize());
    for (size_t index = 0; index < 3; ++index) cluster_->GetMachine(index).Kill();
    StartCluster({});
    EXPECT_EQ(Create("/file"), ErrorCode::kOk);
    return contents;
  }

  std::string StartClusterAndCreateForeignSnapshot() {
    StartFilledCluster();
    return ReplaceClusterAndKeepSnapshot();
  }

  std::string StartClusterAndCreateEmptyForeignSnapshot() {
    StartEmptyCluster(1h, /*node_count=*/3, /*domain_count=*/0);
    for (int count = 0; count < 200; ++count) EXPECT_EQ(Create("/a/b"), ErrorCode::kNotFound);
    simulator_.RunFor(5s);
    return ReplaceClusterAndKeepSnapshot();
  }

  void RestartWithAddedSnapshot(const std::string& contents,
                                const std::string& name = "snapshot-1") {
    StopAllNodes();
    AddSnapshotToEachNode(contents, name);
    for (size_t index = 0; index < 3; ++index) cluster_->StartNode(index);
  }

  void ExpectStartToRefuseSnapshot(const std::string& contents) {
    RestartWithAddedSnapshot(contents);
    EXPECT_EQ(Lookup("/file"), ErrorCode::kOk);
    EXPECT_EQ(Lookup("/a"), ErrorCode::kNotFound);
  }

  void AddSnapshotToEachNode(const std::string& contents, const std::string& name = "snapshot-1") {
    for (size_t index = 0; index < 3; ++index) {
      ASSERT_THAT(ListFiles(index, name), IsEmpty());
      const auto file = GetDisk(index).Open(name, FileSystem::OpenMode::kCreateOrTruncate);
      ASSERT_TRUE((*file)->Write(0, contents).ok() && (*file)->Sync().ok());
      ASSERT_TRUE(GetDisk(index).SyncDirectory().ok());
    }
  }

  void StopAllNodes() {
    for (size_t index = 0; index < cluster_->GetNodeCount(); ++index) cluster_->StopNode(index);
    for (size_t index = 0; index < cluster_->GetNodeCount(); ++index) {
      ASSERT_TRUE(
          simulator_.RunUntil([&] { return !cluster_->GetMachine(index).IsRunning(); }, 15s));
    }
  }

  // Keeps one create in flight until `is_writing_` is false.
  void StartWriter() {
    const std::string path = "/a/load-" + std::to_string(++write_count_);
    client_->Create(path, {}, [this, path](const auto& result) {
      EXPECT_TRUE(result.ok());
      written_paths_.push_back(path);
      if (is_writing_) StartWriter();
    });
  }

  uint32_t newest_feature_version_ = kFeatureVersion;  // Of StartEmptyCluster.
  uint64_t request_id_ = 0;
  bool is_writing_ = true;
  size_t write_count_ = 0;
  std::vector<std::string> written_paths_;
};

TEST_P(ScrubTest, PeriodicPassRepairsEveryFileOfEveryNode) {
  StartFilledCluster(kScrubInterval);
  for (size_t index = 0; index < 3; ++index) FlipBits(index);
  simulator_.RunFor(3 * kScrubInterval);
  EXPECT_THAT(GetStatus().warnings(), Contains(HasSubstr("check their disks: 1, 2, 3")));
  EXPECT_LE(GetMetrics(0).scrub_age, 2 * kScrubInterval);
  ExpectPowerLossOfAllNodesLosesNothing();
}

TEST_P(ScrubTest, RepairsRemovedAndTruncatedFiles) {
  StartFilledCluster();
  for (const bool removes : {true, false}) {
    for (size_t index = 0; index < 3; ++index) {
      for (const std::string& name : ListFiles(index)) {
        const std::unique_ptr<File> file = OpenFile(index, name);
        ASSERT_TRUE(
            (removes ? GetDisk(index).Remove(name) : file->Truncate(*file->GetSize() / 2)).ok());
      }
    }
    for (size_t index = 0; index < 3; ++index) ExpectRepair(index);
    ExpectPowerLossOfAllNodesLosesNothing();
  }
}

TEST_P(ScrubTest, UnreadableSegmentIsRemoved) {
  StartFilledCluster();
  const std::string name = ListFiles(0, "log-").front();
  GetDisk(0).GetConditions().unreadable_names = {name};
  ExpectRepair(0);
  simulator_.RunFor(100ms);
  EXPECT_THAT(ListFiles(0), Not(Contains(name)));
  ExpectPowerLossOfAllNodesLosesNothing();
}

TEST_P(ScrubTest, OnlyNodeRepairsItsFiles) {
  StartFilledCluster(1h, /*node_count=*/1);
  FlipBits(0);
  ExpectRepair(0);
  ExpectPowerLossOfAllNodesLosesNothing();
}

// The passes overlap the rotation, packing and recycling of segments, and new snapshots.
TEST_P(ScrubTest, FindsNoDamageInFilesThatAreBeingReplaced) {
  StartFilledCluster(/*scrub_interval=*/100ms);
  for (int count = 0; count < 4; ++count) StartWriter();
  simulator_.RunFor(3s);
  for (size_t index = 0; index < 3; ++index) EXPECT_LT(GetMetrics(index).scrub_age, 1s);
  EXPECT_THAT(GetStatus().warnings(), IsEmpty());
  is_writing_ = false;
  simulator_.RunFor(1s);
}

TEST_P(ScrubTest, RepairsUnderWrites) {
  StartFilledCluster();
  for (int count = 0; count < 4; ++count) StartWriter();
  for (int round = 0; round < 2; ++round) {
    for (size_t index = 0; index < 3; ++index) FlipBits(index);
    for (size_t index = 0; index < 3; ++index) ExpectRepair(index);
  }
  is_writing_ = false;
  ExpectPowerLossOfAllNodesLosesNothing();
  for (const std::string& path : std::vector(written_paths_))
    ASSERT_EQ(Lookup(path), ErrorCode::kOk);
}

// No snapshot can cover the uncommitted entry, and no peer can confirm the state.
TEST_P(ScrubTest, NodeWithoutPeersKeepsItsTermAndItsUncommittedEntries) {
  StartFilledCluster();
  ASSERT_EQ(Create("/committed"), ErrorCode::kOk);
  const size_t leader = GetLeaderIndex(kFirstShard);
  for (size_t offset : {1, 2}) cluster_->GetMachine((leader + offset) % 3).LosePower();
  client_->Create("/uncommitted", {}, [](const auto&) {});
  simulator_.RunFor(2s);
  const raft::GroupStatus before = GetMetrics(leader).groups.at(kFirstShard).raft;
  ASSERT_GT(before.last_index, before.commit_index);

  FlipBits(leader);
  ExpectRepair(leader);
  RestartNode(leader);
  ASSERT_NE(cluster_->FindMember(leader), nullptr);
  const raft::GroupStatus after = GetMetrics(leader).groups.at(kFirstShard).raft;
  EXPECT_EQ(after.last_index, before.last_index);
  EXPECT_EQ(after.term, before.term);
  // A disk that counted as a copy would not make a majority with one other node.
  cluster_->StartNode((leader + 1) % 3);
  ExpectFilledDirectory("/a");
}

// A node that restarts with a damaged log joins under a new id, and its peers rebuild it.
TEST_P(ScrubTest, PowerLossDuringTheRepairOfAllReplicasLosesNothing) {
  StartFilledCluster();
  for (const Duration delay : {5ms, 30ms, 120ms, 250ms, 400ms}) {
    ++request_id_;
    for (size_t index = 0; index < 3; ++index) {
      FlipBits(index, "log-");
      FlipBits(index, "snapshot-");
      PollScrub(index);
    }
    simulator_.RunFor(delay);
    RestartNode((GetParam() + delay / 1ms) % 3);
    simulator_.RunFor(1s);
    ASSERT_TRUE(cluster_->WaitUntilSettled()) << GetStatus().DebugString();
    ExpectPowerLossOfAllNodesLosesNothing();
    ASSERT_TRUE(cluster_->WaitUntilSettled());
  }
}

TEST_P(ScrubTest, DamageIsReportedUntilTheDiskHasSpaceForTheRepair) {
  StartFilledCluster();
  GetDisk(0).GetConditions().capacity_bytes = GetDisk(0).GetUsedBytes() / 100;
  FlipBits(0);
  EXPECT_GT(ScrubNode(0, 3s).damage().damaged_file_count(), 0);
  const pb::StatusReply status = GetStatus();
  EXPECT_FALSE(status.settled());
  EXPECT_THAT(status.warnings(), Contains(StartsWith("node 1 has damaged files")));
  EXPECT_THAT(status.warnings(), Contains(HasSubstr("the last attempt failed with no_space")));
  GetDisk(0).GetConditions() = {};
  ASSERT_TRUE(cluster_->WaitUntilSettled()) << GetStatus().DebugString();
  ExpectPowerLossOfAllNodesLosesNothing();
}

// At the stop, the periodic pass of each node has reached only some of its damaged files.
TEST_P(ScrubTest, GracefulStopRepairsAllFilesOnceAnyDamageIsKnown) {
  StartFilledCluster(kScrubInterval);
  for (size_t index = 0; index < 3; ++index) {
    FlipBits(index);
    ASSERT_TRUE(simulator_.RunUntil([&] { return GetMetrics(index).repaired_file_count > 0; }, 5s));
    const NodeId id = GetId(index);
    cluster_->StopNode(index);
    ASSERT_TRUE(simulator_.RunUntil([&] { return !cluster_->GetMachine(index).IsRunning(); }, 15s));
    cluster_->StartNode(index);
    ASSERT_NE(cluster_->FindMember(index), nullptr);
    EXPECT_EQ(GetId(index), id);
    EXPECT_FALSE(ScrubNode(index).damage().has_recent_repair());
  }
  ExpectPowerLossOfAllNodesLosesNothing();
}

TEST_P(ScrubTest, GracefulStopOfAllNodesRepairsDamageThatNoPassHasFound) {
  StartFilledCluster();
  for (size_t index = 0; index < 3; ++index) FlipBits(index);
  for (size_t index = 0; index < 3; ++index) cluster_->StopNode(index);
  for (size_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(simulator_.RunUntil([&] { return !cluster_->GetMachine(index).IsRunning(); }, 15s));
  }
  for (size_t index = 0; index < 3; ++index) cluster_->StartNode(index);
  ExpectFilledDirectory("/a");
  ExpectFilledDirectory("/b");
}

TEST_P(ScrubTest, CommitToAReplacedSegmentIsRepairedBeforeAnyPass) {
  StartFilledCluster();
  for (size_t index = 0; index < 3; ++index) {
    for (const std::string& name : ListFiles(index, "log-")) ReplaceWithCopy(index, name);
  }
  ASSERT_EQ(Create("/acknowledged"), ErrorCode::kOk);
  simulator_.RunFor(10s);
  ExpectPowerLossOfAllNodesLosesNothing();
  EXPECT_EQ(Lookup("/acknowledged"), ErrorCode::kOk);
}

TEST_P(ScrubTest, GracefulStopAbandonsAnImpossibleRepair) {
  StartFilledCluster();
  GetDisk(0).GetConditions().capacity_bytes = GetDisk(0).GetUsedBytes() / 100;
  FlipBits(0, "snapshot-1");
  ASSERT_GT(ScrubNode(0, 1s).damage().damaged_file_count(), 0);
  cluster_->StopNode(0);
  simulator_.RunFor(20s);
  EXPECT_TRUE(cluster_->GetMachine(0).IsRunning());
  simulator_.RunFor(7s);
  EXPECT_FALSE(cluster_->GetMachine(0).IsRunning());
  ASSERT_EQ(cluster_->GetStopErrors().size(), 1);
  EXPECT_THAT(cluster_->GetStopErrors()[0].message(),
              testing::AllOf(HasSubstr("snapshot-1"), HasSubstr("no_space")));
}

// Both the pass and the write of the snapshot take longer than the timeout for their progress.
TEST_P(ScrubTest, GracefulStopCompletesASlowRepair) {
  StartFilledCluster(1h, /*node_count=*/1);
  CreateFilesWithManyLocations(/*file_count=*/1000);
  simulator_.RunFor(10s);
  GetDisk(0).FlipBit("snapshot-1", *OpenFile(0, "snapshot-1")->GetSize() - 20);
  GetDisk(0).GetConditions().min_latency = GetDisk(0).GetConditions().max_latency = 3s;
  cluster_->StopNode(0);
  ASSERT_TRUE(simulator_.RunUntil([&] { return !cluster_->GetMachine(0).IsRunning(); }, 1h));
  EXPECT_THAT(cluster_->GetStopErrors(), IsEmpty());
  GetDisk(0).GetConditions() = {};
  cluster_->StartNode(0);
  EXPECT_EQ(Lookup("/999"), ErrorCode::kOk);
}

TEST_P(ScrubTest, RepairsValidFilesThatAreNotItsOwn) {
  StartFilledCluster();
  const auto read_file = [this](size_t index, const std::string& name) {
    const std::unique_ptr<File> file = OpenFile(index, name);
    return *file->Read(0, *file->GetSize());
  };
  std::map<std::string, std::string> replacements;
  for (const std::string name : {"cluster-map", "cluster-map.copy"})
    replacements[name] = read_file(1, name);
  pb::ControlRequest request;
  request.mutable_set_balancer()->set_enabled(false);  // Each node then writes its whole map.
  ASSERT_TRUE(cluster_->Control(request).ok());
  simulator_.RunFor(2s);
  // The repair writes a later snapshot than node 1 has, unless the create has made one due there.
  for (int count = 0; count == 0 || read_file(0, "snapshot-1") == read_file(1, "snapshot-1");
       ++count) {
    ASSERT_LT(count, 10);
    ASSERT_EQ(Create(fmt::format("/later-{}", count)), ErrorCode::kOk);
    simulator_.RunFor(5s);
    FlipBits(0, "snapshot-1");
    ExpectRepair(0);
  }
  for (const std::string_view prefix : {"identity", "log.manifest", "snapshot-1"}) {
    for (const std::string& name : ListFiles(0, prefix)) replacements[name] = read_file(0, name);
  }
  for (const auto& [name, contents] : replacements) {
    SCOPED_TRACE(name);
    ASSERT_TRUE(read_file(1, name) != contents);
    const uint64_t repair_count = GetMetrics(1).repaired_file_count;
    const std::unique_ptr<File> file = OpenFile(1, name);
    ASSERT_TRUE(file->Truncate(0).ok() && file->Write(0, contents).ok() && file->Sync().ok());
    ExpectRepair(1);
    EXPECT_EQ(GetMetrics(1).repaired_file_count, repair_count + 1);
  }
  ExpectPowerLossOfAllNodesLosesNothing();
}

TEST_P(ScrubTest, CheckRepairsASnapshotThatWasAddedToAReplicaWithoutOne) {
  AddSnapshotToEachNode(StartClusterAndCreateForeignSnapshot());
  for (size_t index = 0; index < 3; ++index) ExpectRepair(index);
  for (size_t index = 0; index < 3; ++index) RestartNode(index);
  EXPECT_EQ(Lookup("/file"), ErrorCode::kOk);
}

TEST_P(ScrubTest, GracefulStopRepairsASnapshotThatWasAddedToAReplicaWithoutOne) {
  AddSnapshotToEachNode(StartClusterAndCreateForeignSnapshot());
  StopAllNodes();
  EXPECT_THAT(cluster_->GetStopErrors(), IsEmpty());
  for (size_t index = 0; index < 3; ++index) cluster_->StartNode(index);
  EXPECT_EQ(Lookup("/file"), ErrorCode::kOk);
}

// A periodic pass creates all its checks at its start. Machines 0 and 3 share a failure domain, so
// each drain moves the replicas to the other one.
TEST_P(ScrubTest, CheckOfARemovedReplicaDoesNotReportTheSnapshotOfItsSuccessor) {
  StartFilledCluster(1h, /*node_count=*/3, /*domain_count=*/3);
  cluster_->AddNode();
  ASSERT_TRUE(cluster_->WaitUntilSettled());
  const auto move_replicas_away_and_back = [this] {
    for (const size_t index : {0, 3}) {
      pb::ControlRequest request;
      request.mutable_drain_node()->set_node(GetId(index));
      ASSERT_TRUE(cluster_->Control(request).ok());
      const LocalReplicas& replicas = cluster_->FindMember(index)->replicas();
      ASSERT_TRUE(simulator_.RunUntil([&] { return replicas.members().empty(); }, 60s));
      request.mutable_drain_node()->set_cancel(true);
      ASSERT_TRUE(cluster_->Control(request).ok());
    }
  };
  move_replicas_away_and_back();
  std::vector<FileCheck> checks =
      cluster_->FindMember(0)->replicas().host().GetFileRepairer().CreateFileChecks();
  ASSERT_EQ(Create("/later"), ErrorCode::kOk);
  move_replicas_away_and_back();
  size_t failure_count = 0;
  for (FileCheck& check : checks) {
    Result<bool> has_more = true;
    while (has_more.ok() && *has_more) has_more = check.run_step();
    if (has_more.code() != ErrorCode::kExists) continue;
    ++failure_count;
    check.report_failure(has_more.status());
  }
  EXPECT_GT(failure_count, 0);
  EXPECT_THAT(GetMetrics(0).disk_damage.damaged_files(), IsEmpty());
}

TEST_P(ScrubTest, StartRefusesASnapshotOfAnotherCluster) {
  ExpectStartToRefuseSnapshot(StartClusterAndCreateForeignSnapshot());
}

TEST_P(ScrubTest, StartRefusesASnapshotOfAnotherClusterInTheFormatOfEarlierReleases) {
  newest_feature_version_ = 6;
  ExpectStartToRefuseSnapshot(StartClusterAndCreateForeignSnapshot());
}

// It has no keys, so only its header identifies the cluster.
TEST_P(ScrubTest, StartRefusesASnapshotOfAnotherClustersEmptyShard) {
  ExpectStartToRefuseSnapshot(StartClusterAndCreateEmptyForeignSnapshot());
}

// An expected failure, for the known issues in README.md.
TEST_P(ScrubTest, KnownIssueStartRefusesAnEmptyForeignSnapshotInTheFormatOfEarlierReleases) {
  newest_feature_version_ = 6;
  RestartWithAddedSnapshot(StartClusterAndCreateEmptyForeignSnapshot());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(Lookup("/file"), ErrorCode::kOk), "Lookup");
}

TEST_P(ScrubTest, KnownIssueStartRefusesAForeignControllerSnapshotInTheFormatOfEarlierReleases) {
  newest_feature_version_ = 6;
  StartFilledCluster();
  for (int count = 0; count < 200; ++count) {
    pb::ControlRequest request;
    request.mutable_set_balancer()->set_enabled(count % 2 == 0);
    ASSERT_TRUE(cluster_->Control(request).ok());
  }
  simulator_.RunFor(5s);
  ASSERT_THAT(ListFiles(0), Contains("snapshot-0"));
  RestartWithAddedSnapshot(ReplaceClusterAndKeepSnapshot("snapshot-0"), "snapshot-0");
  simulator_.RunFor(5s);
  const ErrorCode code = Lookup("/file");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, ErrorCode::kOk), "code");
}

TEST_P(ScrubTest, RepairOnAFullDiskUsesTheSpaceOfTheCorruptSnapshot) {
  constexpr uint64_t kReserveBytes = 1 << 20;
  StartCluster({.node_count = 1, .configure_node = [](size_t, NodeOptions& options) {
                  options.raft.min_snapshot_log_bytes = 4 << 10;
                  options.log.segment_bytes = 256 << 10;
                  options.log.reserve_bytes = kReserveBytes;
                }});
  CreateFilesWithManyLocations(/*file_count=*/400);
  simulator_.RunFor(10s);
  ASSERT_GT(*OpenFile(0, "snapshot-1")->GetSize(), kReserveBytes);
  // The replacement of a snapshot that covers the whole log is no larger.
  FlipBits(0, "snapshot-1");
  ExpectRepair(0);
  simulator_.RunFor(10s);
  GetDisk(0).GetConditions().capacity_bytes = GetDisk(0).GetUsedBytes();
  FlipBits(0, "snapshot-1");
  StopAllNodes();
  EXPECT_THAT(cluster_->GetStopErrors(), IsEmpty());
  GetDisk(0).GetConditions() = {};
  cluster_->StartNode(0);
  EXPECT_EQ(Lookup("/399"), ErrorCode::kOk);
}

// An expected failure, for the known issues in README.md.
TEST_P(ScrubTest, KnownIssueGracefulStopOfAllNodesWithoutSpaceForTheRepairLosesNothing) {
  StartFilledCluster();
  for (size_t index = 0; index < 3; ++index) {
    GetDisk(index).GetConditions().capacity_bytes = GetDisk(index).GetUsedBytes() / 100;
    FlipBits(index, "snapshot-1");
    cluster_->StopNode(index);
  }
  simulator_.RunFor(30s);
  for (size_t index = 0; index < 3; ++index) {
    GetDisk(index).GetConditions() = {};
    if (!cluster_->GetMachine(index).IsRunning()) cluster_->StartNode(index);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(Lookup("/a"), ErrorCode::kOk), "Lookup");
}

TEST_P(ScrubTest, RepairOnAFullDiskUsesTheReserve) {
  StartFilledCluster();
  const uint64_t reserve_bytes = *OpenFile(0, "reserve")->GetSize();
  GetDisk(0).GetConditions().capacity_bytes = GetDisk(0).GetUsedBytes();
  FlipBits(0, "snapshot-1");
  ExpectRepair(0);
  EXPECT_GT(*OpenFile(0, "reserve")->GetSize(), reserve_bytes / 4);
  ExpectPowerLossOfAllNodesLosesNothing();
}

TEST_P(ScrubTest, LeaderWhoseStateDiffersHandsOverAndAnswersNothingAcrossARestart) {
  StartFilledCluster();
  const size_t index = GetLeaderIndex(kFirstShard);
  CorruptState(index);
  RequestComparison(index);
  ASSERT_TRUE(simulator_.RunUntil([&] { return IsMismatched(index); }, 3s));
  // The regular snapshots store the wrong state with a valid checksum.
  const uint64_t snapshot_count = GetMetrics(index).groups.at(kFirstShard).raft.snapshot_count;
  for (int count = 0;
       GetMetrics(index).groups.at(kFirstShard).raft.snapshot_count == snapshot_count; ++count) {
    ASSERT_EQ(Create("/file-" + std::to_string(count)), ErrorCode::kOk);
  }
  for (int boot_count = 0; boot_count < 2; ++boot_count) {
    simulator_.RunFor(5s);  // The controller tries to return the leadership.
    EXPECT_TRUE(IsMismatched(index));
    EXPECT_NE(GetLeaderIndex(kFirstShard), index);
    EXPECT_FALSE(AnswersLookup(index));
    EXPECT_TRUE(AnswersLookup((index + 1) % 3));
    EXPECT_FALSE(GetStatus().settled());
    RestartNode(index);
  }
}

TEST_P(ScrubTest, ReplicaThatRepairsItsFileExposesAPeerWhoseStateDiffers) {
  StartFilledCluster();
  const size_t index = GetLeaderIndex(kFirstShard);
  CorruptState(index);
  FlipBits((index + 1) % 3, "snapshot-1");
  ExpectRepair((index + 1) % 3);
  EXPECT_TRUE(simulator_.RunUntil([&] { return IsMismatched(index); }, 3s));
  EXPECT_FALSE(IsMismatched((index + 2) % 3));
}

TEST_P(ScrubTest, PeriodicPassFindsDamagedMemoryUnderWrites) {
  StartFilledCluster(kScrubInterval);
  for (int count = 0; count < 4; ++count) StartWriter();
  const size_t index = (GetLeaderIndex(kFirstShard) + GetParam()) % 3;
  CorruptState(index);
  ASSERT_TRUE(simulator_.RunUntil([&] { return IsMismatched(index); }, 3 * kScrubInterval));
  EXPECT_FALSE(AnswersLookup(index));
  is_writing_ = false;
  const auto is_peer_mismatched = [&] {
    return IsMismatched((index + 1) % 3) || IsMismatched((index + 2) % 3);
  };
  EXPECT_FALSE(simulator_.RunUntil(is_peer_mismatched, 3 * kScrubInterval));
  EXPECT_EQ(Create("/later"), ErrorCode::kOk);
}

// An expected failure, for the known issues in README.md.
TEST_P(ScrubTest, KnownIssueReplicaWhoseStateDiffersIsReplaced) {
  StartFilledCluster(kScrubInterval, /*node_count=*/4);
  const size_t index = GetLeaderIndex(kFirstShard);
  CorruptState(index);
  ASSERT_TRUE(simulator_.RunUntil([&] { return IsMismatched(index); }, 5 * kScrubInterval));
  const auto is_replaced = [&] { return !IsMismatched(index); };
  const Duration timeout = 3 * NodeOptions().replacement_delay;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(simulator_.RunUntil(is_replaced, timeout)), "is_replaced");
}

TEST_P(ScrubTest, OnlyTwoRunningReplicasThatDifferBothWaitForTheThird) {
  StartFilledCluster();
  const size_t damaged = GetLeaderIndex(kFirstShard);
  const size_t intact = (damaged + 1) % 3;
  const size_t stopped = (damaged + 2) % 3;
  cluster_->GetMachine(stopped).LosePower();
  CorruptState(damaged);
  FlipBits(intact, "snapshot-1");
  PollScrub(intact);
  ASSERT_TRUE(
      simulator_.RunUntil([&] { return IsMismatched(damaged) && IsMismatched(intact); }, 10s));
  EXPECT_FALSE(AnswersLookup(damaged));

  cluster_->StartNode(stopped);
  ASSERT_TRUE(simulator_.RunUntil([&] { return !IsMismatched(intact); }, 20s));
  EXPECT_TRUE(IsMismatched(damaged));
  EXPECT_EQ(Create("/later"), ErrorCode::kOk);
}

TEST_P(ScrubTest, OutvotedReplicaDoesNotStopItsOnlyRunningPeer) {
  StartFilledCluster(kScrubInterval);
  const size_t intact = GetLeaderIndex(kFirstShard);
  const size_t damaged = (intact + 1) % 3;
  CorruptState(damaged);
  ASSERT_TRUE(simulator_.RunUntil([&] { return IsMismatched(damaged); }, 3 * kScrubInterval));
  cluster_->GetMachine((intact + 2) % 3).LosePower();
  EXPECT_FALSE(simulator_.RunUntil([&] { return IsMismatched(intact); }, 15s));
  EXPECT_EQ(Create("/later"), ErrorCode::kOk);
}

// Only the mismatched replica has the last entry, so it must win the election.
TEST_P(ScrubTest, ReplicaWhoseStateDiffersStillVotesAndPassesItsLogOn) {
  StartFilledCluster();
  const size_t leader = GetLeaderIndex(kFirstShard);
  const size_t mismatched = (leader + 1) % 3;
  const size_t lagging = (leader + 2) % 3;
  CorruptState(mismatched);
  RequestComparison(mismatched);
  ASSERT_TRUE(simulator_.RunUntil([&] { return IsMismatched(mismatched); }, 3s));
  simulator_.GetNetwork().Isolate(cluster_->GetMachine(lagging).GetAddress());
  ASSERT_EQ(Create("/last"), ErrorCode::kOk);
  cluster_->GetMachine(leader).LosePower();
  simulator_.GetNetwork().Heal();
  EXPECT_EQ(Create("/later"), ErrorCode::kOk);
  EXPECT_EQ(Lookup("/last"), ErrorCode::kOk);
  EXPECT_EQ(GetLeaderIndex(kFirstShard), lagging);
}

TEST_P(ScrubTest, ReplicaWhoseStateDiffersSendsNoSnapshot) {
  StartFilledCluster();
  const size_t leader = GetLeaderIndex(kFirstShard);
  const size_t mismatched = (leader + 1) % 3;
  const size_t requester = (leader + 2) % 3;
  CorruptState(mismatched);
  RequestComparison(mismatched);
  ASSERT_TRUE(simulator_.RunUntil([&] { return IsMismatched(mismatched); }, 3s));
  cluster_->GetMachine(leader).LosePower();
  FlipBits(requester, "snapshot-1");
  RestartNode(requester);
  simulator_.RunFor(10s);
  EXPECT_FALSE(GetMetrics(requester).groups.at(kFirstShard).raft.has_state);
  cluster_->StartNode(leader);
  EXPECT_TRUE(simulator_.RunUntil(
      [&] { return GetMetrics(requester).groups.at(kFirstShard).raft.has_state; }, 10s));
  EXPECT_EQ(Create("/later"), ErrorCode::kOk);
}

TEST_P(ScrubTest, StartRepairsAndReportsASnapshotBeforeTheFirstPass) {
  StartFilledCluster();
  FlipBits(0, "snapshot-1");
  RestartNode(0);
  ASSERT_TRUE(cluster_->WaitUntilSettled());
  EXPECT_EQ(GetMetrics(0).repaired_file_count, 1);
  ExpectPowerLossOfAllNodesLosesNothing();
}

TEST_P(ScrubTest, StateThatDiffersFromThePeersRepairsNothing) {
  StartFilledCluster();
  const size_t follower = (GetLeaderIndex(kFirstShard) + 1) % 3;
  const Replica& replica = *cluster_->FindMember(follower)->replicas().FindReplica(kFirstShard);
  pb::ShardCounters& counters = const_cast<ShardState&>(replica.state()).counters;
  counters.set_merges(counters.merges() ^ 64);
  FlipBits(follower, "snapshot-1");
  const pb::DiskDamage damage = ScrubNode(follower, 4s).damage();
  EXPECT_THAT(damage.mismatched_groups(), testing::ElementsAre(kFirstShard));
  EXPECT_THAT(damage.damaged_files(), testing::ElementsAre("snapshot-1"));
  EXPECT_THAT(GetStatus().warnings(), Contains(HasSubstr("differ from their peers'")));

  RestartNode(follower);
  ASSERT_TRUE(cluster_->WaitUntilSettled());
  ExpectPowerLossOfAllNodesLosesNothing();
}

// The replicas are never at one index at the same time.
TEST_P(ScrubTest, StatesAreComparedUnderWrites) {
  StartCluster({});
  FillDirectory("/a");
  simulator_.RunFor(2s);
  for (int count = 0; count < 4; ++count) StartWriter();
  const size_t index = (GetLeaderIndex(kFirstShard) + GetParam()) % 3;
  const Replica& replica = *cluster_->FindMember(index)->replicas().FindReplica(kFirstShard);
  const_cast<ShardState&>(replica.state()).counters.set_merges(64);
  FlipBits(index, "log-");
  EXPECT_THAT(ScrubNode(index, 4s).damage().mismatched_groups(), testing::ElementsAre(kFirstShard));
  is_writing_ = false;
  simulator_.RunFor(1s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ScrubTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
