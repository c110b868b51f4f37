#include "shard/coordination/prepare_window.h"

#include <gtest/gtest.h>

namespace ridgeway {
namespace {

using enum PrepareWindow::Signal;

class PrepareWindowTest : public testing::Test {
 protected:
  // Fills the window and answers it `round_count` times. Returns the size of the last round.
  size_t RunRounds(int round_count, PrepareWindow::Signal signal) {
    size_t size = 0;
    for (; round_count > 0; --round_count) {
      for (size = 0; !window_.IsFull(); ++size) window_.RecordSend();
      for (size_t index = 0; index < size; ++index) window_.RecordReply(now_, now_ + 1s, signal);
      now_ += 1s;
    }
    return size;
  }

  PrepareWindow window_;
  TimePoint now_;
};

TEST_F(PrepareWindowTest, HalvesOnceInEachRoundTrip) {
  EXPECT_EQ(RunRounds(20, kTimely), 256);
  EXPECT_EQ(RunRounds(2, kLate), 128);
}

TEST_F(PrepareWindowTest, OnlyAnOverloadShrinksItBelowItsInitialSize) {
  EXPECT_EQ(RunRounds(20, kLate), 16);
  EXPECT_EQ(RunRounds(20, kOverloaded), 1);
  EXPECT_EQ(RunRounds(20, kLate), 16);
}

}  // namespace
}  // namespace ridgeway
