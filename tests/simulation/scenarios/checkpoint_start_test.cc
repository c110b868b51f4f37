#include <gtest/gtest.h>

#include "simulation/bursts/burst_run.h"

namespace ridgeway::simulation {
namespace {

// These clients get few other replies, so most learn of the split from a redirect. One node would
// need 0.25 s for one redirect to each.
TEST(CheckpointStartTest, ReplicasShareTheRedirectsOfManyClients) {
  const BurstResult result = RunBurst({.node_count = 16,
                                       .client_count = 2000,
                                       .round_trip_ms = 0.2,
                                       .background_load = 0.15,
                                       .checkpoint_load = 3,
                                       .burst_s = 0.6,
                                       .recovery_s = 0});
  EXPECT_LT(result.Summarize(BurstClass::kCheckpoint).max / 1ms, 500);
  EXPECT_LT(result.Summarize(BurstClass::kWrite).p99 / 1ms, 200);
}

}  // namespace
}  // namespace ridgeway::simulation
