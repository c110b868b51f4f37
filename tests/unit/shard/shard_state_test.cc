#include <gmock/gmock.h>

#include "shard/cut/audit.h"
#include "shard/state/apply_command.h"
#include "shard/state/apply_write.h"
#include "shard/state/snapshot.h"

namespace ridgeway {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class ShardStateTest : public testing::Test {
 protected:
  AppliedWrite Write(Operation operation, std::string_view path) {
    const WriteId id{.client = {1, 2}, .sequence = ++sequence_, .issued_at_us = 1};
    return ApplyWrite(state_, {.operation = operation, .path = path, .write_id = id}, {});
  }

  // The destination of a file's rename that shard 9 coordinates.
  static pb::Intent MakeDestinationIntent(const std::string& path) {
    pb::Intent intent;
    intent.mutable_transaction()->set_coordinator(9);
    intent.mutable_transaction()->set_number(1);
    intent.mutable_destination()->set_path(path);
    intent.mutable_destination()->set_source_path("/elsewhere");
    EntryBatchBuilder batch;
    batch.Add({5, 5, "elsewhere"}, {{.id = 77}});
    intent.mutable_destination()->set_entries(batch.Finish());
    return intent;
  }

  static pb::Resolve MakeCommit(const pb::Intent& intent, uint64_t intent_id) {
    pb::Resolve resolve;
    *resolve.mutable_transaction() = intent.transaction();
    resolve.add_committed_intent_ids(intent_id);
    return resolve;
  }

  pb::ShardAudit Audit() const { return AuditShard(ShardImage(state_)); }

  ShardState state_{kFirstShard, 7};
  uint64_t sequence_ = 0;
};

TEST_F(ShardStateTest, LockBarsItsPathAndTheRemovalOfAncestorsOnly) {
  Write(Operation::kMkdir, "/a");
  ApplyPrepare(state_, MakeDestinationIntent("/a/f"));
  EXPECT_TRUE(Write(Operation::kCreate, "/a/f").conflict);
  EXPECT_TRUE(Write(Operation::kRmdir, "/a").conflict);
  EXPECT_FALSE(Write(Operation::kMkdir, "/a").conflict);
  EXPECT_FALSE(Write(Operation::kCreate, "/a/f2").conflict);
}

// A released location keeps its memory, so exchanging a location grows the state.
TEST_F(ShardStateTest, FullShardWithAGarbageQueueRefusesOnlyNewLocations) {
  pb::GarbageCommand command;
  command.mutable_configure()->set_version(1);
  command.mutable_configure()->set_enabled(true);
  ApplyGarbageCommand(state_, command);
  const auto write = [&](Operation operation, std::vector<Location> locations, bool is_full) {
    const Request request{.operation = operation,
                          .path = "/f",
                          .has_locations = true,
                          .locations = std::move(locations),
                          .replace = true};
    return state_.executor.Execute(request, {.space_exhausted = is_full}).result.error;
  };
  ASSERT_EQ(write(Operation::kCreate, {{1, 1}, {2, 2}}, false), ErrorCode::kOk);
  EXPECT_EQ(write(Operation::kCreate, {{3, 3}}, true), ErrorCode::kNoSpace);
  EXPECT_EQ(write(Operation::kUpdate, {{3, 3}}, true), ErrorCode::kNoSpace);
  EXPECT_EQ(write(Operation::kUpdate, {{2, 2}}, true), ErrorCode::kOk);
  EXPECT_EQ(write(Operation::kDelete, {}, true), ErrorCode::kOk);
  EXPECT_EQ(state_.name_space.store().garbage_queue().header().location_count(), 2);
}

// The coordinator's record still says committed when the duplicate's intent is resolved.
TEST_F(ShardStateTest, DelayedDuplicatePrepareDoesNotRestoreDeletedFile) {
  const pb::Intent intent = MakeDestinationIntent("/f");
  const pb::Resolve commit = MakeCommit(intent, ApplyPrepare(state_, intent).reply.id());
  ApplyResolve(state_, commit);
  ASSERT_EQ(Write(Operation::kDelete, "/f").result->error, ErrorCode::kOk);
  ApplyPrepare(state_, intent);
  ApplyResolve(state_, commit);
  EXPECT_EQ(state_.name_space.tree().entry_count(), 0);
}

// The import of an aborted attempt may name a partition that a later attempt has delivered.
TEST_F(ShardStateTest, AbortOfDelayedImportKeepsLiveEntries) {
  Write(Operation::kCreate, "/f");
  pb::Intent intent;
  intent.mutable_staged()->mutable_root()->set_directory_key(kRootId);
  intent.mutable_staged()->mutable_root()->set_last_hash(kMaxNameHash);
  ASSERT_EQ(ApplyPrepare(state_, intent).reply.outcome(), pb::ShardReply::OK);
  ApplyResolve(state_, {});
  EXPECT_FALSE(state_.name_space.store().HasGarbage());
}

TEST_F(ShardStateTest, HandoverFailsIfTheDestinationMissedAnEffect) {
  pb::MigrateRequest request;
  request.set_directory_id(kRootId);
  request.set_last_hash(kMaxNameHash);
  request.set_destination(2);
  const pb::ShardReply begun = ApplyBeginExport(state_, request).reply;
  Write(Operation::kCreate, "/f");
  state_.FindExportedPartition(begun.id())->outgoing.held = true;
  EXPECT_TRUE(Write(Operation::kCreate, "/g").conflict);

  pb::Decide decide;
  decide.set_number(begun.id());
  decide.set_commit(true);
  decide.set_partition_version(begun.routes(0).version());
  EXPECT_EQ(ApplyDecide(state_, decide).reply.outcome(), pb::ShardReply::FAILED);
  EXPECT_EQ(Write(Operation::kCreate, "/g").result->error, ErrorCode::kOk);
}

// A replica that has loaded a snapshot has executed other writes before than its peers.
TEST_F(ShardStateTest, RenameOfAMissingSourceDoesNotDependOnEarlierWrites) {
  state_.changes.RaiseEpoch(1);
  ASSERT_TRUE(state_.changes.is_enabled());
  Write(Operation::kCreate, "/file");
  const WriteId id{.client = {1, 2}, .sequence = ++sequence_, .issued_at_us = 1};
  const Request rename{.operation = Operation::kRename,
                       .path = "/missing",
                       .write_id = id,
                       .destination = "/../trash-9/remote"};
  const AppliedWrite applied = ApplyWrite(state_, rename, {});
  ASSERT_TRUE(applied.began_transaction);
  EXPECT_EQ(state_.transactions.at(applied.transaction).change(), "");
}

// The first prepare was declined, but a duplicate of it was not.
TEST_F(ShardStateTest, PrepareWithoutAStreamDoesNotReuseTheIntentOfAStream) {
  pb::Intent streamed = MakeDestinationIntent("/d");
  streamed.mutable_destination()->mutable_stream()->set_directory_count(1);
  const uint64_t streamed_id = ApplyPrepare(state_, streamed).reply.id();
  EXPECT_GT(ApplyPrepare(state_, MakeDestinationIntent("/d")).reply.id(), streamed_id);
  EXPECT_EQ(ApplyPrepare(state_, streamed).reply.id(), streamed_id);
}

TEST_F(ShardStateTest, PrepareOfABoundaryDoesNotReuseTheIntentOfCarriedEntries) {
  pb::Intent intent = MakeDestinationIntent("/d");
  const uint64_t carried_id = ApplyPrepare(state_, intent).reply.id();
  intent.mutable_destination()->add_hints()->set_last_hash(kMaxNameHash);
  EXPECT_GT(ApplyPrepare(state_, intent).reply.id(), carried_id);
}

TEST_F(ShardStateTest, ShardAtThePartitionLimitImportsOnlyForAMerge) {
  for (EntryId id = 2; state_.name_space.partitions().size() < kMaxPartitionsPerShard; ++id) {
    state_.name_space.InsertPartition({.prefix = "/" + std::to_string(id), .directory_id = id});
  }
  pb::Intent intent;
  intent.mutable_staged();
  EXPECT_EQ(ApplyPrepare(state_, intent).reply.outcome(), pb::ShardReply::CONFLICT);
  intent.mutable_staged()->set_merges_into_parent(true);
  EXPECT_EQ(ApplyPrepare(state_, intent).reply.outcome(), pb::ShardReply::OK);
}

TEST_F(ShardStateTest, OnlyAWriteThatTheFirstReleaseLoggedDelegatesItsSource) {
  for (const bool is_legacy : {false, true}) {
    const std::string path = is_legacy ? "/old" : "/new";
    pb::SplitRequest split;
    split.set_path(path + "/child");
    Write(Operation::kMkdir, path);
    Write(Operation::kMkdir, split.path());
    ApplySplit(state_, split);
    state_.executor.Execute({.operation = Operation::kRemoveTree, .path = path},
                            {.is_legacy = is_legacy});
    EXPECT_EQ(state_.name_space.partitions().FindBelow(path).size(), is_legacy ? 2 : 1);
  }
}

TEST_F(ShardStateTest, SnapshotHoldsTheStateAtItsPin) {
  Write(Operation::kMkdir, "/a");
  pb::SplitRequest split;
  split.set_path("/a");
  split.add_cut_hashes(1000);
  ApplySplit(state_, split);
  ApplyPrepare(state_, MakeDestinationIntent("/f"));
  ASSERT_TRUE(Write(Operation::kRmdir, "/a").began_transaction);
  const uint64_t digest = Audit().digest();
  const auto source = PinShardSnapshot(state_);
  Write(Operation::kCreate, "/later");
  ASSERT_NE(Audit().digest(), digest);

  const auto loader = CreateShardLoader(state_, [] {});
  for (std::string block; *source->ReadBlock(block);) ASSERT_TRUE(loader->AddBlock(block).ok());
  ASSERT_TRUE(loader->Install().ok());
  EXPECT_EQ(Audit().digest(), digest);
  EXPECT_TRUE(Write(Operation::kCreate, "/f").conflict);
}

TEST_F(ShardStateTest, SnapshotOfManyLongPrefixesHasSmallBlocks) {
  pb::SplitRequest split;
  while (split.path().size() + kMaxNameBytes < kMaxPathBytes) {
    Write(Operation::kMkdir, split.mutable_path()->append("/").append(kMaxNameBytes, 'p'));
  }
  for (NameHash hash = 1; hash < 1000; ++hash) split.add_cut_hashes(hash);
  ASSERT_EQ(ApplySplit(state_, split).reply.routes_size(), 1000);
  const uint64_t digest = Audit().digest();
  const auto source = PinShardSnapshot(state_);
  const auto loader = CreateShardLoader(state_, [] {});
  for (std::string block; *source->ReadBlock(block);) {
    EXPECT_LT(block.size(), 2 << 20);
    ASSERT_TRUE(loader->AddBlock(block).ok());
  }
  ASSERT_TRUE(loader->Install().ok());
  EXPECT_EQ(Audit().digest(), digest);
}

TEST_F(ShardStateTest, UnknownSnapshotBlockKindIsAVersionMismatch) {
  const auto loader = CreateShardLoader(state_, [] {});
  EXPECT_EQ(loader->AddBlock("\x7f").code(), ErrorCode::kVersionMismatch);
  EXPECT_EQ(loader->AddBlock("").code(), ErrorCode::kCorruption);
}

// The write was in the log, or queued, before its leader knew of the fence.
TEST_F(ShardStateTest, FenceSurvivesASnapshotAndRefusesOnlyTheWritesThatItCovers) {
  Write(Operation::kMkdir, "/a");
  pb::Fence fence;
  fence.set_prefix("/a");
  fence.set_last_hash(kMaxNameHash);
  fence.set_end_time_us(100);
  state_.fences.Add(fence);
  const auto source = PinShardSnapshot(state_);
  const auto loader = CreateShardLoader(state_, [] {});
  for (std::string block; *source->ReadBlock(block);) ASSERT_TRUE(loader->AddBlock(block).ok());
  ASSERT_TRUE(loader->Install().ok());

  const auto create = [&](std::string_view path, int64_t issued_at_us, bool obeys_fences) {
    const WriteId id{{1, 2}, ++sequence_, 0, issued_at_us, obeys_fences};
    return ApplyWrite(state_, {.operation = Operation::kCreate, .path = path, .write_id = id}, {})
        .result->disposition;
  };
  EXPECT_EQ(create("/a/covered", 99, true), Disposition::kNotOwner);
  EXPECT_EQ(create("/a/later", 100, true), Disposition::kAnswered);
  EXPECT_EQ(create("/a/redirected", 99, false), Disposition::kAnswered);
  EXPECT_EQ(create("/ab", 99, true), Disposition::kAnswered);
}

TEST_F(ShardStateTest, AuditFindsOrphanAndCycle) {
  Write(Operation::kMkdir, "/a");
  EXPECT_THAT(Audit().problems(), ElementsAre());
  EntrySlot slot;
  state_.name_space.FindEntry("/a", slot);
  const EntryKey orphan{12345, 0, "orphan"};
  state_.name_space.store().Put(orphan, {});
  EXPECT_THAT(Audit().problems(), ElementsAre(HasSubstr("stores 2 entries")));
  state_.name_space.store().Erase(orphan);
  state_.name_space.store().Put({slot.entry.children_key, slot.key.hash, "a"}, slot.entry);
  EXPECT_THAT(Audit().problems(), ElementsAre(HasSubstr("reachable twice")));
}

TEST_F(ShardStateTest, AuditFindsGapAndUnreferencedPartition) {
  Write(Operation::kMkdir, "/a");
  pb::SplitRequest split;
  split.set_path("/a");
  split.add_cut_hashes(1000);
  ApplySplit(state_, split);
  EXPECT_THAT(AuditPartitions({Audit()}), ElementsAre());

  pb::ShardAudit with_gap = Audit();
  with_gap.mutable_space()->mutable_partitions()->RemoveLast();
  EXPECT_THAT(AuditPartitions({with_gap}), ElementsAre(HasSubstr("gap")));
  pb::ShardAudit unreferenced = Audit();
  unreferenced.mutable_space()->mutable_partitions(0)->clear_boundaries();
  EXPECT_THAT(AuditPartitions({unreferenced}), ElementsAre(HasSubstr("no directory entry")));
}

TEST_F(ShardStateTest, OnlyTheRenameBoundariesOfAnEarlierReleaseBecomePermanent) {
  const auto add_rename_boundary = [&](std::string_view path) -> const Partition& {
    Write(Operation::kMkdir, path);
    EntrySlot slot;
    state_.name_space.FindEntry(path, slot);
    Partition& partition = DelegateDirectory(state_.name_space, slot);
    partition.created_by_rename = true;
    return partition;
  };
  const Partition& stored = add_rename_boundary("/stored");
  ApplyEnableBoundaryMerging(state_);
  const Partition& later = add_rename_boundary("/later");
  ApplyEnableBoundaryMerging(state_);
  EXPECT_FALSE(stored.created_by_rename);
  EXPECT_TRUE(later.created_by_rename);
  EXPECT_TRUE(ShardImage(state_).metadata.is_boundary_merging_enabled());
}

}  // namespace
}  // namespace ridgeway
