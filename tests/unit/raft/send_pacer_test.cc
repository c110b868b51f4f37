#include "raft/hosting/send_pacer.h"

#include <gtest/gtest.h>

#include "simulation/environment/simulator.h"

namespace ridgeway::raft {
namespace {

class SendPacerTest : public testing::Test {
 protected:
  // Returns the number of appends in 100 ms, with a proposal of `proposal_bytes` in each 100 us.
  int CountAppends(size_t proposal_bytes) {
    append_count_ = 0;
    for (int count = 0; count < 1000; ++count) {
      if (unsent_bytes_ == 0) pacer_.AddAppends(1);
      unsent_bytes_ += proposal_bytes;
      simulator_.RunFor(100us);
    }
    return append_count_;
  }

  void SendAppends(std::vector<GroupId>& groups) {
    groups.clear();
    pacer_.CountAppendBytes(std::exchange(unsent_bytes_, 0));
    ++append_count_;
  }

  simulation::Simulator simulator_{1};
  simulation::SimulatedLoop& loop_ = simulator_.AddMachine().Start().GetLoop();
  SendPacer pacer_{loop_, [](auto&) {}, [this](auto& groups) { SendAppends(groups); }};
  size_t unsent_bytes_ = 0;
  int append_count_ = 0;
};

TEST_F(SendPacerTest, LoadedNodeSendsHalfAsOftenWhileAppendsAreLarge) {
  loop_.SetBatchingInterval(100us);
  EXPECT_NEAR(CountAppends(500), 135, 15);
  EXPECT_NEAR(CountAppends(1500), 72, 8);
  EXPECT_NEAR(CountAppends(500), 125, 15);
}

TEST_F(SendPacerTest, QuietNodeSendsLargeAppendsAtOnce) {
  loop_.SetBatchingInterval(0us);
  EXPECT_EQ(CountAppends(10'000), 1000);
}

}  // namespace
}  // namespace ridgeway::raft
