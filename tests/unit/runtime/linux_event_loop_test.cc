#include "runtime/linux/loop/linux_event_loop.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <csignal>
#include <future>
#include <set>
#include <thread>

namespace ridgeway {
namespace {

using testing::ElementsAre;

class LinuxEventLoopTest : public testing::Test, public LinuxEventLoop::Flusher {
 protected:
  void Flush() override { events.emplace_back("flush"); }

  Task RecordEvent(const char* name) {
    return [this, name] { events.emplace_back(name); };
  }

  bool WaitForEvents(size_t count) {
    return loop->RunUntil([&] { return events.size() >= count; }, 30s);
  }

  std::vector<std::string> events;
  std::unique_ptr<LinuxEventLoop> loop = *LinuxEventLoop::Create();
};

TEST_F(LinuxEventLoopTest, DeferredTasksPrecedeTheFlushAndYieldedTasksFollowIt) {
  loop->Post([this] {
    loop->Yield(RecordEvent("yielded"));
    loop->RequestFlush(this);
    loop->Defer([this] { loop->Defer(RecordEvent("deferred")); });
  });
  loop->RunOnce(30s);
  EXPECT_THAT(events, ElementsAre("deferred", "flush"));
  loop->RunOnce(Duration::max());
  EXPECT_THAT(events, ElementsAre("deferred", "flush", "yielded"));
}

TEST_F(LinuxEventLoopTest, TimersRunInDeadlineOrderAndNeverEarly) {
  const TimePoint start = loop->Now();
  loop->StartTimer(100us, RecordEvent("first"));
  loop->StartTimer(20ms, RecordEvent("second"));
  loop->StartTimer(Duration::max(), RecordEvent("never"));
  for (int count = 0; count < 10000; ++count) {
    loop->CancelTimer(loop->StartTimer(1ms, RecordEvent("cancelled")));
  }
  ASSERT_TRUE(WaitForEvents(2));
  EXPECT_GE(loop->Now() - start, 20ms);
  EXPECT_THAT(events, ElementsAre("first", "second"));
}

TEST_F(LinuxEventLoopTest, StaleTimerIdCancelsNothing) {
  const EventLoop::TimerId stale = loop->StartTimer(0s, RecordEvent("first"));
  ASSERT_TRUE(WaitForEvents(1));
  loop->StartTimer(0s, RecordEvent("second"));
  loop->CancelTimer(stale);
  EXPECT_TRUE(WaitForEvents(2));
}

TEST_F(LinuxEventLoopTest, ExecutorKeepsItsOrderAndDoesNotWaitForAnother) {
  std::promise<void> log_done;
  loop->RunInBackground(
      BackgroundExecutor::kBulk, [&] { log_done.get_future().wait(); }, RecordEvent("bulk 1"));
  loop->RunInBackground(
      BackgroundExecutor::kBulk, [] {}, RecordEvent("bulk 2"));
  loop->RunInBackground(
      BackgroundExecutor::kLog, [] {}, [&] { log_done.set_value(); });
  ASSERT_TRUE(WaitForEvents(2));
  EXPECT_THAT(events, ElementsAre("bulk 1", "bulk 2"));
}

TEST_F(LinuxEventLoopTest, RecoveryWorkKeepsTheOrderOfTheBulkExecutorOnAnotherThread) {
  constexpr size_t kJobCount = 300;
  std::vector<size_t> order;
  std::set<std::thread::id> threads;
  const auto submit = [&](size_t index, BackgroundExecutor executor) {
    const auto work = [&, index] {
      order.push_back(index);
      threads.insert(std::this_thread::get_id());
    };
    loop->RunInBackground(executor, work, RecordEvent("done"));
  };
  for (size_t index = 0; index < kJobCount; ++index) {
    submit(index, index % 7 == 1 ? BackgroundExecutor::kRecovery : BackgroundExecutor::kBulk);
  }
  ASSERT_TRUE(WaitForEvents(kJobCount));
  EXPECT_EQ(order.size(), kJobCount);
  EXPECT_TRUE(std::ranges::is_sorted(order));
  EXPECT_EQ(threads.size(), 2);
}

TEST_F(LinuxEventLoopTest, OtherThreadsPostAndStop) {
  std::thread poster([this] {
    for (int count = 0; count < 10000; ++count) loop->Post(RecordEvent("posted"));
    loop->Stop();
  });
  loop->Run();
  poster.join();
  EXPECT_EQ(events.size(), 10000U);
}

TEST_F(LinuxEventLoopTest, SignalRunsItsHandlerOnTheLoop) {
  int received_signal = 0;
  ASSERT_TRUE(loop->HandleSignals({SIGUSR1}, [&](int number) { received_signal = number; }).ok());
  raise(SIGUSR1);
  EXPECT_TRUE(loop->RunUntil([&] { return received_signal == SIGUSR1; }, 30s));
}

TEST(LinuxEventLoopJobTest, LongEventsDoNotStarveJobs) {
  const std::unique_ptr<LinuxEventLoop> loop = *LinuxEventLoop::Create();
  loop->GetScheduler().SetRoundTrip(20ms);
  int slice_count = 0;
  Job job(loop->GetScheduler(), WorkClass::kLookup, 1, [&] {
    while (loop->HasSliceTimeLeft()) {
    }
    ++slice_count;
    return true;
  });
  job.Wake();
  constexpr int kIterationCount = 50;
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    loop->Yield([] { std::this_thread::sleep_for(1ms); });
    loop->RunOnce(0s);
  }
  EXPECT_GT(slice_count, 2 * kIterationCount);
}

TEST_F(LinuxEventLoopTest, TaskSeesItsOwnPauseOnlyWithoutTheTimeCache) {
  const auto measure_pause = [&] {
    Duration pause{};
    loop->Yield([&] {
      const TimePoint start_time = loop->Now();
      std::this_thread::sleep_for(2ms);
      pause = loop->Now() - start_time;
    });
    loop->RunOnce(0s);
    return pause;
  };
  EXPECT_EQ(measure_pause(), 0ns);
  loop->DisableTimeCache();
  EXPECT_GE(measure_pause(), 2ms);
}

}  // namespace
}  // namespace ridgeway
