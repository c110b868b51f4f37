#pragma once

#include <set>
#include <string>

#include "admin/garbage/live_locations.h"

namespace ridgeway {

// A suspension of the garbage delivery that belongs to one command. The rule: a command ends only
// its own suspension, and only after a search that began after its last write. To end another one,
// it takes that over first, and searches then. So no location is delivered while a restore runs,
// or on evidence that is older than a write of any restore. The shards enforce the order: each
// write carries the suspension's fence, and fails once any command has ended the suspension.
class RestoreSuspension {
 public:
  // The reason is `reason_prefix` and a random number. Waits while the other restores hold too many
  // suspensions and some of them end. If none ends, it shares kRestoreOverflowSuspension.
  static Result<RestoreSuspension> BeginForRestore(Session& session,
                                                   const std::string& reason_prefix);

  // Ends the suspension `reason` of another command, unless the queue is on and files share a
  // location. First marks each file that has a location of a shared file.
  static Status EndForeignSuspension(Session& session, const std::string& reason);

  const std::string& reason() const { return reason_; }
  bool has_taken_over() const { return takeover_time_.has_value(); }

  // The field of kGarbageFenceExtension. Empty below feature version 6. It changes after a lapse.
  std::string GetFence() const;

  // Ends the other suspensions that start with `reason_prefix`.
  Status TakeOverAll(std::string_view reason_prefix);

  // A restore calls Renew before each batch of creates for which this is true.
  bool IsRenewalDue() const;

  // Restores the suspension on the shards that lack it. Returns true if there were any.
  Result<bool> Renew();

  // Removes the locations that `is_created` accepts from what was queued before the suspension.
  // That needs no search, and also covers a file that has been deleted while the queue was off.
  Status CancelEarlierLocations(LocationPredicate is_created) const;

  // Call it after the last write. Returns the shared locations among `affected`,
  // if the queue is on and `finds_copies`. Removes the affected locations of existing files from
  // the queues.
  Result<SharedLocations> SearchOwners(const LocationSelection& affected,
                                       bool finds_copies = true) const;

  // With a `successor`, that suspension replaces this one. Otherwise, if this one covers the writes
  // of another command, the delay of the backlog restarts: a file of that command may have been
  // deleted while the queue was off, which leaves no evidence for a search.
  Status End(std::string_view successor = {}) const;

 private:
  RestoreSuspension(Session& session, std::string reason)
      : session_(&session), reason_(std::move(reason)) {}

  // Returns the queues after the suspension.
  Result<GarbageReplies> Suspend();
  Result<bool> TrySuspendWithinLimit();
  Status TakeOver(const GarbageReplies& queues, const std::string& other_reason);

  Session* session_;
  std::string reason_;
  // Several if the suspension has lapsed on some shards, or if restores share it.
  std::set<uint64_t> fence_ids_;
  QueueEnds own_starts_;
  QueueEnds starts_;  // Of the earliest suspension that this one has replaced.
  bool covers_foreign_writes_ = false;
  TimePoint renewal_time_;
  std::optional<TimePoint> takeover_time_;  // Of the last suspension of a restore.
};

}  // namespace ridgeway
