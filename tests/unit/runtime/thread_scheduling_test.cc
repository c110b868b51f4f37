#include "runtime/linux/loop/thread_scheduling.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

namespace ridgeway {
namespace {

TEST(ThreadSchedulingTest, OnlyShortJobsKeepARealTimePolicy) {
  std::thread([] {
    sched_param parameters{.sched_priority = 1};
    if (sched_setscheduler(0, SCHED_FIFO, &parameters) != 0) GTEST_SKIP() << "needs CAP_SYS_NICE";
    PreferLowLatency();
    PreemptEventLoops();
    EXPECT_EQ(sched_getscheduler(0), SCHED_FIFO);
    sched_getparam(0, &parameters);
    EXPECT_EQ(parameters.sched_priority, 2);
    PreferThroughput();
    EXPECT_EQ(sched_getscheduler(0), SCHED_BATCH);
  }).join();
}

}  // namespace
}  // namespace ridgeway
