#include "shard/serving/admission.h"

#include <gtest/gtest.h>

#include "simulation/environment/simulator.h"

namespace ridgeway {
namespace {

class AdmissionTest : public testing::Test {
 protected:
  // Observes a frame each millisecond, whose delay grows by `growth` each time.
  void ObserveQueue(Operation operation, Duration growth) {
    for (int index = 0; index < 60; ++index) {
      simulator_.RunFor(1ms);
      admission_.ObserveDelay(operation, loop_.Now(), index * growth);
    }
  }

  simulation::Simulator simulator_{1};
  EventLoop& loop_ = simulator_.AddMachine().Start().GetLoop();
  Admission admission_{loop_};
};

TEST_F(AdmissionTest, GrowingQueueShowsTheOfferedRate) {
  ObserveQueue(Operation::kCreate, 500us);
  EXPECT_TRUE(admission_.IsBusy());
  EXPECT_NEAR(admission_.GetQueue(Operation::kCreate).GetOfferedRatio(), 2, 0.1);
  EXPECT_EQ(admission_.GetQueue(Operation::kLookup).GetOfferedRatio(), 1);
  ObserveQueue(Operation::kLookup, 0us);
  EXPECT_FALSE(admission_.IsBusy());
}

TEST_F(AdmissionTest, FollowerReportsOnlyALeaderThatIsSlowNow) {
  admission_.ObserveLeaderDelay(1ms);
  EXPECT_EQ(admission_.GenerateLeaderRetryAfterUs(), 0);
  admission_.ObserveLeaderDelay(100ms);
  EXPECT_GE(admission_.GenerateLeaderRetryAfterUs(), 100'000);
  admission_.ObserveLeaderDelay(4s);  // After a pause.
  EXPECT_LT(admission_.GenerateLeaderRetryAfterUs(), 500'000);
  simulator_.RunFor(100ms);
  EXPECT_EQ(admission_.GenerateLeaderRetryAfterUs(), 0);
}

}  // namespace
}  // namespace ridgeway
