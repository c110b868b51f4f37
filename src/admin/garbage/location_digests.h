#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>
#include <vector>

#include "admin/garbage/garbage_control.h"
#include "runtime/principal.h"

// What a credential with a write grant, and without the admin role, can read about the locations of
// the whole cluster: the ComputeLocationDigest of each.
namespace ridgeway {

using DigestVisitor = absl::FunctionRef<void(uint64_t)>;

// The most locations of a LocationFilter that fits into a request of such a credential.
inline constexpr size_t kMaxRestrictedFilterLocationCount = 24'000;

// Returns those of the session's credential.
Result<std::vector<Grant>> LoadGrants(Session& session);

// Visits the locations of the live and trashed shared files of a new cut, some of them repeatedly.
// It may skip those that the LocationFilter `filter` lacks.
Status VisitSharedFileDigests(Session& session, const std::string& filter, DigestVisitor visit);

// A location passes through these lists in this order, so a reader in that order misses none.
struct ReleasedLocationVisitor {
  DigestVisitor visit_candidate;
  DigestVisitor visit_queued;
  DigestVisitor visit_acknowledged;  // The last kMaxFreedLocationCount of each shard.
};

struct VisitedQueues {
  GarbageReplies ends;  // The `starts` of a visit that continues this one.
  // A location that was queued after `starts` may have been delivered, and was in no list.
  bool may_have_missed_delivery = false;
};

// Visits the locations that files have released, with those of removed trees. It omits the
// candidates and the queued locations that are older than the statuses `starts`.
Result<VisitedQueues> VisitReleasedDigests(Session& session, const GarbageReplies& starts,
                                           const ReleasedLocationVisitor& visitor);

}  // namespace ridgeway
