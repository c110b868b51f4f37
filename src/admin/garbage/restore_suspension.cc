#include "admin/garbage/restore_suspension.h"

#include <algorithm>

#include "admin/cut/cut_retry.h"
#include "admin/environment.h"
#include "admin/garbage/live_locations.h"
#include "admin/garbage/queue_start.h"
#include "admin/interrupt.h"
#include "admin/output.h"
#include "admin/wait.h"
#include "base/check.h"
#include "base/coding.h"
#include "base/errors.h"
#include "shard/recovery/suspension.h"

namespace ridgeway {
namespace {

// A shard holds 64 suspensions. The others remain for recoveries and for 'garbage resume'.
constexpr ptrdiff_t kMaxRestoreSuspensionCount = 48;
constexpr Duration kSuspensionTurnoverTimeout = 5s;
constexpr Duration kMaxRetryInterval = 200ms;
constexpr Duration kRenewalInterval = 1s;
// If a restore without a fence still runs, it has renewed its suspension after this time.
constexpr Duration kTakeoverDelay = 2 * kRenewalInterval;
constexpr Duration kMaxDeliveryWait = 5min;
constexpr Duration kSilentDeliveryWait = 5s;

std::string GenerateReason(std::string_view prefix) {
  return fmt::format("{}{:08x}", prefix, static_cast<uint32_t>(GetEnvironment().GenerateRandom()));
}

// A shard lists its suspensions in the order of their starts. Holds also for a missing `reason`.
bool IsWithinLimit(const GarbageReplies& queues, const std::string& reason) {
  return std::ranges::all_of(queues, [&](const pb::GarbageReply& queue) {
    const auto& reasons = queue.header().suspensions();
    return std::ranges::find(reasons, reason) - reasons.begin() < kMaxRestoreSuspensionCount;
  });
}

// Returns 0 if the shard lacks the suspension or its fence.
uint64_t FindFenceId(const pb::GarbageReply& queue, const std::string& reason) {
  for (const auto& start : queue.header().suspension_starts()) {
    if (start.reason() == reason) return start.fence_id();
  }
  return 0;
}

bool IsBelowFenceVersion(const pb::GarbageReply& queue) { return !queue.stores_fences(); }

// The search of a running 'garbage enable' may be older than the last write.
bool MayQueueLocations(const GarbageReplies& queues) {
  return HasSuspension(queues, kSearchSuspension) ||
         std::ranges::any_of(queues, [](const pb::GarbageReply& queue) {
           return queue.header().settings().enabled();
         });
}

// No verification can run while a shard does not answer, or has a lasting suspension. A shard asks
// for a pause only if it expects its own suspensions to end.
bool CanPauseHelpReaders(const GarbageReplies& queues) {
  const auto starved = std::ranges::find_if(queues, &pb::GarbageReply::needs_verification);
  return starved != queues.end() && std::ranges::all_of(queues, [&](const pb::GarbageReply& queue) {
           const auto is_ending = [&](const std::string& reason) {
             return std::ranges::count(starved->header().suspensions(), reason) > 0;
           };
           return queue.error() == 0 &&
                  std::ranges::all_of(queue.header().suspensions(), is_ending);
         });
}

// A suspension aborts the verification, so commands that overlap or follow each other closely would
// stop all delivery.
void WaitForStarvedReaders(Session& session) {
  const auto can_suspend = [&] {
    // The first statuses may have met a suspension that was ending on one shard after another.
    for (int count = 0; count < 2 && !IsInterrupted(); ++count) {
      const Result<GarbageReplies> queues = PollGarbageQueues(session);
      if (!queues.ok() || std::ranges::none_of(*queues, &pb::GarbageReply::needs_verification))
        return true;
      if (CanPauseHelpReaders(*queues)) return false;
    }
    return true;
  };
  if (WaitUntil(can_suspend, kSilentDeliveryWait)) return;
  PrintMessage(
      fmt::format("waiting up to {} minutes for a delivery of garbage, which earlier "
                  "imports or restores have prevented",
                  kMaxDeliveryWait / 1min));
  WaitUntil(can_suspend, kMaxDeliveryWait - kSilentDeliveryWait, kMaxRetryInterval);
}

}  // namespace

Result<RestoreSuspension> RestoreSuspension::BeginForRestore(Session& session,
                                                             const std::string& reason_prefix) {
  WaitForStarvedReaders(session);
  RestoreSuspension suspension(session, GenerateReason(reason_prefix));
  Environment& environment = GetEnvironment();
  std::set<std::string> lasting_reasons;  // Of all restores, at the last end of one.
  TimePoint turnover_time = environment.Now();
  while (!IsInterrupted()) {
    RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
    if (IsWithinLimit(queues, suspension.reason_)) {
      RIDGEWAY_ASSIGN_OR_RETURN(is_suspended, suspension.TrySuspendWithinLimit());
      if (is_suspended) return suspension;
    }
    std::set<std::string> reasons = ListSuspensions(queues, kRestorePrefix);
    if (lasting_reasons.empty() || !std::ranges::includes(reasons, lasting_reasons)) {
      lasting_reasons = std::move(reasons);
      if (!lasting_reasons.empty()) turnover_time = environment.Now();
    }
    if (HasSuspension(queues, kRestoreOverflowSuspension) ||
        environment.Now() - turnover_time > kSuspensionTurnoverTimeout) {
      suspension.reason_ = kRestoreOverflowSuspension;
      RIDGEWAY_RETURN_IF_ERROR(suspension.Suspend().status());
      return suspension;
    }
    environment.Sleep(Duration(environment.GenerateRandom() % kMaxRetryInterval.count()));
  }
  return Status(ErrorCode::kUnavailable, "a signal has interrupted the command");
}

Result<GarbageReplies> RestoreSuspension::Suspend() {
  renewal_time_ = GetEnvironment().Now();
  // The ends of the queues must include the trees that were removed earlier.
  if (own_starts_.empty()) RIDGEWAY_RETURN_IF_ERROR(WaitForQueueEnds(*session_).status());
  RIDGEWAY_RETURN_IF_ERROR(SuspendGarbageDelivery(*session_, reason_));
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(*session_));
  fence_ids_.clear();
  for (const pb::GarbageReply& queue : queues) fence_ids_.insert(FindFenceId(queue, reason_));
  if (std::ranges::any_of(queues, IsBelowFenceVersion)) fence_ids_.clear();
  if (own_starts_.empty()) starts_ = own_starts_ = GetEndsAtSuspension(queues, reason_);
  return std::move(queues);
}

// After a failure, some shards may have the suspension.
Result<bool> RestoreSuspension::TrySuspendWithinLimit() {
  const Result<GarbageReplies> queues = Suspend();
  if (queues.ok() && IsWithinLimit(*queues, reason_)) return true;
  own_starts_.clear();
  const Status resumption = End();
  if (!queues.ok() && queues.code() != ErrorCode::kNoSpace) {
    WarnIfStillSuspended(reason_, resumption);
    return queues.status();
  }
  RIDGEWAY_RETURN_IF_ERROR(resumption);
  return false;
}

Status RestoreSuspension::EndForeignSuspension(Session& session, const std::string& reason) {
  const std::string search_prefix = fmt::format("{}search-", kRestorePrefix);
  RestoreSuspension suspension(session, GenerateReason(search_prefix));
  const Result<GarbageReplies> queues = suspension.Suspend();
  if (queues.code() == ErrorCode::kNoSpace) {
    RIDGEWAY_RETURN_IF_ERROR(suspension.End());
    // Without room for a takeover, a fence ends only after the search. That is safe only for a
    // suspension under which nothing is written, so one of those makes room first.
    RIDGEWAY_ASSIGN_OR_RETURN(full_queues, DescribeGarbageQueues(session));
    const std::set<std::string> search_reasons = ListSuspensions(full_queues, search_prefix);
    if (!search_reasons.empty() && !reason.starts_with(search_prefix)) {
      RIDGEWAY_RETURN_IF_ERROR(EndForeignSuspension(session, *search_reasons.begin()));
      return EndForeignSuspension(session, reason);
    }
    suspension = RestoreSuspension(session, reason);
    suspension.covers_foreign_writes_ = true;
    RIDGEWAY_RETURN_IF_ERROR(suspension.Suspend().status());
  } else {
    RIDGEWAY_RETURN_IF_ERROR(queues.status());
    RIDGEWAY_RETURN_IF_ERROR(suspension.TakeOver(*queues, reason));
  }
  // SearchOwners marks files only with the queue on.
  const Status marking = MarkOwnersOfSharedLocations(session);
  const Result<SharedLocations> shared = marking.ok() ? suspension.SearchOwners({}) : marking;
  Status status = shared.ok() ? CheckNoLocationIsShared(*shared, kSharingAdvice) : shared.status();
  if (status.ok()) return suspension.End();
  if (suspension.reason_ != reason)
    WarnIfStillSuspended(suspension.reason_, suspension.End(reason));
  return status;
}

Status RestoreSuspension::TakeOverAll(std::string_view reason_prefix) {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(*session_));
  for (const std::string& other_reason : ListSuspensions(queues, reason_prefix)) {
    if (other_reason != reason_) RIDGEWAY_RETURN_IF_ERROR(TakeOver(queues, other_reason));
  }
  return {};
}

Status RestoreSuspension::TakeOver(const GarbageReplies& queues, const std::string& other_reason) {
  for (const auto& [shard, start] : GetEndsAtSuspension(queues, other_reason)) {
    starts_[shard] = std::min(starts_[shard], start);
  }
  covers_foreign_writes_ = true;
  Status status = ResumeGarbageDelivery(*session_, other_reason);
  if (other_reason.starts_with(kRestorePrefix)) takeover_time_ = GetEnvironment().Now();
  return status;
}

// An id of 0 matches no suspension. It remains of one that ended right after its start.
std::string RestoreSuspension::GetFence() const {
  std::string fence;
  for (const uint64_t id : fence_ids_) AppendFixed(id, fence);
  return fence;
}

bool RestoreSuspension::IsRenewalDue() const {
  return GetEnvironment().Now() - renewal_time_ >= kRenewalInterval;
}

// A shard that does not answer must not stop a restore into the others.
Result<bool> RestoreSuspension::Renew() {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, PollGarbageQueues(*session_));
  renewal_time_ = GetEnvironment().Now();
  const auto lacks_suspension = [&](const pb::GarbageReply& queue) {
    if (queue.error() != 0) return false;
    if (fence_ids_.empty()) return std::ranges::count(queue.header().suspensions(), reason_) == 0;
    const uint64_t id = FindFenceId(queue, reason_);
    return id == 0 || !fence_ids_.contains(id);
  };
  if (std::ranges::none_of(queues, lacks_suspension)) return false;
  RIDGEWAY_RETURN_IF_ERROR(Suspend().status());
  return true;
}

Status RestoreSuspension::CancelEarlierLocations(LocationPredicate is_created) const {
  return CancelLiveLocations(*session_, is_created, own_starts_).status();
}

// A copy that is deleted between the two steps is found by the first, or its location by the
// second.
Result<SharedLocations> RestoreSuspension::SearchOwners(const LocationSelection& affected,
                                                        bool finds_copies) const {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(*session_));
  if (takeover_time_ && std::ranges::any_of(queues, MayDeliverLocations)) {
    GetEnvironment().Sleep(
        std::max(Duration(), *takeover_time_ + kTakeoverDelay - GetEnvironment().Now()));
  }
  Result<SharedLocations> shared = SharedLocations();
  if (finds_copies && MayQueueLocations(queues)) {
    shared = SearchAndMarkOwners(*session_,
                                 [&] { return FindSharedLocationsInCluster(*session_, affected); });
  }
  RIDGEWAY_RETURN_IF_ERROR(shared.status());
  RIDGEWAY_RETURN_IF_ERROR(RetryIfReplicasMove(*session_, [&] {
    return CancelLocationsOfExistingFiles(*session_, affected.is_selected, starts_);
  }));
  return shared;
}

Status RestoreSuspension::End(std::string_view successor) const {
  if (!successor.empty()) {
    RIDGEWAY_RETURN_IF_ERROR(SuspendGarbageDelivery(*session_, successor));
  } else if (covers_foreign_writes_) {
    RIDGEWAY_RETURN_IF_ERROR(AddContext(
        fmt::format("garbage delivery stays suspended until 'ridgeway garbage resume {}'", reason_),
        RestartGarbageDelay(*session_)));
  }
  return ResumeGarbageDelivery(*session_, reason_);
}

}  // namespace ridgeway
