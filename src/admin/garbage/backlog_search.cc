#include "admin/garbage/backlog_search.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "admin/cut/cut_walker.h"
#include "admin/environment.h"
#include "admin/garbage/freed_data_check.h"
#include "admin/output.h"
#include "base/check.h"
#include "base/errors.h"
#include "shard/recovery/suspension.h"

namespace ridgeway {
namespace {

constexpr int kMaxAttemptCount = 4;
constexpr uint64_t kMaxBacklogCount = 28'000'000;  // Its set then takes 570 MB.

using LocationSet = absl::flat_hash_set<std::pair<uint64_t, uint32_t>>;  // Object and server.

QueueEnds GetQueueEnds(const GarbageReplies& queues) {
  QueueEnds ends;
  for (const pb::GarbageReply& queue : queues) ends[queue.shard()] = queue.header().next_sequence();
  return ends;
}

Result<LocationSet> ReadBacklog(Session& session, const GarbageReplies& queues) {
  uint64_t backlog_count = 0;
  for (const pb::GarbageReply& queue : queues) backlog_count += queue.header().location_count();
  if (backlog_count > kMaxBacklogCount) {
    return Status(ErrorCode::kNoSpace, fmt::format("the backlog has {} locations; the limit is {}",
                                                   backlog_count, kMaxBacklogCount));
  }
  LocationSet backlog;
  backlog.reserve(backlog_count);
  RIDGEWAY_RETURN_IF_ERROR(VisitQueuedLocations(
      session, GetQueueEnds(queues),
      [&](const Location& location) { backlog.emplace(location.object, location.server); }));
  return backlog;
}

std::string MakeFilter(const LocationSet& backlog) {
  LocationFilter filter(backlog.size());
  for (const auto& [object, server] : backlog) filter.AddLocation({server, object});
  return filter.bytes();
}

Result<LocationSet> FindOwnedLocations(ClusterCut& cut, const LocationSet& backlog,
                                       pb::ScanFilter filter) {
  LocationSet owned;
  const auto visit_entry = [&](std::string_view, std::string_view, const Entry& entry) {
    for (const Location& location : entry.locations) {
      if (backlog.contains({location.object, location.server}))
        owned.emplace(location.object, location.server);
    }
    return Status();
  };
  RIDGEWAY_RETURN_IF_ERROR(WalkCut(cut, visit_entry, std::move(filter)));
  return owned;
}

// Each of these entries precedes the cut in which a file had its location, so it needs no
// suspension. An entry that a reader may have got stays, as the only record of that delivery.
Status CancelUndeliveredEntries(Session& session, const LocationSet& owned, const QueueEnds& ends,
                                const GarbageReplies& queues) {
  QueueEnds starts;
  for (const pb::GarbageReply& queue : queues)
    starts[queue.shard()] = queue.header().deliverable_end();
  const auto is_owned = [&](const Location& location) {
    return owned.contains({location.object, location.server});
  };
  RIDGEWAY_ASSIGN_OR_RETURN(cancelled_count, CancelLiveLocations(session, is_owned, ends, starts));
  if (cancelled_count == 0) return {};
  PrintMessage(fmt::format("removed {} locations of existing files from the garbage queue",
                           cancelled_count));
  return {};
}

}  // namespace

bool NeedsBacklogSearch(const GarbageReplies& queues) {
  const auto has_backlog = [](const pb::GarbageReply& queue) {
    return queue.header().location_count() > 0 || queue.has_unqueued_trees();
  };
  const auto is_off = [](const pb::GarbageReply& queue) {
    return queue.has_partitions() && !queue.header().settings().enabled();
  };
  return std::ranges::any_of(queues, has_backlog) &&
         (!GetNewestSettings(queues).enabled() || std::ranges::any_of(queues, is_off) ||
          HasSuspension(queues, kDisableSuspension));
}

Result<std::unique_ptr<ClusterCut>> BeginCutWithoutQueuedLocations(
    Session& session, pb::GarbagePositions& positions) {
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    RIDGEWAY_RETURN_IF_ERROR(WaitForQueueEnds(session).status());
    RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
    positions = MakeGarbagePositions(queues);
    if (positions.wall_time_us() == 0) {
      GetEnvironment().Sleep(1s);  // The nodes compare their clocks once a second.
      continue;
    }
    RIDGEWAY_ASSIGN_OR_RETURN(backlog, ReadBacklog(session, queues));
    pb::ScanFilter filter;
    filter.set_omits_directories(true);
    filter.set_location_filter(MakeFilter(backlog));
    RIDGEWAY_ASSIGN_OR_RETURN(cut, ClusterCut::Begin(session));
    RIDGEWAY_ASSIGN_OR_RETURN(later_queues, DescribeGarbageQueues(session));
    // A write that preceded the disable can queue locations up to the cut. With the queue on, the
    // delay covers those.
    const bool has_all_entries =
        cut->shards().size() == queues.size() &&
        (positions.settings().enabled() ||
         (GetQueueEnds(later_queues) == GetQueueEnds(queues) &&
          std::ranges::none_of(later_queues, &pb::GarbageReply::has_unqueued_trees)));
    if (!has_all_entries) continue;
    RIDGEWAY_ASSIGN_OR_RETURN(owned, FindOwnedLocations(*cut, backlog, std::move(filter)));
    if (owned.empty()) {
      positions.set_is_backlog_searched(true);
      return std::move(cut);
    }
    // A file may be removed and freed before the cancellation, so the backup needs a later cut.
    cut.reset();
    RIDGEWAY_ASSIGN_OR_RETURN(current_queues, DescribeGarbageQueues(session));
    RIDGEWAY_RETURN_IF_ERROR(
        CancelUndeliveredEntries(session, owned, GetQueueEnds(queues), current_queues));
  }
  return Status(ErrorCode::kUnavailable,
                fmt::format("in each of {} attempts, a file had a queued location, the backlog "
                            "grew, or no shard knew the cluster's time",
                            kMaxAttemptCount));
}

}  // namespace ridgeway
