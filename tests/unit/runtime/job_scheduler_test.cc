#include "runtime/job_scheduler.h"

#include <gmock/gmock.h>

#include <map>
#include <optional>

namespace ridgeway {
namespace {

// Functions, because GCC 12 reports -Wuninitialized for an AnyInvocable of a captureless lambda.
bool ReportMoreWork() { return true; }
bool ReportNoWork() { return false; }

class JobSchedulerTest : public testing::Test {
 protected:
  // Returns the group of the job that ran.
  GroupId RunSlice() {
    GroupId running_group = 0;
    scheduler_.RunSlice([&](WorkClass /*work_class*/, GroupId group) {
      running_group = group;
      cpu_times_[group] += slice_lengths_.at(group);
      return slice_lengths_.at(group);
    });
    return running_group;
  }

  void RunSlices(int slice_count) {
    for (int index = 0; index < slice_count; ++index) RunSlice();
  }

  JobScheduler scheduler_;
  std::map<GroupId, Duration> slice_lengths_ = {{1, 100us}, {2, 10us}};
  std::map<GroupId, Duration> cpu_times_;
  Job busy_job_{scheduler_, WorkClass::kLookup, 1, ReportMoreWork};
};

TEST_F(JobSchedulerTest, SharesCpuTimeAndNotSlices) {
  Job other_job(scheduler_, WorkClass::kLookup, 2, ReportMoreWork);
  busy_job_.Wake();
  RunSlices(1000);
  cpu_times_.clear();
  other_job.Wake();  // Its idle time gives it no credit.
  RunSlices(1100);
  EXPECT_NEAR(ToSeconds(cpu_times_[1]) / ToSeconds(cpu_times_[2]), 1, 0.03);
}

TEST_F(JobSchedulerTest, BackgroundWorkGetsASmallShareAndDoesNotStarve) {
  Job background_job(scheduler_, WorkClass::kBackground, 2, ReportMoreWork);
  busy_job_.Wake();
  background_job.Wake();
  RunSlices(1000);
  EXPECT_NEAR(ToSeconds(cpu_times_[1]) / ToSeconds(cpu_times_[2]), 8, 0.2);
}

TEST_F(JobSchedulerTest, ReceivingGetsALargerShareUnlessItsOwnReadsWait) {
  Job receive_job(scheduler_, WorkClass::kReceive, 2, ReportMoreWork);
  busy_job_.Wake();
  receive_job.Wake();
  RunSlices(1000);
  EXPECT_NEAR(ToSeconds(cpu_times_[1]) / ToSeconds(cpu_times_[2]), 2, 0.1);

  Job lookup_job(scheduler_, WorkClass::kLookup, 2, ReportMoreWork);
  lookup_job.Wake();
  cpu_times_.clear();
  RunSlices(10'000);
  EXPECT_NEAR(ToSeconds(cpu_times_[2]) / ToSeconds(cpu_times_[1]), 1 + 1.0 / 8, 0.01);
}

TEST_F(JobSchedulerTest, SendFollowsOneSliceOfEachReceiveJob) {
  slice_lengths_.insert({{3, 10us}, {4, 10us}});
  Job send_job(scheduler_, WorkClass::kEvent, 3, ReportNoWork);
  Job drained_job(scheduler_, WorkClass::kReceive, 2, ReportNoWork);
  Job backlogged_job(scheduler_, WorkClass::kReceive, 4, ReportMoreWork);
  for (int round = 0; round < 3; ++round) {
    send_job.Wake();
    drained_job.Wake();
    backlogged_job.Wake();
    EXPECT_THAT((std::array{RunSlice(), RunSlice()}), testing::UnorderedElementsAre(2, 4));
    EXPECT_EQ(RunSlice(), 3U);
  }
}

TEST_F(JobSchedulerTest, FrequentSendsDoNotRaiseTheShareOfReceiving) {
  slice_lengths_ = {{1, 10us}, {2, 50us}, {3, 1us}};
  Job send_job(scheduler_, WorkClass::kEvent, 3, ReportNoWork);
  Job receive_job(scheduler_, WorkClass::kReceive, 2, ReportNoWork);
  busy_job_.Wake();
  for (int round = 0; round < 10'000; ++round) {
    send_job.Wake();
    receive_job.Wake();
    RunSlices(3);
  }
  EXPECT_NEAR(ToSeconds(cpu_times_[1]) / ToSeconds(cpu_times_[2]), 2, 0.1);
}

TEST_F(JobSchedulerTest, LightJobWaitsForAtMostOneSliceOfABusyOne) {
  Job light_job(scheduler_, WorkClass::kReceive, 2, ReportNoWork);
  busy_job_.Wake();
  for (int round = 0; round < 100; ++round) {
    light_job.Wake();
    EXPECT_TRUE(RunSlice() == 2 || RunSlice() == 2);
    RunSlices(round % 3);
  }
}

TEST_F(JobSchedulerTest, PreemptionOfALightJobHardlyDelaysItsNextSlice) {
  Job light_job(scheduler_, WorkClass::kReceive, 2, ReportNoWork);
  slice_lengths_[2] = 3ms;
  light_job.Wake();
  busy_job_.Wake();
  ASSERT_EQ(RunSlice(), 2);
  light_job.Wake();
  while (RunSlice() != 2) {
  }
  EXPECT_LE(cpu_times_[1], 500us);
}

TEST_F(JobSchedulerTest, RunTimeFollowsTheEventsOnlyOnASlowNetwork) {
  scheduler_.SetRoundTrip(200us);
  EXPECT_EQ(scheduler_.GetRunTime(500us, 0us), kSliceLength);
  scheduler_.SetRoundTrip(20ms);
  EXPECT_EQ(scheduler_.GetRunTime(500us, 0us), 1500us);
  EXPECT_EQ(scheduler_.GetRunTime(30ms, 0us), 2ms);
}

TEST_F(JobSchedulerTest, BusyLoopPollsAtMostOnceInABatchingInterval) {
  scheduler_.SetRoundTrip(200us);
  EXPECT_EQ(scheduler_.GetRunTime(500us, 100us), 100us);
  EXPECT_EQ(scheduler_.GetRunTime(500us, 1s), 2ms);
}

TEST_F(JobSchedulerTest, JobMayBeDestroyedWhileReadyOrWhileItsSliceFinishes) {
  std::optional<Job> job;
  job.emplace(scheduler_, WorkClass::kApply, 2, ReportMoreWork).Wake();
  job.emplace(scheduler_, WorkClass::kApply, 2, ReportMoreWork);
  EXPECT_FALSE(scheduler_.HasReadyJobs());
  job->Wake();
  scheduler_.RunSlice([&](WorkClass /*work_class*/, GroupId /*group*/) {
    job.reset();
    return Duration(1us);
  });
  EXPECT_FALSE(scheduler_.HasReadyJobs());
}

}  // namespace
}  // namespace ridgeway
