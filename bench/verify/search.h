#pragma once

#include <span>

#include "bench/verify/checker.h"
#include "bench/verify/steps.h"

namespace ridgeway::verify {

// Searches for an order of `steps`, one group from SplitHistory, that respects real time and in
// which each step is enabled: Wing and Gong's depth-first search, with Lowe's memoization.
CheckResult SearchLinearization(const Model& initial_model, std::span<const Step> steps,
                                uint64_t max_state_count);

}  // namespace ridgeway::verify
