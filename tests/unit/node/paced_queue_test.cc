#include "runtime/paced_queue.h"

#include <gtest/gtest.h>

#include <numeric>

#include "simulation/environment/simulator.h"

namespace ridgeway {
namespace {

TEST(PacedQueueTest, RunsABurstAtOnceAndTheRestInOrderAtItsRate) {
  simulation::Simulator simulator(1);
  simulation::Process& process = simulator.AddMachine().Start();
  PacedQueue queue(process.GetLoop(), 10ms);
  std::vector<int> order;
  int task_count = 0;
  for (; !queue.IsFull(); ++task_count) {
    queue.Submit([&order, task_count] { order.push_back(task_count); });
  }
  const size_t burst_count = order.size();
  EXPECT_GT(burst_count, 1);
  simulator.RunFor(205ms);
  EXPECT_EQ(order.size(), burst_count + 20);
  simulator.RunFor(1s);
  std::vector<int> expected(task_count);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(order, expected);
}

}  // namespace
}  // namespace ridgeway
