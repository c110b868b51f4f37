#include "runtime/linux/loop/direct_poller.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <deque>

#include "runtime/linux/loop/linux_event_loop.h"

namespace ridgeway {
namespace {

struct Input final : LinuxEventLoop::Watcher {
  void OnReady(uint32_t /*events*/) override { Read(); }
  void Read() {
    eventfd_t count = 0;
    if (eventfd_read(descriptor.get(), &count) == 0) read_count += count;
  }
  void Write() const { eventfd_write(descriptor.get(), 1); }

  Descriptor descriptor{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  uint64_t read_count = 0;
};

class DirectPollerTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, input_.descriptor.get(), &watch_), 0);
  }

  void AwaitInput(bool is_enabled = true) {
    poller_.AwaitInput(input_.descriptor.get(), watch_, is_enabled, now_);
  }
  size_t PollDirectly(bool is_enabled = true) {
    return poller_.PollDescriptors(events_, is_enabled, now_);
  }
  int PollEpoll() { return epoll_wait(epoll_.get(), events_.data(), events_.size(), 0); }

  // Returns the time from the request until a poll has found its reply.
  Duration MeasureExchange(Duration reply_delay) {
    const TimePoint start_time = now_;
    AwaitInput();
    for (; PollDirectly() == 0; now_ += 50us) {
      if (now_ + 50us == start_time + reply_delay) input_.Write();
    }
    input_.Read();
    poller_.IgnoreInput(input_.descriptor.get());
    return now_ - start_time;
  }

  Descriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  DirectPoller poller_{epoll_};
  Input input_;
  epoll_event watch_{.events = EPOLLIN | EPOLLET, .data = {.u64 = 77}};
  std::array<epoll_event, 4> events_{};
  TimePoint now_ = TimePoint(1h);
};

TEST_F(DirectPollerTest, ReportsAnAwaitedDescriptorInPlaceOfEpoll) {
  AwaitInput();
  EXPECT_EQ(PollDirectly(), 0U);
  input_.Write();
  EXPECT_EQ(PollEpoll(), 0);
  EXPECT_EQ(poller_.PollDescriptors({}, true, now_), 0U);
  ASSERT_EQ(PollDirectly(), 1U);
  EXPECT_EQ(uint64_t{events_[0].data.u64}, 77U);
  EXPECT_EQ(uint32_t{events_[0].events}, EPOLLIN);
}

TEST_F(DirectPollerTest, IgnoredInputIsReportedAfterTheNextAwait) {
  AwaitInput();
  poller_.IgnoreInput(input_.descriptor.get());
  input_.Write();
  EXPECT_FALSE(poller_.HasAwaitedDescriptors());
  EXPECT_EQ(PollDirectly(), 0U);
  AwaitInput(/*is_enabled=*/false);
  EXPECT_EQ(PollDirectly(/*is_enabled=*/false), 1U);
}

TEST_F(DirectPollerTest, DisablingReturnsADescriptorToEpoll) {
  AwaitInput();
  EXPECT_EQ(PollDirectly(/*is_enabled=*/false), 0U);
  EXPECT_FALSE(poller_.HasAwaitedDescriptors());
  input_.Write();
  EXPECT_EQ(PollEpoll(), 1);
}

TEST_F(DirectPollerTest, LongWaitMovesADescriptorToEpollForABoundedTime) {
  AwaitInput();
  now_ += DirectPoller::kMaxWaitTime;
  EXPECT_EQ(PollDirectly(), 0U);
  AwaitInput();
  EXPECT_FALSE(poller_.HasAwaitedDescriptors());
  input_.Write();
  EXPECT_EQ(PollEpoll(), 1);
  now_ += DirectPoller::kEpollDuration;
  AwaitInput();
  EXPECT_TRUE(poller_.HasAwaitedDescriptors());
}

TEST_F(DirectPollerTest, FirstPollFollowsTheUsualDelayOfReplies) {
  for (int count = 0; count < 5000; ++count) ASSERT_LE(MeasureExchange(600us), 650us);
  EXPECT_GE(MeasureExchange(100us), 550us);
  for (int count = 0; count < 2000; ++count) MeasureExchange(100us);
  EXPECT_LE(MeasureExchange(100us), 150us);
}

class AwaitInputTest : public testing::Test {
 protected:
  void SetUp() override {
    loop_->EnableBatching(100us);
    ASSERT_TRUE(RunBatchesUntil([] { return true; }));
  }

  Input& AddInput() {
    Input& input = inputs_.emplace_back();
    EXPECT_TRUE(loop_->Watch(input.descriptor.get(), EPOLLIN, &input).ok());
    return input;
  }

  bool RunBatchesUntil(absl::FunctionRef<bool()> is_done) {
    for (const TimePoint deadline = loop_->Now() + 30s; loop_->Now() < deadline;) {
      if (loop_->GetBatchingInterval() == 100us && is_done()) return true;
      for (uint64_t sender = 0; sender < 1000; ++sender) loop_->CountArrival(sender);
      loop_->RunOnce(1ms);
    }
    return false;
  }

  std::deque<Input> inputs_;
  std::unique_ptr<LinuxEventLoop> loop_ = *LinuxEventLoop::Create();
};

TEST_F(AwaitInputTest, MoreDescriptorsThanEventsOfAnIterationGetTheirInput) {
  for (int count = 0; count < 300; ++count) AddInput();
  for (uint64_t round = 1; round <= 3; ++round) {
    for (Input& input : inputs_) {
      loop_->AwaitInput(input.descriptor.get());
      input.Write();
    }
    ASSERT_TRUE(RunBatchesUntil([&] {
      return std::ranges::all_of(inputs_,
                                 [&](const Input& input) { return input.read_count == round; });
    }));
    for (Input& input : inputs_) loop_->IgnoreInput(input.descriptor.get());
  }
}

TEST_F(AwaitInputTest, InputAfterTheEndOfBatchingArrives) {
  Input& input = AddInput();
  loop_->AwaitInput(input.descriptor.get());
  while (loop_->GetBatchingInterval() > 0s) loop_->RunOnce(1ms);
  input.Write();
  EXPECT_TRUE(loop_->RunUntil([&] { return input.read_count == 1; }, 30s));
}

TEST_F(AwaitInputTest, WatchAndUnwatchApplyToAnAwaitedDescriptor) {
  Input& input = AddInput();
  const int descriptor = input.descriptor.get();
  loop_->AwaitInput(descriptor);
  ASSERT_TRUE(loop_->Watch(descriptor, EPOLLIN, &input).ok());
  loop_->AwaitInput(descriptor);
  input.Write();
  loop_->Unwatch(descriptor);
  loop_->RunOnce(0s);
  EXPECT_EQ(input.read_count, 0U);
  ASSERT_TRUE(loop_->Watch(descriptor, EPOLLIN, &input).ok());
  loop_->RunOnce(0s);
  EXPECT_EQ(input.read_count, 1U);
}

}  // namespace
}  // namespace ridgeway
