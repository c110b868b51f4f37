#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <set>
#include <string_view>
#include <vector>

#include "admin/session.h"
#include "base/ids.h"

// Administers the garbage queues of all shards. Each function is idempotent and needs no
// controller. Unless it says otherwise, it fails with unavailable if a shard outside
// `skipped_shards` does not answer within the session's timeout.
namespace ridgeway {

using GarbageReplies = std::vector<pb::GarbageReply>;
using QueueEnds = std::map<ShardId, uint64_t>;
using LocationPredicate = absl::FunctionRef<bool(const Location&)>;

inline constexpr auto kIsAnyLocation = [](const Location&) { return true; };

// Asks each shard once. The reply of a shard that does not answer has an error. For
// `is_restricted`, see pb::GarbageRequest.
Result<GarbageReplies> PollGarbageQueues(Session& session, bool is_restricted = false);

// DescribeGarbageQueues for a credential with only a write grant.
Result<GarbageReplies> DescribeRestrictedQueues(Session& session);

// Omits the skipped shards that do not answer.
Result<GarbageReplies> DescribeGarbageQueues(Session& session,
                                             const std::set<ShardId>& skipped_shards = {});

// `request` names one shard.
Result<pb::GarbageReply> SendToShard(Session& session, const pb::GarbageRequest& request);

// Returns the next candidates of a sweep, from the sequence `first` on. None at their end.
Result<pb::GarbageReply> ReadCandidatePage(Session& session, ShardId shard, uint64_t first);

pb::GarbageSettings GetNewestSettings(const GarbageReplies& replies);

// A shard that was added after the restore has none.
pb::InheritedDeliveries GetInheritedDeliveries(const GarbageReplies& replies);

// Requires a cluster without nodes of a release up to 0.3.0.
Status AddInheritedDeliveries(Session& session, const pb::InheritedDeliveries& deliveries);

// Returns an upper bound of pb::GarbageSettings::unsearched_version.
uint64_t GetUnsearchedVersion(const pb::GarbageSettings& settings);

// Call it before any change of `enabled`. Keeps the result of GetUnsearchedVersion.
void RaiseSettingsVersion(pb::GarbageSettings& settings, uint64_t version);

// A disabled queue still delivers its backlog.
bool MayDeliverLocations(const pb::GarbageReply& queue);

// Returns true if any shard has it.
bool HasSuspension(const GarbageReplies& replies, std::string_view reason);

// Returns the reasons of all shards that start with `prefix`.
std::set<std::string> ListSuspensions(const GarbageReplies& replies, std::string_view prefix);

// Returns the end of each queue when `reason` suspended it.
QueueEnds GetEndsAtSuspension(const GarbageReplies& replies, std::string_view reason);

// `settings` must have a higher version than the present ones. See StoreGarbageSettings.
Status ReplaceGarbageSettings(Session& session, const pb::GarbageSettings& settings);

// A shard delivers nothing while it has any reason. It keeps its reasons across restarts. The
// suspension of a restore gets a new fence on each shard where it has none.
Status SuspendGarbageDelivery(Session& session, std::string_view reason,
                              const std::set<ShardId>& skipped_shards = {});
Status ResumeGarbageDelivery(Session& session, std::string_view reason,
                             const std::set<ShardId>& skipped_shards = {});

// Treats each queued location as released now. A shard below feature version 6 cannot, so this
// fails if it has a backlog that waits for a delay, unless the queue has been on since its first
// settings.
Status RestartGarbageDelay(Session& session);

// Waits until the removed trees have queued their locations, and returns each next sequence.
Result<QueueEnds> WaitForQueueEnds(Session& session, bool is_restricted = false);

struct QueuedLocation {
  Location location;
  ShardId shard = 0;
  uint64_t sequence = 0;
  int64_t release_time_us =
      0;  // Its delay counts from this issue time. INT64_MAX if it has none yet.
};

// Removes the locations from `starts` to `ends` that `is_obsolete` accepts, and returns their
// number. Suspend the delivery first.
Result<uint64_t> CancelQueuedLocations(Session& session,
                                       absl::FunctionRef<bool(const QueuedLocation&)> is_obsolete,
                                       const QueueEnds& ends, QueueEnds starts = {});

// Omits the locations before `starts`.
Status VisitQueuedLocations(Session& session, const QueueEnds& ends,
                            absl::FunctionRef<void(const Location&)> visit, QueueEnds starts = {});

// Returns true if more entries have left a queue since its status `start` than the shard remembers
// of its deliveries, or if it has been recovered since.
bool MayHaveForgottenDeliveriesSince(const pb::GarbageReply& start, const pb::GarbageReply& queue);

// Visits what a reader may have got from the shards of `queues`, as far as they remember it.
Status VisitDeliveredLocations(Session& session, const GarbageReplies& queues,
                               absl::FunctionRef<void(const Location&)> visit);

// CancelQueuedLocations for each entry of the locations that `is_live` accepts.
Result<uint64_t> CancelLiveLocations(Session& session, LocationPredicate is_live,
                                     const QueueEnds& ends, QueueEnds starts = {});

}  // namespace ridgeway
