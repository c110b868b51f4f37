#include "raft/core/message.h"

#include <gtest/gtest.h>

namespace ridgeway::raft {
namespace {

bool IsAcceptedInAppend(const EntryView& entry) {
  std::string payload;
  AppendEntry(entry, payload);
  std::string bytes;
  AppendMessage({.term = 5, .position = {3, 10}, .payload = payload}, bytes);
  ByteReader reader(bytes);
  ReadMessage(reader);
  return reader.ok();
}

TEST(MessageTest, RoundTripsAndRejectsEveryTruncation) {
  const Message message{
      MessageType::kReadReply, kLastBlock, 2, 3, {4, 5}, 6, 7, 8, UINT64_MAX, "x"};
  std::string bytes;
  AppendMessage(message, bytes);
  ByteReader reader(bytes);
  EXPECT_EQ(ReadMessage(reader), message);
  for (size_t size = 0; size < bytes.size(); ++size) {
    ByteReader truncated_reader(std::string_view(bytes).substr(0, size));
    ReadMessage(truncated_reader);
    EXPECT_FALSE(truncated_reader.ok()) << size;
  }
}

TEST(MessageTest, RejectsEntriesThatNoLeaderCouldHaveWritten) {
  EXPECT_TRUE(IsAcceptedInAppend({4, EntryType::kCommand, "a"}));
  EXPECT_FALSE(IsAcceptedInAppend({2, EntryType::kCommand, "a"}));
  EXPECT_FALSE(IsAcceptedInAppend({6, EntryType::kCommand, "a"}));
  EXPECT_FALSE(IsAcceptedInAppend({4, EntryType::kMembership, "a"}));
  EXPECT_FALSE(IsAcceptedInAppend({4, static_cast<EntryType>(9), "a"}));
}

}  // namespace
}  // namespace ridgeway::raft
