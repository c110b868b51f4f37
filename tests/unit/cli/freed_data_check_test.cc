#include "admin/garbage/freed_data_check.h"

#include <gmock/gmock.h>

namespace ridgeway {
namespace {

using testing::HasSubstr;

class FreedDataCheckTest : public testing::Test {
 protected:
  FreedDataCheckTest() {
    queue_.set_shard(1);
    AdvanceTime(1'000'000);
  }

  pb::GarbageSettings& settings() { return *queue_.mutable_header()->mutable_settings(); }

  void AdvanceTime(int64_t duration_s) {
    queue_.set_wall_time_us(queue_.wall_time_us() + duration_s * 1'000'000);
  }

  void EnableQueue(uint64_t delay_s) {
    settings().set_version(settings().version() + 1);
    settings().set_enabled(true);
    settings().set_delay_s(delay_s);
  }

  void TakeBackup() { positions_ = MakeGarbagePositions({queue_}); }

  // Empty if the backup is accepted.
  std::string GetRefusal(bool is_same_cluster) const {
    return CheckNoDataWasFreed(positions_, {queue_}, is_same_cluster).message();
  }

  pb::GarbageReply queue_;
  pb::GarbagePositions positions_;
};

TEST_F(FreedDataCheckTest, BackupWithoutATimeNeedsAQueueThatIsOff) {
  EXPECT_EQ(GetRefusal(/*is_same_cluster=*/false), "");
  EnableQueue(100);
  EXPECT_THAT(GetRefusal(/*is_same_cluster=*/false), HasSubstr("does not record its time"));
}

// Another shard may then deliver an older entry with the same location.
TEST_F(FreedDataCheckTest, VerificationOfALaterReleaseCountsAsItsDelivery) {
  EnableQueue(100);
  queue_.mutable_header()->set_next_sequence(5);
  TakeBackup();
  queue_.mutable_header()->set_max_due_end(5);
  EXPECT_EQ(GetRefusal(/*is_same_cluster=*/true), "");
  queue_.mutable_header()->set_max_due_end(6);
  EXPECT_THAT(GetRefusal(/*is_same_cluster=*/true), HasSubstr("newer than the backup"));
}

TEST_F(FreedDataCheckTest, RefusesABackupFromTheFuture) {
  EnableQueue(100);
  TakeBackup();
  AdvanceTime(-1);
  EXPECT_EQ(GetRefusal(/*is_same_cluster=*/false), "");
  AdvanceTime(-59);
  EXPECT_THAT(GetRefusal(/*is_same_cluster=*/false), HasSubstr("60 s ahead"));
}

TEST_F(FreedDataCheckTest, RaisedDelayCountsOnlyWithACompleteRecordOfDeliveries) {
  EnableQueue(10);
  TakeBackup();
  AdvanceTime(50);
  EnableQueue(100);
  EXPECT_EQ(GetRefusal(/*is_same_cluster=*/true), "");
  EXPECT_THAT(GetRefusal(/*is_same_cluster=*/false), HasSubstr("is 10 s"));
  queue_.set_incarnation(1);
  EXPECT_THAT(GetRefusal(/*is_same_cluster=*/true), HasSubstr("is 10 s"));
}

TEST_F(FreedDataCheckTest, RecoveryAfterUnknownSettingsIsNoEvidence) {
  queue_.set_incarnation(1);
  EnableQueue(100);
  TakeBackup();
  EnableQueue(0);
  EnableQueue(100);
  EXPECT_EQ(GetRefusal(/*is_same_cluster=*/true), "");
  queue_.set_incarnation(2);
  EXPECT_THAT(GetRefusal(/*is_same_cluster=*/true), HasSubstr("recovered shard"));
}

TEST_F(FreedDataCheckTest, LaterInheritedDeliveriesNeedInheritedSettings) {
  EnableQueue(100);
  EnableQueue(100);
  TakeBackup();
  settings().Clear();
  pb::InheritedDeliveries& deliveries = *queue_.mutable_header()->mutable_inherited_deliveries();
  deliveries.set_release_time_us(positions_.wall_time_us());
  EXPECT_EQ(GetRefusal(/*is_same_cluster=*/false), "");
  deliveries.set_release_time_us(positions_.wall_time_us() + 1);
  EXPECT_EQ(GetRefusal(/*is_same_cluster=*/true), "");
  EXPECT_THAT(GetRefusal(/*is_same_cluster=*/false), HasSubstr("later backup"));
  settings().set_version(1);
  settings().set_inherited_version(1);
  EXPECT_THAT(GetRefusal(/*is_same_cluster=*/false), HasSubstr("later backup"));
  settings().set_version(2);
  settings().set_inherited_version(2);
  EXPECT_EQ(GetRefusal(/*is_same_cluster=*/false), "");
}

TEST_F(FreedDataCheckTest, AcceptsTheDeliveriesThatTheBackupHasInherited) {
  queue_.mutable_header()->mutable_inherited_deliveries()->set_release_time_us(
      queue_.wall_time_us() + 1);
  TakeBackup();
  EXPECT_EQ(GetRefusal(/*is_same_cluster=*/false), "");
}

}  // namespace
}  // namespace ridgeway
