#include "shard/serving/admission.h"

#include <gtest/gtest.h>

#include "simulation/environment/simulator.h"

namespace ridgeway {
namespace {

std::string EncodeFrame(const Request& request, int request_count = 1) {
  std::string frame;
  for (int index = 0; index < request_count; ++index) AppendRequest(request, frame);
  return frame;
}

class AdmissionTest : public testing::Test {
 protected:
  // Observes a frame each millisecond, whose delay grows by `growth` each time.
  void ObserveQueue(Operation operation, Duration growth, int request_count = 1) {
    for (int index = 0; index < 60; ++index) {
      simulator_.RunFor(1ms);
      admission_.ObserveFrame(EncodeFrame({.operation = operation}, request_count), loop_.Now(),
                              index * growth);
    }
  }

  Duration GetSendInterval(Operation operation) const {
    Reply reply;
    admission_.SetSendInterval(operation, reply);
    return reply.send_interval_us * 1us;
  }

  simulation::Simulator simulator_{1};
  EventLoop& loop_ = simulator_.AddMachine().Start().GetLoop();
  Admission admission_{loop_};
};

TEST_F(AdmissionTest, GrowingQueueShowsTheOfferedRate) {
  ObserveQueue(Operation::kCreate, 500us);
  EXPECT_NEAR(admission_.GetQueue(Operation::kCreate).GetOfferedRatio(), 2, 0.1);
  EXPECT_EQ(admission_.GetQueue(Operation::kLookup).GetOfferedRatio(), 1);
}

TEST_F(AdmissionTest, SendIntervalIsShorterThanTheOverloadAndEndsWithIt) {
  ObserveQueue(Operation::kCreate, 500us);
  EXPECT_GT(GetSendInterval(Operation::kCreate), 10ms);
  EXPECT_LT(GetSendInterval(Operation::kCreate), 60ms);
  EXPECT_EQ(GetSendInterval(Operation::kLookup), 0ms);
  ObserveQueue(Operation::kCreate, 0us);
  EXPECT_EQ(GetSendInterval(Operation::kCreate), 0ms);
}

TEST(ReadDelayTest, NewListingsAreShedBeforeNextPagesAndLookups) {
  const Duration first_page_delay = GetMaxReadDelay({.operation = Operation::kList});
  EXPECT_LT(first_page_delay,
            GetMaxReadDelay({.operation = Operation::kList, .cursor = {.directory_id = 7}}));
  EXPECT_LT(first_page_delay, GetMaxReadDelay({}));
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
