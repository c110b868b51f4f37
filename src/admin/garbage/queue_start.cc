#include "admin/garbage/queue_start.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "admin/cut/cluster_cut.h"
#include "admin/cut/cut_retry.h"
#include "admin/garbage/live_locations.h"
#include "admin/output.h"
#include "admin/wait.h"
#include "base/check.h"
#include "base/errors.h"
#include "namespace/garbage_queue.h"
#include "shard/recovery/suspension.h"

namespace ridgeway {
namespace {

constexpr Duration kNodeTimeout = 2s;  // A node that has just started is still listed as down.
constexpr Duration kVoterTimeout = 10s;

// Returns the last result of `check`.
Status WaitForSuccess(absl::FunctionRef<Status()> check, Duration timeout) {
  Status status;
  WaitUntil([&] { return (status = check()).ok(); }, timeout);
  return status;
}

// The disk of such a node may have replicas that were replaced, and that never get the settings.
Status CheckNoNodeIsDown(Session& session) {
  const auto check_nodes = [&]() -> Status {
    RIDGEWAY_ASSIGN_OR_RETURN(cluster, session.GetClusterStatus());
    std::vector<NodeId> down_nodes;
    for (const pb::NodeStatus& node : cluster.nodes()) {
      if (node.state() == pb::NODE_STATE_DOWN) down_nodes.push_back(node.id());
    }
    if (down_nodes.empty()) return {};
    return Status(
        ErrorCode::kUnavailable,
        fmt::format("nodes {} are down, and a recovery from their disks would not know that a "
                    "collector frees data; start them, or retire them with 'ridgeway admin remove'",
                    down_nodes));
  };
  return WaitForSuccess(check_nodes, kNodeTimeout);
}

// Waits until every voter has logged what the leaders had applied when they returned `queues`.
Status WaitForAllVoters(Session& session, const GarbageReplies& queues) {
  std::map<ShardId, LogIndex> awaited_indexes;
  for (const pb::GarbageReply& queue : queues)
    awaited_indexes[queue.shard()] = queue.applied_index();
  const auto check_voters = [&]() -> Status {
    RIDGEWAY_ASSIGN_OR_RETURN(later_queues, DescribeGarbageQueues(session));
    for (const pb::GarbageReply& queue : later_queues) {
      if (queue.index_on_all_voters() >= awaited_indexes[queue.shard()]) continue;
      return Status(
          ErrorCode::kUnavailable,
          fmt::format("a replica of shard {} has not logged the garbage settings", queue.shard()));
    }
    return {};
  };
  return WaitForSuccess(check_voters, session.GetTimeout(kVoterTimeout));
}

// The backlog is an owner too. It is delivered even if the queue stays off, so it comes first.
Status EnsureOwnersAreUnique(Session& session) {
  RIDGEWAY_RETURN_IF_ERROR(
      RetryIfReplicasMove(session, [&] { return CancelLocationsOfExistingFiles(session); }));
  RIDGEWAY_ASSIGN_OR_RETURN(
      shared, SearchAndMarkOwners(session, [&] { return FindSharedLocationsInCluster(session); }));
  return CheckNoLocationIsShared(shared, kSharingAdvice);
}

// A shard that was added while the queue was off has inherited no suspension.
Status ExtendRestoreSuspensions(Session& session) {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
  for (const std::string& reason : ListSuspensions(queues, kRestorePrefix)) {
    if (GetEndsAtSuspension(queues, reason).size() < queues.size()) {
      RIDGEWAY_RETURN_IF_ERROR(SuspendGarbageDelivery(session, reason));
    }
    PrintMessage(fmt::format(
        "warning: no garbage is delivered until a restore or an import has ended; if it no longer "
        "runs, use 'ridgeway garbage resume {}'",
        reason));
  }
  return {};
}

// A shard without partitions gets the settings with its first one.
bool IsEnabledOnAllShards(const GarbageReplies& queues) {
  return GetNewestSettings(queues).enabled() &&
         std::ranges::all_of(queues, [](const pb::GarbageReply& queue) {
           return queue.header().settings().enabled() || !queue.has_partitions();
         });
}

bool MayLackSettings(const GarbageReplies& queues) {
  return GetNewestSettings(queues).version() == 0 || HasSuspension(queues, kStartSuspension);
}

Status CancelEntriesOfExistingFiles(Session& session) {
  return RetryIfReplicasMove(session, [&] {
    // A transaction queues locations by the settings at its prepare. A cut waits for its commit.
    RIDGEWAY_RETURN_IF_ERROR(ClusterCut::Begin(session).status());
    return CancelLocationsOfExistingFiles(session);
  });
}

Status CancelEntriesAfterDisable(Session& session) {
  return AddContext(
      "the backlog may have locations of existing files, so its delivery stays suspended; repeat "
      "'ridgeway garbage disable', if necessary with --skip-check",
      CancelEntriesOfExistingFiles(session));
}

enum class QueueChange { kEnable, kDisableAfterSearch, kDisableWithoutSearch };

Status ConfigureQueues(Session& session, QueueChange change, std::optional<uint64_t> delay_s) {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
  pb::GarbageSettings settings = GetNewestSettings(queues);
  RaiseSettingsVersion(settings, settings.version() + 1);
  if (change == QueueChange::kDisableWithoutSearch && settings.enabled())
    settings.set_unsearched_version(settings.version());
  settings.set_enabled(change == QueueChange::kEnable);
  settings.set_delay_s(delay_s.value_or(settings.delay_s()));
  if (MayHaveOldNodes(queues)) settings.clear_unsearched_version();
  return StoreGarbageSettings(session, settings);
}

}  // namespace

Status EnableGarbageQueues(Session& session, std::optional<uint64_t> delay_s, bool skips_search) {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
  const bool is_off = !IsEnabledOnAllShards(queues);
  if (is_off && MayLackSettings(queues)) RIDGEWAY_RETURN_IF_ERROR(CheckNoNodeIsDown(session));
  const bool searches = is_off && !skips_search;
  if (searches) RIDGEWAY_RETURN_IF_ERROR(SuspendGarbageDelivery(session, kSearchSuspension));
  Status status = searches ? EnsureOwnersAreUnique(session) : Status();
  if (status.ok()) status = ExtendRestoreSuspensions(session);
  if (status.ok()) status = ConfigureQueues(session, QueueChange::kEnable, delay_s);
  if (!searches && !HasSuspension(queues, kSearchSuspension)) return status;
  Status resumption = ResumeGarbageDelivery(session, kSearchSuspension);
  return status.ok() ? resumption : status;
}

// The first search protects a file that is removed as soon as the queue is off, and its failure
// changes nothing. The second one finds the entries that were added before the new settings.
Status DisableGarbageQueues(Session& session, bool skips_search) {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
  const bool was_interrupted = HasSuspension(queues, kDisableSuspension);
  if (skips_search || (!was_interrupted && std::ranges::none_of(queues, MayDeliverLocations))) {
    RIDGEWAY_RETURN_IF_ERROR(
        ConfigureQueues(session, QueueChange::kDisableWithoutSearch, std::nullopt));
    return was_interrupted ? ResumeGarbageDelivery(session, kDisableSuspension) : Status();
  }
  RIDGEWAY_RETURN_IF_ERROR(SuspendGarbageDelivery(session, kDisableSuspension));
  if (const Status search = CancelEntriesOfExistingFiles(session); !search.ok()) {
    if (!was_interrupted)
      WarnIfStillSuspended(kDisableSuspension, ResumeGarbageDelivery(session, kDisableSuspension));
    return AddContext(
        "the settings are unchanged, because the backlog may have locations of existing files; "
        "repeat the command with fewer concurrent writes or backups, or with --skip-check",
        search);
  }
  RIDGEWAY_RETURN_IF_ERROR(
      ConfigureQueues(session, QueueChange::kDisableAfterSearch, std::nullopt));
  if (was_interrupted) return EndForeignDisableSuspension(session);
  RIDGEWAY_RETURN_IF_ERROR(CancelEntriesAfterDisable(session));
  return ResumeGarbageDelivery(session, kDisableSuspension);
}

Status EndForeignDisableSuspension(Session& session) {
  // The interrupted command may have reached only some shards.
  RIDGEWAY_RETURN_IF_ERROR(SuspendGarbageDelivery(session, kDisableSuspension));
  RIDGEWAY_RETURN_IF_ERROR(CancelEntriesAfterDisable(session));
  RIDGEWAY_RETURN_IF_ERROR(RestartGarbageDelay(session));
  return ResumeGarbageDelivery(session, kDisableSuspension);
}

bool MayHaveOldNodes(const GarbageReplies& queues) {
  return std::ranges::all_of(queues, [](const pb::GarbageReply& queue) {
    return queue.feature_version() < kVerifiedGarbageFeatureVersion;
  });
}

Status StoreGarbageSettings(Session& session, const pb::GarbageSettings& settings) {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
  if (!MayLackSettings(queues)) return ReplaceGarbageSettings(session, settings);
  RIDGEWAY_RETURN_IF_ERROR(SuspendGarbageDelivery(session, kStartSuspension));
  RIDGEWAY_RETURN_IF_ERROR(ReplaceGarbageSettings(session, settings));
  WarnIfStillSuspended(kStartSuspension, EndStartSuspension(session));
  return {};
}

void WarnIfStillSuspended(std::string_view reason, const Status& resumption) {
  if (resumption.ok()) return;
  PrintMessage(
      fmt::format("warning: no garbage is delivered until 'ridgeway garbage resume {}': {}", reason,
                  resumption.message()));
}

Status EndStartSuspension(Session& session) {
  RIDGEWAY_RETURN_IF_ERROR(CheckNoNodeIsDown(session));
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
  RIDGEWAY_RETURN_IF_ERROR(WaitForAllVoters(session, queues));
  // The replacement of a voter also ends the wait.
  RIDGEWAY_RETURN_IF_ERROR(CheckNoNodeIsDown(session));
  return ResumeGarbageDelivery(session, kStartSuspension);
}

}  // namespace ridgeway
