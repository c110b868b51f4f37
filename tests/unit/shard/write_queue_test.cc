#include "shard/serving/write_queue.h"

#include <gtest/gtest.h>

#include "simulation/environment/simulator.h"

namespace ridgeway {
namespace {

class WriteQueueTest : public testing::Test {
 protected:
  static constexpr size_t kItemBytes = 1024;

  struct Outcomes {
    size_t admitted_count = 0;
    size_t refused_count = 0;
    Duration last_delay{};
    Duration max_delay{};
  };

  void PushItems(const std::string& directory, size_t count, size_t bytes = kItemBytes) {
    const TimePoint now = loop_.Now();
    for (size_t index = 0; index < count; ++index) {
      queue_.Push(directory, bytes, now, now + 400ms, [this, directory, now](bool is_admitted) {
        Outcomes& outcomes = outcomes_[directory];
        ++(is_admitted ? outcomes.admitted_count : outcomes.refused_count);
        if (is_admitted) --free_slot_count_;
        outcomes.last_delay = loop_.Now() - now;
        outcomes.max_delay = std::max(outcomes.max_delay, outcomes.last_delay);
      });
    }
  }

  void FreeSlots(size_t count) {
    free_slot_count_ += count;
    queue_.OnLogSpace();
    simulator_.RunFor(1ms);
  }

  simulation::Simulator simulator_{1};
  EventLoop& loop_ = simulator_.AddMachine().Start().GetLoop();
  size_t free_slot_count_ = 0;
  WriteQueue queue_{loop_, 1, [this] { return free_slot_count_ > 0; }};
  std::map<std::string, Outcomes> outcomes_;
};

TEST_F(WriteQueueTest, DirectoriesGetEqualBytes) {
  PushItems("/large", 1000, 4 * kItemBytes);
  PushItems("/small", 1000);
  FreeSlots(500);
  EXPECT_EQ(outcomes_["/large"].admitted_count, 100);
  EXPECT_EQ(outcomes_["/small"].admitted_count, 400);
}

TEST_F(WriteQueueTest, NewWorkDoesNotOvertakeQueuedWork) {
  EXPECT_FALSE(queue_.CanBypass("/a"));
  PushItems("/a", 1);
  free_slot_count_ = 2;
  EXPECT_FALSE(queue_.CanBypass("/b"));
  FreeSlots(0);
  EXPECT_EQ(outcomes_["/a"].admitted_count, 1);
  EXPECT_TRUE(queue_.CanBypass("/b"));
}

TEST_F(WriteQueueTest, FullFlowLeavesSpaceForOthers) {
  constexpr size_t kCapacity = WriteQueue::kMaxBytes / kItemBytes;
  PushItems("/hot", kCapacity);
  EXPECT_NEAR(outcomes_["/hot"].refused_count, kCapacity * 0.2, 2);
  PushItems("/cold", 100);
  EXPECT_EQ(outcomes_["/cold"].refused_count, 0);

  for (size_t index = 0; index < kCapacity; ++index) PushItems("/" + std::to_string(index), 1);
  FreeSlots(2 * kCapacity);
  EXPECT_GE(free_slot_count_, kCapacity);
}

TEST_F(WriteQueueTest, BurstWaitsAndStandingQueueIsShortened) {
  PushItems("/burst", 250);
  for (int step = 0; step < 250; ++step) FreeSlots(1);
  EXPECT_EQ(outcomes_["/burst"].admitted_count, 250);

  for (int step = 0; step < 1000; ++step) {
    PushItems("/standing", 4);
    FreeSlots(1);
  }
  const Outcomes& outcomes = outcomes_["/standing"];
  EXPECT_EQ(outcomes.admitted_count, 1000);
  EXPECT_LE(outcomes.max_delay, WriteQueue::kBurstInterval);
  EXPECT_LE(outcomes.last_delay, WriteQueue::kTargetDelay + 10ms);
}

TEST_F(WriteQueueTest, FrozenDirectoryWaitsUntilResume) {
  queue_.Freeze("/resumed");
  PushItems("/resumed", 10);
  PushItems("/queued", 10);
  queue_.Freeze("/queued");
  FreeSlots(100);
  simulator_.RunFor(99ms);
  EXPECT_TRUE(outcomes_.empty());
  EXPECT_TRUE(queue_.CanBypass("/other"));
  EXPECT_FALSE(queue_.CanBypass("/resumed"));
  EXPECT_EQ(queue_.GetDelay("/resumed", loop_.Now()), 0ms);

  queue_.Resume("/resumed");
  simulator_.RunFor(1ms);
  EXPECT_EQ(outcomes_["/resumed"].admitted_count, 10);
  EXPECT_EQ(outcomes_["/queued"].admitted_count, 0);
  queue_.Resume("/queued");
  simulator_.RunFor(1ms);
  EXPECT_EQ(outcomes_["/queued"].admitted_count, 10);
}

TEST_F(WriteQueueTest, WorkIsNotAdmittedAfterItsDeadline) {
  PushItems("/a", 100);
  simulator_.RunFor(410ms);
  EXPECT_EQ(queue_.GetDelay("/a", loop_.Now()), 410ms);
  FreeSlots(1);
  EXPECT_EQ(outcomes_["/a"].refused_count, 100);
}

}  // namespace
}  // namespace ridgeway
