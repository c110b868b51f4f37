#pragma once

#include "admin/session.h"

namespace ridgeway {

struct SweepSummary {
  uint64_t candidate_count = 0;
  uint64_t queued_count = 0;  // Each other candidate has an owner, or repeats a location.
};

// Moves to the garbage queue each location that a shared file has released before the call, and
// that no live or trashed file has. Drops the other candidates, since their owners will release
// them again. Any error ends it and loses nothing. It holds up to `max_round_candidate_count`
// candidates in memory, and reads the whole namespace once for each such round.
Result<SweepSummary> SweepCandidates(Session& session,
                                     uint64_t max_round_candidate_count = 28'000'000);

}  // namespace ridgeway
