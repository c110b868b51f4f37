#include "base/priority_mutex.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <fstream>
#include <latch>
#include <string>
#include <thread>
#include <vector>

namespace ridgeway {
namespace {

// Returns field 18 of proc_pid_stat(5), which is negative for a real-time thread.
int ReadEffectivePriority() {
  std::ifstream file("/proc/thread-self/stat");
  std::string field;
  std::getline(file, field, ')');
  for (int index = 3; index <= 18; ++index) file >> field;
  return std::stoi(field);
}

bool SetPolicy(int policy, int priority) {
  const sched_param parameters{.sched_priority = priority};
  return sched_setscheduler(0, policy, &parameters) == 0;
}

TEST(PriorityMutexTest, HolderInheritsThePriorityOfARealTimeWaiter) {
  if (!SetPolicy(SCHED_FIFO, 1)) GTEST_SKIP() << "SCHED_FIFO is not permitted";
  PriorityMutex mutex;
  std::latch is_locked(1);
  const std::jthread holder([&] {
    EXPECT_TRUE(SetPolicy(SCHED_BATCH, 0));
    const std::lock_guard lock(mutex);
    is_locked.count_down();
    for (int attempt = 0; attempt < 5000 && ReadEffectivePriority() >= 0; ++attempt) {
      std::this_thread::sleep_for(1ms);
    }
    EXPECT_LT(ReadEffectivePriority(), 0);
  });
  is_locked.wait();
  const std::lock_guard lock(mutex);
  EXPECT_TRUE(SetPolicy(SCHED_OTHER, 0));
}

TEST(NonblockingConditionTest, WaitEndsAtItsTimeout) {
  PriorityMutex mutex;
  NonblockingCondition condition;
  std::unique_lock lock(mutex);
  condition.NotifyAll();
  const TimePoint start_time = std::chrono::steady_clock::now();
  EXPECT_FALSE(condition.Wait(lock, 5ms));
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 5ms);
  EXPECT_TRUE(lock.owns_lock());
}

TEST(NonblockingConditionTest, NoNotificationIsLost) {
  constexpr int kThreadCount = 3;
  constexpr int kTurnCount = 3000;
  PriorityMutex mutex;
  NonblockingCondition condition;
  int next_turn = 0;
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (int index = 0; index < kThreadCount; ++index) {
    threads.emplace_back([&, index] {
      for (int turn = index; turn < kTurnCount; turn += kThreadCount) {
        std::unique_lock lock(mutex);
        while (next_turn != turn) ASSERT_TRUE(condition.Wait(lock, 30s));
        ++next_turn;
        lock.unlock();
        condition.NotifyAll();
      }
    });
  }
  threads.clear();
  EXPECT_EQ(next_turn, kTurnCount);
}

}  // namespace
}  // namespace ridgeway
