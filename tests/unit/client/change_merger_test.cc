#include "client/changes/change_merger.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/frame.h"

namespace ridgeway {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::string EncodeRecord(const FeedRecord& record) {
  std::string output;
  FinishFeedRecord(StartFeedRecord(record, output), output);
  return output;
}

std::string EncodeCommit(std::string_view path, std::string_view destination = {},
                         std::initializer_list<FeedRecord::Participant> participants = {}) {
  std::string change;
  AppendChangeFields({.kind = destination.empty() ? Change::Kind::kCreate : Change::Kind::kRename,
                      .path = path,
                      .destination = destination},
                     change);
  AppendEntry({.id = 1, .version = 1}, change);
  return EncodeRecord({.participants = participants, .change = change});
}

std::string EncodePrepare(uint64_t id) { return EncodeRecord({FeedRecord::Kind::kPrepare, id}); }

std::string EncodeResolution(uint64_t id) {
  return EncodeRecord({FeedRecord::Kind::kResolution, id});
}

pb::ChangeCursor MakeCursor(ShardId shard_count) {
  pb::ChangeCursor cursor;
  for (ShardId shard = 1; shard <= shard_count; ++shard) cursor.add_positions()->set_shard(shard);
  return cursor;
}

std::vector<std::string> MergePaths(ChangeMerger& merger, std::string_view path = "/",
                                    size_t limit = 100) {
  std::vector<Change> changes;
  EXPECT_TRUE(merger.MergeChanges(path, limit, changes).ok());
  std::vector<std::string> paths;
  paths.reserve(changes.size());
  for (const Change& change : changes) paths.push_back(change.path);
  return paths;
}

// Shard 1 renames /a to /b, and shard 2 owns a fragment of it.
class RenameMergeTest : public testing::Test {
 protected:
  const std::string coordinator_ = EncodeCommit("/a", "/b", {{2, 7}});
  const std::string participant_ =
      EncodeCommit("/a/x") + EncodePrepare(7) + EncodeResolution(7) + EncodeCommit("/b/y");
  ChangeMerger merger_{MakeCursor(2)};
};

TEST_F(RenameMergeTest, DecisionWaitsForThePrepare) {
  merger_.AddRecords(1, coordinator_);
  EXPECT_THAT(MergePaths(merger_), IsEmpty());
  merger_.AddRecords(2, participant_);
  EXPECT_THAT(MergePaths(merger_), ElementsAre("/a/x", "/a", "/b/y"));
}

TEST_F(RenameMergeTest, ResolutionWaitsForTheDecision) {
  merger_.AddRecords(2, participant_);
  EXPECT_THAT(MergePaths(merger_), ElementsAre("/a/x"));
  merger_.AddRecords(1, coordinator_);
  EXPECT_THAT(MergePaths(merger_), ElementsAre("/a", "/b/y"));
}

TEST_F(RenameMergeTest, CursorBetweenDecisionAndResolutionResumes) {
  merger_.AddRecords(1, coordinator_);
  merger_.AddRecords(2, participant_);
  EXPECT_THAT(MergePaths(merger_, "/", 2), ElementsAre("/a/x", "/a"));
  ChangeMerger successor(merger_.GetCursor());
  EXPECT_EQ(successor.GetSequence(2), 2);
  successor.AddRecords(2, EncodeResolution(7) + EncodeCommit("/b/y"));
  EXPECT_THAT(MergePaths(successor), ElementsAre("/b/y"));
}

TEST(ChangeMergerTest, MigrationLeadsToANewShard) {
  ChangeMerger merger(MakeCursor(1));
  EXPECT_THAT(merger.TakeDrainedShards(), ElementsAre(1));
  merger.AddRecords(1, EncodeRecord({.participants = {{5, 1}}}));
  EXPECT_THAT(MergePaths(merger), IsEmpty());
  EXPECT_THAT(merger.TakeDrainedShards(), ElementsAre(5));
  merger.AddRecords(5, EncodePrepare(1) + EncodeResolution(1) + EncodeCommit("/f"));
  EXPECT_THAT(MergePaths(merger), ElementsAre("/f"));
}

TEST(ChangeMergerTest, PathSelectsItsTreeAndTheRenamesOfItsAncestors) {
  ChangeMerger merger(MakeCursor(1));
  merger.AddRecords(1, EncodeCommit("/a/b/f") + EncodeCommit("/a/bb") + EncodeCommit("/a", "/z") +
                           EncodeCommit("/y", "/a/b/g") + EncodeCommit("/y", "/x") +
                           EncodeCommit("/../trash-1/5/2-admin/a/b/h"));
  EXPECT_THAT(MergePaths(merger, "/a/b"),
              ElementsAre("/a/b/f", "/a", "/y", "/../trash-1/5/2-admin/a/b/h"));
}

TEST(ChangeMergerTest, TruncatedRecordIsAnError) {
  const std::string record = EncodeCommit("/a", "/b");
  for (size_t size = 1; size < record.size(); ++size) {
    ChangeMerger merger(MakeCursor(1));
    merger.AddRecords(1, record.substr(0, size));
    std::vector<Change> changes;
    EXPECT_EQ(merger.MergeChanges("/", 1, changes).code(), ErrorCode::kCorruption) << size;
  }
}

}  // namespace
}  // namespace ridgeway
