#include "admin/garbage/live_locations.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <tuple>

#include "admin/cut/cut_retry.h"
#include "admin/cut/cut_walker.h"
#include "admin/garbage/garbage_control.h"
#include "admin/output.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/injected_bug.h"
#include "base/path.h"
#include "namespace/garbage_queue.h"
#include "protocol/garbage_messages.h"

namespace ridgeway {
namespace {

using LocationSet = absl::flat_hash_set<std::pair<uint64_t, uint32_t>>;  // Object and server.

struct Backlog {
  LocationSet locations;
  LocationSet repeated_locations;  // Those with several entries.
};

Result<Backlog> ReadBacklog(Session& session, const QueueEnds& ends,
                            LocationPredicate is_selected = kIsAnyLocation) {
  Backlog backlog;
  const auto add_location = [&](const Location& location) {
    if (is_selected(location) &&
        !backlog.locations.emplace(location.object, location.server).second)
      backlog.repeated_locations.emplace(location.object, location.server);
  };
  RIDGEWAY_RETURN_IF_ERROR(VisitQueuedLocations(session, ends, add_location));
  return backlog;
}

std::string MakeFilter(const LocationSet& locations) {
  LocationFilter filter(locations.size());
  for (const auto& [object, server] : locations) filter.AddLocation({server, object});
  return filter.bytes();
}

// Keeps the entry of each of `locations` whose delay ends last. Each entry is dated after its own
// release, so that one is dated after all of them.
Status CancelRepeatedEntries(Session& session, const LocationSet& locations, QueueEnds starts,
                             const QueueEnds& ends) {
  if (locations.empty()) return {};
  // A node of release 0.2.0 reports no times, so `starts` decides there.
  using Rank = std::tuple<int64_t, bool, ShardId, uint64_t>;
  absl::flat_hash_map<LocationSet::value_type, Rank> latest_ranks;
  const auto rank_entry = [&](const QueuedLocation& entry) {
    const LocationSet::value_type key(entry.location.object, entry.location.server);
    if (!locations.contains(key)) return false;
    const Rank rank(entry.release_time_us, entry.sequence >= starts[entry.shard], entry.shard,
                    entry.sequence);
    Rank& latest_rank = latest_ranks.try_emplace(key, rank).first->second;
    latest_rank = std::max(latest_rank, rank);
    return false;
  };
  RIDGEWAY_RETURN_IF_ERROR(CancelQueuedLocations(session, rank_entry, ends).status());
  // An entry that a reader may have got is the only record of that. The verification drops it in
  // favor of a later one, and records it as freed.
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
  QueueEnds undelivered_starts;
  for (const pb::GarbageReply& queue : queues) {
    if (queue.feature_version() >= kVerifiedGarbageFeatureVersion)
      undelivered_starts[queue.shard()] = queue.header().deliverable_end();
  }
  // A time may have changed since, so only the position identifies an entry.
  const auto is_earlier = [&](const QueuedLocation& entry) {
    const auto latest = latest_ranks.find({entry.location.object, entry.location.server});
    if (latest == latest_ranks.end()) return false;
    const auto& [time_us, is_after_start, shard, sequence] = latest->second;
    return entry.shard != shard || entry.sequence != sequence;
  };
  return CancelQueuedLocations(session, is_earlier, ends, undelivered_starts).status();
}

Status VisitSweepCandidates(Session& session, absl::FunctionRef<void(const Location&)> visit) {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
  for (const pb::GarbageReply& queue : queues) {
    for (uint64_t first = 0;
         queue.candidate_count() > 0 && first < queue.next_candidate_sequence();) {
      RIDGEWAY_ASSIGN_OR_RETURN(page, ReadCandidatePage(session, queue.shard(), first));
      if (page.ranges().empty()) break;
      std::ranges::for_each(ToLocations(page.locations()), visit);
      first = page.ranges().rbegin()->end();
    }
  }
  return {};
}

// The mark harms no file, so it needs no condition. One that has left its path stays unmarked.
Status MarkOwners(Session& session, std::span<const Location> locations) {
  constexpr size_t kBatchSize = 4096;
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.OpenLongPathClient());
  LocationSet marked_locations;
  for (const Location& location : locations)
    marked_locations.emplace(location.object, location.server);
  std::vector<FileUpdate> updates;
  uint64_t marked_count = 0;
  const auto send_updates = [&] {
    for (const Result<Entry>& result : client->UpdateMany(std::exchange(updates, {}))) {
      marked_count += result.ok();
      if (result.code() == ErrorCode::kUnavailable || result.code() == ErrorCode::kOutcomeUnknown ||
          result.code() == ErrorCode::kNoSpace) {
        return AddContext("marking a file as shared", result.status());
      }
    }
    return Status();
  };
  const auto mark_owner = [&](std::string_view directory, std::string_view name,
                              std::span<const Location> owned_locations, bool is_marked) {
    const auto has_marked_owner = [&](const Location& location) {
      return marked_locations.contains({location.object, location.server});
    };
    if (is_marked || std::ranges::none_of(owned_locations, has_marked_owner)) return Status();
    updates.push_back({JoinPath(directory, name), {.attributes = {.is_shared = true}}});
    return updates.size() < kBatchSize ? Status() : send_updates();
  };
  RIDGEWAY_RETURN_IF_ERROR(WalkOwners(session, mark_owner, MakeFilter(marked_locations)));
  RIDGEWAY_RETURN_IF_ERROR(send_updates());
  PrintMessage(fmt::format("marked {} files as shared, because shared files have their locations",
                           marked_count));
  return {};
}

// The shards skip the files that have no listed location.
Result<SharedLocations> AddPathsInCluster(Session& session, SharedLocations shared) {
  LocationFilter filter(shared.listed.size());
  for (const SharedLocation& item : shared.listed) filter.AddLocation(item.location);
  const auto walk_owners = [&](OwnerVisitor visit) {
    return WalkOwners(session, visit, filter.bytes());
  };
  RIDGEWAY_RETURN_IF_ERROR(RetryIfReplicasMove(session, [&] {
    for (SharedLocation& item : shared.listed) item.paths.clear();
    return AddOwnerPaths(walk_owners, {}, shared);
  }));
  return shared;
}

}  // namespace

// A cut that two walks shared could expire during the count between them.
Status WalkOwners(Session& session, OwnerVisitor visit, const std::string& filter,
                  bool omits_unshared_files) {
  RIDGEWAY_ASSIGN_OR_RETURN(cut, ClusterCut::Begin(session));
  pb::ScanFilter scan_filter;
  scan_filter.set_omits_directories(true);
  scan_filter.set_location_filter(filter);
  scan_filter.set_omits_unshared_entries(omits_unshared_files);
  const auto visit_entry = [&](std::string_view directory, std::string_view name,
                               const Entry& entry) {
    return visit(directory, name, entry.locations, entry.is_shared());
  };
  return WalkCut(*cut, visit_entry, std::move(scan_filter));
}

Result<SharedLocations> FindSharedLocationsInCluster(Session& session,
                                                     const LocationSelection& selection) {
  const auto walk_owners = [&](OwnerVisitor visit) {
    std::vector<Location> selected;
    const auto visit_selected = [&](std::string_view directory, std::string_view name,
                                    std::span<const Location> locations, bool is_marked) {
      selected.clear();
      std::ranges::copy_if(locations, std::back_inserter(selected), selection.is_selected);
      return visit(directory, name, selected, is_marked);
    };
    return WalkOwners(session, visit_selected, selection.filter);
  };
  Result<OwnerCounts> counts = OwnerCounts();
  RIDGEWAY_RETURN_IF_ERROR(RetryIfReplicasMove(session, [&] {
    LocationCounter counter(SharingLimits().run_length);
    return (counts = CountOwners(walk_owners, {}, counter)).status();
  }));
  return AddPathsInCluster(session, std::move(counts->shared));
}

// A file that gets the mark passes it on to the other owners of its other locations.
Result<SharedLocations> SearchAndMarkOwners(Session& session,
                                            absl::FunctionRef<Result<SharedLocations>()> search) {
  constexpr int kMaxRoundCount = 8;
  for (int round_count = 0;; ++round_count) {
    RIDGEWAY_ASSIGN_OR_RETURN(shared, search());
    if (shared.partly_marked.empty() || round_count == kMaxRoundCount) return std::move(shared);
    if (IsBugInjected("search_ignores_partly_marked_locations")) return SharedLocations();
    RIDGEWAY_RETURN_IF_ERROR(
        RetryIfReplicasMove(session, [&] { return MarkOwners(session, shared.partly_marked); }));
  }
}

Status MarkOwnersOfSharedLocations(Session& session, const LocationSelection& selection) {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
  if (std::ranges::none_of(queues, &pb::GarbageReply::may_have_shared_files)) return {};
  bool has_marked_owner = false;
  const auto observe_mark = [&](std::string_view, std::string_view,
                                std::span<const Location> locations, bool is_marked) {
    has_marked_owner |= is_marked && std::ranges::any_of(locations, selection.is_selected);
    return Status();
  };
  RIDGEWAY_RETURN_IF_ERROR(RetryIfReplicasMove(session, [&] {
    return WalkOwners(session, observe_mark, selection.filter, /*omits_unshared_files=*/true);
  }));
  if (!has_marked_owner) return {};
  const auto search = [&] { return FindSharedLocationsInCluster(session, selection); };
  RIDGEWAY_ASSIGN_OR_RETURN(shared, SearchAndMarkOwners(session, search));
  if (shared.partly_marked.empty()) return {};
  return Status(ErrorCode::kUnavailable,
                fmt::format("{} locations of shared files still have an owner without the mark",
                            shared.partly_marked.size()));
}

// The backlog is older than the cut, so a file that is deleted meanwhile is in at most one of them.
Result<OwnerCounts> FindLocationConflicts(Session& session) {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
  QueueEnds ends;
  uint64_t backlog_count = 0;
  for (const pb::GarbageReply& queue : queues) {
    ends[queue.shard()] = queue.header().next_sequence();
    backlog_count += queue.header().location_count();
  }
  const bool is_enabled = GetNewestSettings(queues).enabled();
  Result<OwnerCounts> counts = OwnerCounts();
  if (!is_enabled && backlog_count == 0) return counts;
  RIDGEWAY_RETURN_IF_ERROR(RetryIfReplicasMove(session, [&] {
    LocationCounter counter(SharingLimits().run_length);
    LocationFilter filter(backlog_count);
    Status status;
    RIDGEWAY_RETURN_IF_ERROR(VisitQueuedLocations(session, ends, [&](const Location& location) {
      filter.AddLocation(location);
      if (status.ok()) status = counter.AddLocation(location, LocationCounter::Holder::kQueueEntry);
    }));
    RIDGEWAY_RETURN_IF_ERROR(status);
    const auto walk_owners = [&](OwnerVisitor visit) {
      return WalkOwners(session, visit, is_enabled ? "" : filter.bytes());
    };
    return (counts = CountOwners(walk_owners, {}, counter)).status();
  }));
  if (!is_enabled) counts->shared = {};
  RIDGEWAY_ASSIGN_OR_RETURN(shared, AddPathsInCluster(session, std::move(counts->shared)));
  RIDGEWAY_ASSIGN_OR_RETURN(queued, AddPathsInCluster(session, std::move(counts->queued)));
  std::erase_if(queued.listed, [](const SharedLocation& item) { return item.paths.empty(); });
  return OwnerCounts{std::move(shared), std::move(queued)};
}

// A file that is deleted after the cut queues its locations again, beyond `ends`.
Status CancelLocationsOfExistingFiles(Session& session, LocationPredicate is_selected,
                                      const QueueEnds& starts) {
  RIDGEWAY_ASSIGN_OR_RETURN(ends, WaitForQueueEnds(session));
  RIDGEWAY_ASSIGN_OR_RETURN(backlog, ReadBacklog(session, ends, is_selected));
  LocationSet& unowned = backlog.locations;
  if (unowned.empty()) return {};
  const auto mark_obsolete = [&](const Location& location) {
    unowned.erase({location.object, location.server});
    backlog.repeated_locations.erase({location.object, location.server});
  };
  const auto mark_owned = [&](std::string_view, std::string_view,
                              std::span<const Location> locations, bool) {
    std::ranges::for_each(locations, mark_obsolete);
    return Status();
  };
  RIDGEWAY_RETURN_IF_ERROR(WalkOwners(session, mark_owned, MakeFilter(unowned)));
  RIDGEWAY_ASSIGN_OR_RETURN(final_ends, WaitForQueueEnds(session));
  RIDGEWAY_RETURN_IF_ERROR(VisitQueuedLocations(session, final_ends, mark_obsolete, ends));
  RIDGEWAY_RETURN_IF_ERROR(VisitSweepCandidates(session, mark_obsolete));
  const auto is_obsolete = [&](const Location& location) {
    return is_selected(location) && !unowned.contains({location.object, location.server});
  };
  RIDGEWAY_ASSIGN_OR_RETURN(cancelled_count, CancelLiveLocations(session, is_obsolete, ends));
  if (cancelled_count > 0) {
    PrintMessage(fmt::format("removed {} locations of existing files from the garbage queue",
                             cancelled_count));
  }
  return CancelRepeatedEntries(session, backlog.repeated_locations, starts, ends);
}

}  // namespace ridgeway
