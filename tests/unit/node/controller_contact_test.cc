#include "node/reporting/controller_contact.h"

#include <gtest/gtest.h>

namespace ridgeway {
namespace {

ControllerContact::Timestamp MakeTimestamp(Duration time) { return {TimePoint(time), time}; }

TEST(ControllerContactTest, SilenceIsTheLongerIntervalOfBothClocks) {
  ControllerContact contact;
  EXPECT_EQ(contact.GetSilence(MakeTimestamp(10s)), std::nullopt);
  contact.RecordReply(MakeTimestamp(10s));
  EXPECT_EQ(contact.GetSilence({TimePoint(11s), 100s}), 90s);
  EXPECT_EQ(contact.GetSilence({TimePoint(50s), 0s}), 40s);
}

TEST(ControllerContactTest, RepliesAfterAGapCountOnlyIfTheyOutlastAPausedLeader) {
  ControllerContact contact;
  for (const Duration time : {10s, 100s, 101s, 102s}) contact.RecordReply(MakeTimestamp(time));
  EXPECT_EQ(contact.GetSilence(MakeTimestamp(103s)), 93s);
  for (const Duration time : {103s, 104s}) contact.RecordReply(MakeTimestamp(time));
  EXPECT_EQ(contact.GetSilence(MakeTimestamp(105s)), 1s);
}

}  // namespace
}  // namespace ridgeway
