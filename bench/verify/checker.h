#pragma once

#include <cstdint>
#include <string>

#include "bench/verify/history.h"

namespace ridgeway::verify {

// In the order of severity.
enum class Verdict : uint8_t { kPassed, kUndecided, kViolated };

struct CheckResult {
  Verdict verdict = Verdict::kPassed;
  std::string explanation;   // Unless passed: a counterexample of a few dozen lines at most.
  uint64_t state_count = 0;  // The states that the searches visited.

  bool passed() const { return verdict == Verdict::kPassed; }
};

inline constexpr uint64_t kDefaultMaxStateCount = 5'000'000;

// Checks that:
// - all operations but listings are linearizable together, against Model, with the entries that
//   they returned. A write with unavailable or no_space has no effect. One with outcome_unknown, or
//   still in flight, takes effect at most once, at any time after its invocation;
// - a listing returns no name twice, each of its entries was there at some time during the listing,
//   and each name that it omits was absent at some time during the listing;
// - each entry has one id, each id has one entry, and the locations are those that were written;
// - each write produced one version, and no two writes produced the same.
//
// The verdict is kUndecided if the search of one independent group of operations visits more than
// `max_state_count` states. Deterministic, and free of I/O.
CheckResult CheckHistory(const History& history, uint64_t max_state_count = kDefaultMaxStateCount);

}  // namespace ridgeway::verify
