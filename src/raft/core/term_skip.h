#pragma once

#include "raft/core/environment.h"

// A history that continues from a rolled-back disk must not use a term of the forgotten one, or
// different entries would pass for equal. Each function returns the last term to skip after `term`.
namespace ridgeway::raft {

uint64_t ChooseRandomTermSkip(uint64_t term, Environment& environment);

// A term from the wall time is also higher than the forgotten ones. Without that, a witness that
// has compacted its log could win an election, since neither side could compare the committed
// entries. The result is random if `term` is far ahead of the wall time.
uint64_t ChooseWallTimeTermSkip(uint64_t term, Environment& environment);

}  // namespace ridgeway::raft
