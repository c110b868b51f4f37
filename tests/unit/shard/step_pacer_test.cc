#include "shard/step_pacer.h"

#include <gtest/gtest.h>

#include "simulation/environment/simulator.h"

namespace ridgeway {
namespace {

// Returns the number of steps of 100 us that run in 100 ms.
int CountSteps(StepPacer::Priority priority, Duration batching_interval) {
  simulation::Simulator simulator(1);
  simulation::SimulatedLoop& loop = simulator.AddMachine().Start().GetLoop();
  loop.SetBatchingInterval(batching_interval);
  StepPacer pacer(loop, 1, 100us);
  int step_count = 0;
  const std::function<void()> run_step = [&] {
    ++step_count;
    pacer.Start(priority, run_step);
  };
  pacer.Start(priority, run_step);
  simulator.RunFor(100ms);
  return step_count;
}

TEST(StepPacerTest, OnlyBackgroundWorkSlowsDownOnALoadedNode) {
  EXPECT_NEAR(CountSteps(StepPacer::Priority::kBackground, 0us), 500, 5);
  EXPECT_NEAR(CountSteps(StepPacer::Priority::kBackground, 100us), 100, 5);
  EXPECT_NEAR(CountSteps(StepPacer::Priority::kForeground, 100us), 500, 5);
}

}  // namespace
}  // namespace ridgeway
