#pragma once

#include "namespace/release_owner.h"
#include "shard/state/shard_state.h"

namespace ridgeway {

// Passes the locations that a shard queues after this object's construction, as garbage or as
// candidates, to its GarbageAttribution.
class ReleaseTracker {
 public:
  explicit ReleaseTracker(ShardState& state)
      : attribution_(state.garbage_attribution),
        garbage_(state.name_space.store().garbage_queue().header()),
        candidates_(state.name_space.store().candidate_queue()),
        first_garbage_sequence_(garbage_.next_sequence()),
        first_candidate_sequence_(candidates_.next_sequence()) {}

  bool HasReleases() const {
    return garbage_.next_sequence() != first_garbage_sequence_ ||
           candidates_.next_sequence() != first_candidate_sequence_;
  }

  void AttributeReleases(ReleaseOwner owner) const {
    attribution_.AddRelease(owner, first_garbage_sequence_, garbage_);
    AttributeCandidates(owner);
  }

  // Ignores those that an earlier call has attributed.
  void AttributeCandidates(ReleaseOwner owner) const {
    attribution_.AddCandidates(owner, first_candidate_sequence_, candidates_);
  }

  // After a command that may have removed candidates, or moved them to the garbage queue.
  void AttributeSweptCandidates() const {
    attribution_.MoveSweptCandidates(candidates_, first_garbage_sequence_, garbage_);
  }

 private:
  GarbageAttribution& attribution_;
  const pb::GarbageQueueHeader& garbage_;
  const CandidateQueue& candidates_;
  const uint64_t first_garbage_sequence_;
  const uint64_t first_candidate_sequence_;
};

}  // namespace ridgeway
