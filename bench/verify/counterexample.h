#pragma once

#include <span>
#include <string>

#include "bench/verify/steps.h"

namespace ridgeway::verify {

// Explains why `order`, the indexes of the longest valid sequence of `steps`, cannot be extended.
// `model` is the state after it. At least one step must be missing from `order`.
std::string FormatCounterexample(std::span<const Step> steps, std::span<const size_t> order,
                                 const Model& model);

}  // namespace ridgeway::verify
