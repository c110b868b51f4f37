#include "raft/history.h"

#include <gtest/gtest.h>

#include "raft/incarnation.h"

namespace ridgeway::raft {
namespace {

// Term 2 ends at index 10, term 3 at 20, and term 900 has reached 30.
std::vector<LogPosition> CreateHistory() {
  return {{2, 10}, {3, 11}, {3, 20}, {900, 21}, {900, 30}};
}

TEST(HistoryTest, LeaderLacksNoEntryOfItsOwnLog) {
  for (LogIndex index = 1; index <= 40; ++index) {
    const uint64_t term = index <= 5 ? 1 : index <= 10 ? 2 : index <= 20 ? 3 : 900;
    EXPECT_FALSE(LacksEntry(CreateHistory(), {term, index})) << index;
  }
}

TEST(HistoryTest, LeaderLacksTheEntriesOfAnotherLog) {
  for (const LogPosition position :
       {LogPosition{3, 21}, {3, 25}, {3, 31}, {4, 15}, {4, 25}, {3, 9}, {2, 11}, {901, 5}}) {
    EXPECT_TRUE(LacksEntry(CreateHistory(), position)) << position.term << " " << position.index;
  }
}

TEST(HistoryTest, RecoveredLeaderAndUnknownHistoryLackNothing) {
  std::vector<LogPosition> history = CreateHistory();
  history.push_back({GetFirstTerm(1), 31});
  EXPECT_FALSE(LacksEntry(history, {901, 100}));
  EXPECT_FALSE(LacksEntry({}, {1, 1}));
}

TEST(HistoryTest, TruncatedEncodingIsAnUnknownHistory) {
  const std::string encoded = EncodeHistory(CreateHistory());
  EXPECT_EQ(DecodeHistory(encoded), CreateHistory());
  EXPECT_TRUE(DecodeHistory(encoded.substr(0, encoded.size() - 1)).empty());
}

}  // namespace
}  // namespace ridgeway::raft
