#include "raft/core/term_skip.h"

#include "raft/incarnation.h"

namespace ridgeway::raft {
namespace {

constexpr Duration kWallTimePerTerm = 100ms;
constexpr uint64_t kMaxRandomTermCount = 1 << 16;
// A voter that has started a little earlier, or whose clock is ahead, may have skipped this far.
constexpr uint64_t kMaxWallTimeLeadTermCount = 32;

}  // namespace

uint64_t ChooseRandomTermSkip(uint64_t term, Environment& environment) {
  return term + 1 + environment.GenerateRandom() % kMaxRandomTermCount;
}

uint64_t ChooseWallTimeTermSkip(uint64_t term, Environment& environment) {
  const auto offset = static_cast<uint64_t>(environment.GetWallTime() / kWallTimePerTerm);
  const uint64_t wall_time_term = GetFirstTerm(GetIncarnation(term)) + offset;
  if (offset < GetFirstTerm(1) / 2 && wall_time_term + kMaxWallTimeLeadTermCount > term) {
    return std::max(wall_time_term, term + 1);
  }
  return ChooseRandomTermSkip(term, environment);
}

}  // namespace ridgeway::raft
