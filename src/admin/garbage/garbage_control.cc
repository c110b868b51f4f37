#include "admin/garbage/garbage_control.h"

#include <algorithm>

#include "admin/environment.h"
#include "admin/wait.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/feature_version.h"
#include "protocol/garbage_messages.h"
#include "shard/recovery/suspension.h"

namespace ridgeway {
namespace {

// A shard erases about a million entries of removed trees in a second.
constexpr Duration kPurgeTimeout = 10min;

pb::GarbageRequest MakeStatusRequest(bool is_restricted) {
  pb::GarbageRequest request;
  request.set_is_restricted(is_restricted);
  return request;
}

Result<GarbageReplies> SendOnce(Session& session, const pb::GarbageRequest& request) {
  pb::ControlRequest control;
  *control.mutable_garbage() = request;
  RIDGEWAY_ASSIGN_OR_RETURN(reply, session.SendRequest(control));
  GarbageReplies replies(reply.garbage().replies().begin(), reply.garbage().replies().end());
  for (pb::GarbageReply& queue : replies) {
    // A leader of release 0.3.0 cannot tell. Shared files and fences both need feature version 6.
    if (!queue.has_may_have_shared_files()) queue.set_may_have_shared_files(queue.stores_fences());
    if (queue.has_unsearched_version()) {
      queue.mutable_header()->mutable_settings()->set_unsearched_version(
          queue.unsearched_version());
    }
  }
  return replies;
}

Result<GarbageReplies> SendUntilAnswered(Session& session, const pb::GarbageRequest& request,
                                         const std::set<ShardId>& skipped_shards = {}) {
  const auto send = [&]() -> Result<GarbageReplies> {
    RIDGEWAY_ASSIGN_OR_RETURN(replies, SendOnce(session, request));
    std::erase_if(replies, [&](const pb::GarbageReply& reply) {
      return reply.error() != 0 && skipped_shards.contains(reply.shard());
    });
    for (const pb::GarbageReply& reply : replies) RIDGEWAY_RETURN_IF_ERROR(GetReplyStatus(reply));
    return std::move(replies);
  };
  Result<GarbageReplies> result = send();
  if (result.code() != ErrorCode::kUnavailable) return result;
  RIDGEWAY_ASSIGN_OR_RETURN(config, session.LoadConfig());
  WaitUntil([&] { return (result = send()).code() != ErrorCode::kUnavailable; }, config.timeout);
  return result;
}

// Returns the end of the shard's queue at a moment when it has no removed tree left.
Result<uint64_t> WaitForRemovedTrees(Session& session, pb::GarbageRequest request,
                                     pb::GarbageReply queue) {
  request.set_shard(queue.shard());
  Status status;
  const auto is_finished = [&] {
    const Result<GarbageReplies> replies = SendUntilAnswered(session, request);
    status = replies.status();
    if (status.ok()) queue = replies->front();
    return !status.ok() || !queue.has_unqueued_trees();
  };
  if (queue.has_unqueued_trees() && !WaitUntil(is_finished, kPurgeTimeout)) {
    return Status(ErrorCode::kUnavailable,
                  fmt::format("shard {} is still erasing removed trees", queue.shard()));
  }
  RIDGEWAY_RETURN_IF_ERROR(status);
  return queue.header().next_sequence();
}

using EntryPredicate = absl::FunctionRef<bool(const QueuedLocation&)>;

std::vector<pb::SequenceRange> FindObsoleteRanges(const pb::GarbageReply& page, uint64_t end,
                                                  EntryPredicate is_obsolete) {
  std::vector<pb::SequenceRange> obsolete_ranges;
  const std::vector<Location> locations = ToLocations(page.locations());
  auto location = locations.begin();
  auto timestamp = page.timestamps().begin();
  for (const pb::SequenceRange& range : page.ranges()) {
    for (uint64_t sequence = range.first();
         sequence < std::min(range.end(), end) && location != locations.end(); ++sequence) {
      while (timestamp != page.timestamps().end() && timestamp->end_sequence() <= sequence)
        ++timestamp;
      const int64_t time_us =
          timestamp == page.timestamps().end() ? INT64_MAX : timestamp->time_us();
      if (!is_obsolete({*location++, page.shard(), sequence, time_us})) continue;
      if (obsolete_ranges.empty() || obsolete_ranges.back().end() != sequence) {
        obsolete_ranges.emplace_back().set_first(sequence);
      }
      obsolete_ranges.back().set_end(sequence + 1);
    }
  }
  return obsolete_ranges;
}

Result<uint64_t> CancelOnShard(Session& session, ShardId shard, uint64_t first, uint64_t end,
                               EntryPredicate is_obsolete) {
  uint64_t cancelled_count = 0;
  while (first < end) {
    pb::GarbageRequest request;
    request.set_shard(shard);
    request.set_list_from(first);
    RIDGEWAY_ASSIGN_OR_RETURN(replies, SendUntilAnswered(session, request));
    const pb::GarbageReply& page = replies.front();
    if (page.ranges().empty()) break;
    first = page.ranges().rbegin()->end();

    const std::vector<pb::SequenceRange> obsolete_ranges =
        FindObsoleteRanges(page, end, is_obsolete);
    pb::SequenceRangeList& cancel = *request.mutable_command()->mutable_cancel();
    for (const pb::SequenceRange& range : obsolete_ranges) {
      *cancel.add_ranges() = range;
      cancelled_count += range.end() - range.first();
      if (cancel.ranges_size() < kMaxGarbageRangeCount && &range != &obsolete_ranges.back())
        continue;
      RIDGEWAY_RETURN_IF_ERROR(SendUntilAnswered(session, request).status());
      cancel.clear_ranges();
    }
  }
  return cancelled_count;
}

// A shard that is added later gets the settings with its first partition. A delayed request must
// not reach it before, since a later command may have used the same version.
Status SendSettings(Session& session, const pb::GarbageSettings& settings, size_t shard_count) {
  pb::GarbageRequest request;
  *request.mutable_command()->mutable_configure() = settings;
  request.set_max_shard_count(shard_count);
  Result<GarbageReplies> replies = SendUntilAnswered(session, request);
  while (replies.code() == ErrorCode::kVersionMismatch) {
    RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
    request.set_max_shard_count(queues.size());
    replies = SendUntilAnswered(session, request);
  }
  RIDGEWAY_RETURN_IF_ERROR(
      AddContext("some shards may lack the new settings, so repeat the command", replies.status()));
  for (const pb::GarbageReply& reply : *replies) {
    if (reply.header().settings().SerializeAsString() == settings.SerializeAsString()) continue;
    return Status(
        ErrorCode::kUnavailable,
        fmt::format("a concurrent command changed the settings of shard {}, so repeat this one",
                    reply.shard()));
  }
  return {};
}

}  // namespace

Result<GarbageReplies> PollGarbageQueues(Session& session, bool is_restricted) {
  return SendOnce(session, MakeStatusRequest(is_restricted));
}

Result<GarbageReplies> DescribeRestrictedQueues(Session& session) {
  return SendUntilAnswered(session, MakeStatusRequest(/*is_restricted=*/true));
}

Result<GarbageReplies> DescribeGarbageQueues(Session& session,
                                             const std::set<ShardId>& skipped_shards) {
  return SendUntilAnswered(session, {}, skipped_shards);
}

Result<pb::GarbageReply> SendToShard(Session& session, const pb::GarbageRequest& request) {
  RIDGEWAY_ASSIGN_OR_RETURN(replies, SendUntilAnswered(session, request));
  return std::move(replies.front());
}

Result<pb::GarbageReply> ReadCandidatePage(Session& session, ShardId shard, uint64_t first) {
  pb::GarbageRequest request;
  request.set_shard(shard);
  request.set_list_candidates_from(first);
  return SendToShard(session, request);
}

pb::GarbageSettings GetNewestSettings(const GarbageReplies& replies) {
  pb::GarbageSettings newest;
  for (const pb::GarbageReply& reply : replies) {
    if (reply.header().settings().version() > newest.version()) newest = reply.header().settings();
  }
  return newest;
}

pb::InheritedDeliveries GetInheritedDeliveries(const GarbageReplies& replies) {
  pb::InheritedDeliveries deliveries;
  for (const pb::GarbageReply& reply : replies) {
    if (reply.header().inherited_deliveries().release_time_us() > deliveries.release_time_us())
      deliveries = reply.header().inherited_deliveries();
  }
  return deliveries;
}

Status AddInheritedDeliveries(Session& session, const pb::InheritedDeliveries& deliveries) {
  pb::GarbageRequest request;
  *request.mutable_command()->mutable_inherit() = deliveries;
  return SendUntilAnswered(session, request).status();
}

uint64_t GetUnsearchedVersion(const pb::GarbageSettings& settings) {
  if (settings.has_unsearched_version()) return settings.unsearched_version();
  return settings.enabled() ? settings.version() - 1 : settings.version();
}

void RaiseSettingsVersion(pb::GarbageSettings& settings, uint64_t version) {
  settings.set_unsearched_version(GetUnsearchedVersion(settings));
  settings.set_version(version);
}

bool MayDeliverLocations(const pb::GarbageReply& queue) {
  return queue.header().settings().enabled() || queue.header().location_count() > 0 ||
         queue.has_unqueued_trees();
}

bool HasSuspension(const GarbageReplies& replies, std::string_view reason) {
  return std::ranges::any_of(replies, [&](const pb::GarbageReply& reply) {
    return std::ranges::count(reply.header().suspensions(), reason) > 0;
  });
}

std::set<std::string> ListSuspensions(const GarbageReplies& replies, std::string_view prefix) {
  std::set<std::string> reasons;
  for (const pb::GarbageReply& reply : replies) {
    for (const std::string& reason : reply.header().suspensions()) {
      if (reason.starts_with(prefix)) reasons.insert(reason);
    }
  }
  return reasons;
}

QueueEnds GetEndsAtSuspension(const GarbageReplies& replies, std::string_view reason) {
  QueueEnds ends;
  for (const pb::GarbageReply& reply : replies) {
    for (const auto& start : reply.header().suspension_starts()) {
      if (start.reason() == reason) ends[reply.shard()] = start.next_sequence();
    }
  }
  return ends;
}

Status ReplaceGarbageSettings(Session& session, const pb::GarbageSettings& settings) {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
  return SendSettings(session, settings, queues.size());
}

Status SuspendGarbageDelivery(Session& session, std::string_view reason,
                              const std::set<ShardId>& skipped_shards) {
  pb::GarbageRequest request;
  if (reason.starts_with(kRestorePrefix))
    request.set_fence_id(GetEnvironment().GenerateRandom() | 1);
  request.mutable_command()->set_suspend(std::string(reason));
  request.mutable_command()->set_records_start(true);
  return SendUntilAnswered(session, request, skipped_shards).status();
}

Status ResumeGarbageDelivery(Session& session, std::string_view reason,
                             const std::set<ShardId>& skipped_shards) {
  pb::GarbageRequest request;
  request.mutable_command()->set_resume(std::string(reason));
  Status status = SendUntilAnswered(session, request, skipped_shards).status();
  if (reason == kRecoverySuspension) return status;
  return AddContext(
      fmt::format("garbage delivery stays suspended until 'ridgeway garbage resume {}'", reason),
      status);
}

Status RestartGarbageDelay(Session& session) {
  pb::GarbageRequest request;
  request.mutable_command()->set_resume(std::string(kDelayRestartReason));
  RIDGEWAY_ASSIGN_OR_RETURN(queues, SendUntilAnswered(session, request));
  const pb::GarbageSettings settings = GetNewestSettings(queues);
  const auto keeps_old_times = [](const pb::GarbageReply& queue) {
    return !queue.stores_fences() && queue.header().location_count() > 0;
  };
  if (settings.delay_s() == 0 || (settings.enabled() && settings.version() == 1) ||
      std::ranges::none_of(queues, keeps_old_times)) {
    return {};
  }
  return CheckFeatureVersion(
      kOldestFeatureVersion, kDelayRestartFeatureVersion,
      "a restored file may have been deleted while the queue was off, and restarting its delay");
}

Result<QueueEnds> WaitForQueueEnds(Session& session, bool is_restricted) {
  const pb::GarbageRequest request = MakeStatusRequest(is_restricted);
  RIDGEWAY_ASSIGN_OR_RETURN(queues, SendUntilAnswered(session, request));
  QueueEnds ends;
  for (const pb::GarbageReply& queue : queues) {
    RIDGEWAY_ASSIGN_OR_RETURN(end, WaitForRemovedTrees(session, request, queue));
    ends[queue.shard()] = end;
  }
  return ends;
}

Status VisitQueuedLocations(Session& session, const QueueEnds& ends,
                            absl::FunctionRef<void(const Location&)> visit, QueueEnds starts) {
  const auto visit_and_keep = [&](const Location& location) {
    visit(location);
    return false;
  };
  return CancelLiveLocations(session, visit_and_keep, ends, std::move(starts)).status();
}

bool MayHaveForgottenDeliveriesSince(const pb::GarbageReply& start, const pb::GarbageReply& queue) {
  const auto count_removed_entries = [](const pb::GarbageReply& status) {
    return status.header().next_sequence() - status.header().location_count();
  };
  return queue.incarnation() != start.incarnation() ||
         count_removed_entries(queue) > count_removed_entries(start) + kMaxFreedLocationCount;
}

// An acknowledgement moves a location from the first list to the second, so none is missed.
Status VisitDeliveredLocations(Session& session, const GarbageReplies& queues,
                               absl::FunctionRef<void(const Location&)> visit) {
  for (const pb::GarbageReply& queue : queues) {
    if (queue.header().deliverable_end() == 0) continue;
    RIDGEWAY_RETURN_IF_ERROR(
        VisitQueuedLocations(session, {{queue.shard(), queue.header().deliverable_end()}}, visit));
    pb::GarbageRequest request;
    request.set_shard(queue.shard());
    request.set_list_freed(true);
    RIDGEWAY_ASSIGN_OR_RETURN(reply, SendToShard(session, request));
    std::ranges::for_each(ToLocations(reply.locations()), visit);
  }
  return {};
}

Result<uint64_t> CancelLiveLocations(Session& session, LocationPredicate is_live,
                                     const QueueEnds& ends, QueueEnds starts) {
  const auto is_obsolete = [&](const QueuedLocation& entry) { return is_live(entry.location); };
  return CancelQueuedLocations(session, is_obsolete, ends, std::move(starts));
}

Result<uint64_t> CancelQueuedLocations(Session& session, EntryPredicate is_obsolete,
                                       const QueueEnds& ends, QueueEnds starts) {
  uint64_t cancelled_count = 0;
  for (const auto& [shard, end] : ends) {
    RIDGEWAY_ASSIGN_OR_RETURN(count,
                              CancelOnShard(session, shard, starts[shard], end, is_obsolete));
    cancelled_count += count;
  }
  return cancelled_count;
}

}  // namespace ridgeway
