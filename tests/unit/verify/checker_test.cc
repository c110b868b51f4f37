#include <fmt/format.h>
#include <gmock/gmock.h>

#include "unit/verify/history_builder.h"

namespace ridgeway::verify {
namespace {

using enum ErrorCode;
using enum OperationKind;
using enum Verdict;
using testing::HasSubstr;

constexpr Duration kLateTime = 1000s;

class CheckerTest : public testing::Test, protected HistoryBuilder {};

TEST_F(CheckerTest, RejectsLostCreateWithCounterexample) {
  AddCreate("/r/a", 1);
  AddLookup("/r/a", MakeFile(1));
  EXPECT_EQ(GetVerdict(), kPassed);
  AddLookup("/r/a", std::nullopt);
  const CheckResult result = CheckHistory(history());
  EXPECT_EQ(result.verdict, kViolated);
  EXPECT_THAT(result.explanation, HasSubstr("lookup \"/r/a\" -> not_found"));
  EXPECT_THAT(result.explanation, HasSubstr("create \"/r/a\" value=1 -> ok"));
}

TEST_F(CheckerTest, ConcurrentWriteBecomesVisibleOnce) {
  AddCreate("/r/a", 1).returned_at = kLateTime;
  AddLookup("/r/a", std::nullopt);
  AddLookup("/r/a", MakeFile(1));
  EXPECT_EQ(GetVerdict(), kPassed);
  AddLookup("/r/a", std::nullopt);
  EXPECT_EQ(GetVerdict(), kViolated);
}

TEST_F(CheckerTest, RejectsTwoCreatesOfOneName) {
  AddCreate("/r/a", 1).returned_at = kLateTime;
  AddCreate("/r/a", 2);
  EXPECT_EQ(GetVerdict(), kViolated);
}

TEST_F(CheckerTest, RejectsRetryThatMeetsItsFirstAttempt) {
  AddCreate("/r/a", 1, kExists);
  AddLookup("/r/a", MakeFile(1));
  EXPECT_EQ(GetVerdict(), kViolated);
}

TEST_F(CheckerTest, RejectsRenameThatShowsBothNames) {
  AddCreate("/r/a", 1);
  AddRename("/r/a", "/r/b").returned_at = kLateTime;
  AddLookup("/r/a", MakeFile(1));
  AddLookup("/r/b", MakeFile(1));
  EXPECT_EQ(GetVerdict(), kPassed);
  AddLookup("/r/a", MakeFile(1));
  EXPECT_EQ(GetVerdict(), kViolated);
}

TEST_F(CheckerTest, RejectsRenameThatShowsNeitherName) {
  AddCreate("/r/a", 1);
  AddRename("/r/a", "/r/b").returned_at = kLateTime;
  AddLookup("/r/b", std::nullopt);
  AddLookup("/r/a", std::nullopt);
  EXPECT_EQ(GetVerdict(), kPassed);
  AddLookup("/r/b", std::nullopt);
  EXPECT_EQ(GetVerdict(), kViolated);
}

TEST_F(CheckerTest, DirectoryRenameMovesDescendants) {
  AddMkdir("/r/a", 1);
  AddCreate("/r/a/f", 2);
  AddRename("/r/a", "/r/b");
  AddLookup("/r/b/f", MakeFile(2));
  EXPECT_EQ(GetVerdict(), kPassed);
  AddLookup("/r/a/f", MakeFile(2));
  EXPECT_EQ(GetVerdict(), kViolated);
}

TEST_F(CheckerTest, RejectsCrossingRenamesThatBothSucceed) {
  AddMkdir("/r/a", 1);
  AddMkdir("/r/b", 2);
  AddRename("/r/a", "/r/b/a").returned_at = kLateTime;
  AddRename("/r/b", "/r/a/b", kNotFound);
  EXPECT_EQ(GetVerdict(), kPassed);
  AddRename("/r/b", "/r/a/b").invoked_at = 5s;
  EXPECT_EQ(GetVerdict(), kViolated);
}

TEST_F(CheckerTest, RejectsRenameThatHidesReplacedEntry) {
  AddCreate("/r/a", 1);
  AddCreate("/r/b", 2);
  OperationRecord& rename = AddRename("/r/a", "/r/b");
  rename.replace = true;
  EXPECT_EQ(GetVerdict(), kViolated);
  rename.entry = MakeFile(2);
  EXPECT_EQ(GetVerdict(), kPassed);
}

TEST_F(CheckerTest, RejectsRmdirOfDirectoryWithChild) {
  AddMkdir("/r/a", 1);
  AddCreate("/r/a/f", 2);
  Add({.kind = kRmdir, .path = "/r/a"}, kNotEmpty);
  EXPECT_EQ(GetVerdict(), kPassed);
  Add({.kind = kRmdir, .path = "/r/a"});
  EXPECT_EQ(GetVerdict(), kViolated);
}

TEST_F(CheckerTest, RejectsEntryThatSurvivesRemoveTree) {
  AddMkdir("/r/a", 1);
  AddCreate("/r/a/f", 2);
  Add({.kind = kRemoveTree, .path = "/r/a"});
  AddMkdir("/r/a", 3);
  EXPECT_EQ(GetVerdict(), kPassed);
  AddLookup("/r/a/f", MakeFile(2));
  EXPECT_EQ(GetVerdict(), kViolated);
}

TEST_F(CheckerTest, RejectsRestoreThatLosesAnEntry) {
  AddMkdir("/r/a", 1);
  AddCreate("/r/a/f", 2);
  Add({.kind = kTrashTree, .path = "/r/a"});
  AddLookup("/r/a/f", std::nullopt);
  Add({.kind = kRestoreTree, .path = "/r/a", .destination = "/r/b", .value = 1});
  EXPECT_EQ(GetVerdict(), kPassed);
  AddLookup("/r/b/f", std::nullopt);
  EXPECT_EQ(GetVerdict(), kViolated);
}

TEST_F(CheckerTest, RejectsTreeThatIsBothPurgedAndRestored) {
  AddMkdir("/r/a", 1);
  Add({.kind = kTrashTree, .path = "/r/a"});
  Add({.kind = kPurgeTree, .path = "/r/a", .value = 1}).returned_at = kLateTime;
  EXPECT_EQ(GetVerdict(), kPassed);
  Add({.kind = kRestoreTree, .path = "/r/a", .destination = "/r/b", .value = 1});
  EXPECT_EQ(GetVerdict(), kViolated);
}

TEST_F(CheckerTest, RejectsTreeThatVanishesFromTheTrash) {
  AddMkdir("/r/a", 1);
  Add({.kind = kTrashTree, .path = "/r/a"});
  Add({.kind = kFindInTrash, .path = "/r/a"});
  EXPECT_EQ(GetVerdict(), kPassed);
  Add({.kind = kFindInTrash, .path = "/r/a"}, kNotFound);
  EXPECT_EQ(GetVerdict(), kViolated);
}

TEST_F(CheckerTest, RejectsTwoUpdatesOfOneVersion) {
  AddCreate("/r/a", 1);
  Add({.kind = kUpdate,
       .path = "/r/a",
       .value = 2,
       .if_version = MakeVersion(1),
       .entry = MakeFile(1, 2, 2)});
  Add({.kind = kUpdate, .path = "/r/a", .value = 3, .if_version = MakeVersion(1)},
      kVersionMismatch);
  EXPECT_EQ(GetVerdict(), kPassed);
  Add({.kind = kUpdate,
       .path = "/r/a",
       .value = 4,
       .if_version = MakeVersion(1),
       .entry = MakeFile(1, 4, 3)});
  EXPECT_EQ(GetVerdict(), kViolated);
}

TEST_F(CheckerTest, RejectsOneVersionForTwoFiles) {
  AddCreate("/r/a", 1);
  Add({.kind = kDelete, .path = "/r/a", .entry = MakeFile(1)});
  Entry successor = MakeFile(2);
  successor.version = MakeVersion(1);
  AddCreate("/r/a", 2).entry = successor;
  EXPECT_EQ(GetVerdict(), kViolated);
}

TEST_F(CheckerTest, RejectsUpdateWithTheVersionOfADeletedFile) {
  AddCreate("/r/a", 1);
  Add({.kind = kDelete, .path = "/r/a", .entry = MakeFile(1)});
  AddCreate("/r/a", 2, kOutcomeUnknown);
  Add({.kind = kUpdate,
       .path = "/r/a",
       .value = 3,
       .if_version = MakeVersion(1),
       .entry = MakeFile(2, 3, 2)});
  EXPECT_EQ(GetVerdict(), kViolated);
}

TEST_F(CheckerTest, CountsUpdatesFromTheFirstObservedVersion) {
  AddCreate("/r/a", 1, kOutcomeUnknown);
  Add({.kind = kUpdate, .path = "/r/a", .value = 2}, kOutcomeUnknown);
  AddLookup("/r/a", MakeFile(1, 2, 2));
  Add({.kind = kUpdate,
       .path = "/r/a",
       .value = 3,
       .if_version = MakeVersion(1, 2),
       .entry = MakeFile(1, 3, 3)});
  EXPECT_EQ(GetVerdict(), kPassed);
  Add({.kind = kUpdate, .path = "/r/a", .value = 4, .entry = MakeFile(1, 4, 5)});
  EXPECT_EQ(GetVerdict(), kViolated);
}

TEST_F(CheckerTest, UnavailableWriteHasNoEffect) {
  AddCreate("/r/a", 1, kUnavailable);
  AddLookup("/r/a", std::nullopt);
  EXPECT_EQ(GetVerdict(), kPassed);
  AddLookup("/r/a", MakeFile(1));
  EXPECT_EQ(GetVerdict(), kViolated);
}

TEST_F(CheckerTest, UnknownWriteTakesEffectLaterOrNever) {
  AddCreate("/r/a", 1, kOutcomeUnknown);
  AddLookup("/r/a", std::nullopt);
  EXPECT_EQ(GetVerdict(), kPassed);
  AddLookup("/r/a", MakeFile(1));
  EXPECT_EQ(GetVerdict(), kPassed);
}

TEST_F(CheckerTest, UnknownWriteTakesEffectAtMostOnce) {
  AddCreate("/r/a", 1);
  Add({.kind = kUpdate, .path = "/r/a", .value = 2}, kOutcomeUnknown);
  AddLookup("/r/a", MakeFile(1, 2, 2));
  EXPECT_EQ(GetVerdict(), kPassed);
  AddLookup("/r/a", MakeFile(1, 2, 3));
  EXPECT_EQ(GetVerdict(), kViolated);
}

TEST_F(CheckerTest, UnknownWriteHasNoEffectBeforeItsInvocation) {
  AddLookup("/r/a", MakeFile(1));
  AddCreate("/r/a", 1, kOutcomeUnknown);
  EXPECT_EQ(GetVerdict(), kViolated);
}

TEST_F(CheckerTest, RejectsChangedIdReusedIdAndWrongLocations) {
  AddCreate("/r/a", 1);
  AddCreate("/r/b", 2);
  OperationRecord& lookup = AddLookup("/r/a", MakeFile(1));
  Entry entry = MakeFile(1);
  entry.id = 7;
  lookup.entry = entry;
  EXPECT_THAT(CheckHistory(history()).explanation, HasSubstr("also had id 101"));
  entry = MakeFile(3);
  entry.id = MakeFile(2).id;
  lookup.entry = entry;
  EXPECT_THAT(CheckHistory(history()).explanation, HasSubstr("has the id of"));
  entry = MakeFile(1);
  entry.locations.clear();
  lookup.entry = entry;
  EXPECT_THAT(CheckHistory(history()).explanation, HasSubstr("locations"));
}

TEST_F(CheckerTest, ListingIsNotASnapshot) {
  AddCreate("/r/a", 1);
  AddList("/r", {{"a", MakeFile(1)}, {"b", MakeFile(1)}}).returned_at = kLateTime;
  AddList("/r", {}).returned_at = kLateTime;
  AddRename("/r/a", "/r/b");
  EXPECT_EQ(GetVerdict(), kPassed);
}

TEST_F(CheckerTest, ListingHasEachLastingEntryExactlyOnce) {
  AddMkdir("/r/d", 1);
  AddCreate("/r/d/a", 2);
  EntryPage& listing = AddList("/r/d", {}).listing;
  for (const Verdict expected : {kViolated, kPassed, kViolated}) {
    EXPECT_EQ(GetVerdict(), expected) << listing.size() << " entries";
    listing.push_back({"a", MakeFile(2)});
  }
}

TEST_F(CheckerTest, RejectsListingOfDeletedEntry) {
  AddCreate("/r/a", 1);
  Add({.kind = kDelete, .path = "/r/a", .entry = MakeFile(1)});
  AddList("/r", {{"a", MakeFile(1)}}, kUnavailable);
  EXPECT_EQ(GetVerdict(), kViolated);
}

TEST_F(CheckerTest, ListingFailsOnlyIfItsDirectoryIsRemovedOrReplaced) {
  AddMkdir("/r/a", 1);
  AddMkdir("/r/b", 2);
  AddList("/r/b", {}, kNotFound).returned_at = kLateTime;
  EXPECT_EQ(GetVerdict(), kViolated);
  OperationRecord& rename = AddRename("/r/a", "/r/b");
  rename.replace = true;
  rename.entry = MakeDirectory(2);
  EXPECT_EQ(GetVerdict(), kPassed);
}

TEST_F(CheckerTest, ExhaustedBudgetIsUndecided) {
  AddMkdir("/r/d", 100);
  for (uint64_t value = 1; value <= 10; ++value) {
    AddCreate(fmt::format("/r/d/{}", value), value, kOutcomeUnknown);
  }
  AddLookup("/r/d", std::nullopt);
  EXPECT_EQ(CheckHistory(history(), 100).verdict, kUndecided);
  EXPECT_EQ(GetVerdict(), kViolated);
}

}  // namespace
}  // namespace ridgeway::verify
