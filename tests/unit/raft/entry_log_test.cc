#include "raft/core/entry_log.h"

#include <gmock/gmock.h>

namespace ridgeway::raft {
namespace {

// The write of entry N has the sequence N.
EntryLog MakeLog(const std::vector<uint64_t>& terms) {
  EntryLog log({}, {});
  for (const uint64_t term : terms) {
    log.Append({term, EntryType::kCommand, "data"}, log.GetLastIndex() + 1);
  }
  return log;
}

TEST(EntryLogTest, PossibleMatchSkipsWholeTerms) {
  const EntryLog log = MakeLog({1, 1, 3, 3, 5});
  EXPECT_EQ(log.FindPossibleMatch({5, 9}), 5);
  EXPECT_EQ(log.FindPossibleMatch({4, 5}), 4);
  EXPECT_EQ(log.FindPossibleMatch({2, 5}), 2);
  EXPECT_EQ(log.FindPossibleMatch({0, 5}), 0);
}

TEST(EntryLogTest, SyncOfAReplacedEntryDoesNotCoverItsReplacement) {
  EntryLog log = MakeLog({1, 1, 1});
  log.TruncateFrom(2);
  log.Append({2, EntryType::kCommand, "new"}, 4);
  log.MarkDurable(3);
  EXPECT_EQ(log.GetDurableIndex(), 1);
  log.MarkDurable(4);
  EXPECT_EQ(log.GetDurableIndex(), 2);
}

TEST(EntryLogTest, TruncationRevertsTheMembershipAndCompactionKeepsIt) {
  EntryLog log({}, {});
  log.Append({1, EntryType::kMembership, EncodeMembership({{1, 2}, {}})}, 1);
  log.Append({1, EntryType::kNoOp, {}}, 2);
  log.Append({1, EntryType::kMembership, EncodeMembership({{1}, {}})}, 3);
  log.Compact({1, 2});
  log.TruncateFrom(3);
  EXPECT_THAT(log.GetLatestMembership().membership.voters, testing::ElementsAre(1, 2));
  EXPECT_EQ(log.GetLast(), (LogPosition{1, 2}));
}

TEST(EntryLogTest, OnlyAppliedAndDurableEntriesLeaveTheCache) {
  EntryLog log = MakeLog({1, 1, 1, 1});
  log.MarkDurable(2);
  log.TrimCache(3, 0);
  EXPECT_EQ(log.GetCache().GetFirstIndex(), 3);
  log.MarkDurable(4);
  log.TrimCache(3, 0);
  EXPECT_EQ(log.GetCache().GetFirstIndex(), 4);
}

// A state machine may propose from inside Apply.
TEST(EntryLogTest, EntryDataStaysValidAcrossAppends) {
  EntryLog log = MakeLog({1});
  const std::string_view data = log.GetCache().GetEntry(1).data;
  for (int count = 0; count < 100; ++count) {
    log.Append({1, EntryType::kCommand, std::string(5000, 'x')}, 2);
  }
  EXPECT_EQ(data, "data");
}

}  // namespace
}  // namespace ridgeway::raft
