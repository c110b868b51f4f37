// Shard 9 has continued from a rollback, and migrates directories whose keys shard 1 may have.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "shard/state/apply_command.h"
#include "shard/state/apply_write.h"

namespace ridgeway {
namespace {

constexpr DirectoryKey kImportedRoot = MakeEntryId(9, 1);
constexpr DirectoryKey kUnusedKey = MakeEntryId(9, 2);

class ImportCollisionTest : public testing::Test {
 protected:
  ImportCollisionTest() {
    state_.feature_version = 7;
    ApplyWrite(state_, {.operation = Operation::kMkdir, .path = "/old", .write_id = MakeId(1)}, {});
    ApplyWrite(state_, {.operation = Operation::kCreate, .path = "/old/f", .write_id = MakeId(2)},
               {});
    EntrySlot slot;
    state_.name_space.FindEntry("/old/f", slot);
    used_key_ = slot.key.directory;
    used_hash_ = slot.key.hash;
  }

  static WriteId MakeId(uint64_t sequence) {
    return {.client = {1, 2}, .sequence = sequence, .issued_at_us = 1};
  }

  static pb::Intent MakeImport(DirectoryKey root, HashRange range = {}) {
    pb::Intent intent;
    intent.mutable_transaction()->set_coordinator(9);
    intent.mutable_staged()->mutable_root()->set_directory_key(root);
    intent.mutable_staged()->mutable_root()->set_first_hash(range.first);
    intent.mutable_staged()->mutable_root()->set_last_hash(range.last);
    return intent;
  }

  // Returns a subdirectory of kImportedRoot with one file.
  static std::string MakeBatch(const std::string& name, DirectoryKey children_key) {
    EntryBatchBuilder batch;
    batch.Add({kImportedRoot, 5, name},
              {.attributes = {.id = children_key, .type = EntryType::kDirectory},
               .children_key = children_key});
    batch.Add({children_key, 5, "file"}, {{.id = 77}});
    return batch.Finish();
  }

  pb::ShardReply PrepareInline(pb::Intent intent, const std::string& batch) {
    intent.mutable_staged()->set_inline_entries(batch);
    intent.mutable_staged()->mutable_prepared()->mutable_route()->set_prefix("/new");
    return ApplyPrepare(state_, intent).reply;
  }

  pb::ShardReply ApplyChunk(uint64_t intent_id, uint64_t sequence, const std::string& batch) {
    pb::ImportChunk chunk;
    chunk.set_intent_id(intent_id);
    chunk.set_sequence(sequence);
    chunk.set_entries(batch);
    return ApplyImportChunk(state_, chunk).reply;
  }

  void AbortImport(const pb::Intent& intent) {
    pb::Resolve resolve;
    *resolve.mutable_transaction() = intent.transaction();
    ApplyResolve(state_, resolve);
  }

  static bool IsRefused(const pb::ShardReply& reply) {
    return reply.outcome() == pb::ShardReply::FAILED &&
           static_cast<ErrorCode>(reply.error()) == ErrorCode::kExists;
  }

  ShardState state_{kFirstShard, 7};
  DirectoryKey used_key_ = 0;
  NameHash used_hash_ = 0;
};

TEST_F(ImportCollisionTest, InlineImportOfAUsedKeyIsRefused) {
  EXPECT_TRUE(IsRefused(PrepareInline(MakeImport(used_key_), "")));
  EXPECT_TRUE(IsRefused(PrepareInline(MakeImport(kImportedRoot), MakeBatch("new", used_key_))));
  EXPECT_THAT(state_.intents.imports(), testing::IsEmpty());
}

TEST_F(ImportCollisionTest, OtherFragmentOfALocalDirectoryIsAccepted) {
  EXPECT_EQ(PrepareInline(MakeImport(used_key_, {0, used_hash_ - 1}), "").outcome(),
            pb::ShardReply::OK);
}

TEST_F(ImportCollisionTest, AbortAfterARefusedChunkErasesOnlyTheStagedEntries) {
  const pb::Intent intent = MakeImport(kImportedRoot);
  const uint64_t intent_id = ApplyPrepare(state_, intent).reply.id();
  ASSERT_EQ(ApplyChunk(intent_id, 0, MakeBatch("a", kUnusedKey)).outcome(), pb::ShardReply::OK);
  const pb::ShardReply reply = ApplyChunk(intent_id, 1, MakeBatch("b", used_key_));
  EXPECT_TRUE(IsRefused(reply));
  EXPECT_THAT(reply.message(), testing::HasSubstr("subdirectory \"b\""));

  AbortImport(intent);
  state_.name_space.store().Reclaim(1000);
  EXPECT_EQ(state_.name_space.tree().entry_count(), 2);
  EXPECT_FALSE(state_.name_space.store().IsEmpty({used_key_}));
}

TEST_F(ImportCollisionTest, ImportWaitsForAStaleCopyAndIsNotRefused) {
  pb::Intent intent = MakeImport(kImportedRoot);
  const uint64_t intent_id = ApplyPrepare(state_, intent).reply.id();
  ASSERT_EQ(ApplyChunk(intent_id, 0, MakeBatch("a", kUnusedKey)).outcome(), pb::ShardReply::OK);
  AbortImport(intent);

  intent.mutable_transaction()->set_coordinator(8);
  EXPECT_EQ(PrepareInline(intent, MakeBatch("a", kUnusedKey)).outcome(), pb::ShardReply::CONFLICT);
  state_.name_space.store().Reclaim(1000);
  EXPECT_EQ(PrepareInline(intent, MakeBatch("a", kUnusedKey)).outcome(), pb::ShardReply::OK);
}

// A known issue: the chunk is accepted while the local directory with its key is empty.
TEST_F(ImportCollisionTest, KnownIssueAbortKeepsAFileThatWasCreatedDuringTheCopy) {
  ApplyWrite(state_, {.operation = Operation::kDelete, .path = "/old/f", .write_id = MakeId(3)},
             {});
  const pb::Intent intent = MakeImport(kImportedRoot);
  const uint64_t intent_id = ApplyPrepare(state_, intent).reply.id();
  ASSERT_EQ(ApplyChunk(intent_id, 0, MakeBatch("a", used_key_)).outcome(), pb::ShardReply::OK);
  ApplyWrite(state_, {.operation = Operation::kCreate, .path = "/old/g", .write_id = MakeId(4)},
             {});
  AbortImport(intent);
  state_.name_space.store().Reclaim(1000);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(state_.name_space.store().IsEmpty({used_key_})), "IsEmpty");
}

TEST_F(ImportCollisionTest, ResentChunkIsAccepted) {
  const uint64_t intent_id = ApplyPrepare(state_, MakeImport(kImportedRoot)).reply.id();
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(ApplyChunk(intent_id, 0, MakeBatch("a", kUnusedKey)).outcome(), pb::ShardReply::OK);
  }
}

TEST_F(ImportCollisionTest, ChunkOfVersion6KeepsItsResult) {
  state_.feature_version = 6;
  const uint64_t intent_id = ApplyPrepare(state_, MakeImport(kImportedRoot)).reply.id();
  EXPECT_EQ(ApplyChunk(intent_id, 0, MakeBatch("a", used_key_)).outcome(), pb::ShardReply::OK);
}

}  // namespace
}  // namespace ridgeway
