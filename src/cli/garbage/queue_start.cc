#include "cli/garbage/queue_start.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/check.h"
#include "base/errors.h"
#include "cli/garbage/live_locations.h"
#include "cli/output.h"
#include "cli/wait.h"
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

Status CheckOwnersAreUnique(Session& session) {
  RIDGEWAY_ASSIGN_OR_RETURN(shared, FindSharedLocationsInCluster(session));
  return CheckNoLocationIsShared(
      shared, "delete all but one file of each location, or purge them from the trash");
}

// A shard without partitions gets the settings with its first one.
bool IsEnabledOnAllShards(const GarbageReplies& queues) {
  return GetNewestSettings(queues).enabled() &&
         std::ranges::all_of(queues, [](const pb::GarbageReply& queue) {
           return queue.header().settings().enabled() || !queue.has_partitions();
         });
}

}  // namespace

Status EnableGarbageQueues(Session& session, std::optional<uint64_t> delay_s, bool skips_search) {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
  const bool starts_queue = !IsEnabledOnAllShards(queues);
  if (starts_queue) {
    RIDGEWAY_RETURN_IF_ERROR(CheckNoNodeIsDown(session));
    // The suspension also keeps a restore from creating copies that the search would miss.
    RIDGEWAY_RETURN_IF_ERROR(SuspendGarbageDelivery(session, kStartSuspension));
    if (Status refusal = skips_search ? Status() : CheckOwnersAreUnique(session); !refusal.ok()) {
      // The suspension of an interrupted attempt guards the shards that it has enabled.
      if (GetNewestSettings(queues).enabled()) return refusal;
      const Status status = ResumeGarbageDelivery(session, kStartSuspension);
      if (!status.ok()) PrintMessage("warning: " + status.message());
      return refusal;
    }
  }
  RIDGEWAY_RETURN_IF_ERROR(ConfigureGarbageQueues(session, /*enabled=*/true, delay_s));
  if (!starts_queue && !HasSuspension(queues, kStartSuspension)) return {};
  return AddContext("the queue is on, but delivers nothing until you repeat the command",
                    EndStartSuspension(session));
}

Status EndStartSuspension(Session& session) {
  RIDGEWAY_RETURN_IF_ERROR(CheckNoNodeIsDown(session));
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
  RIDGEWAY_RETURN_IF_ERROR(WaitForAllVoters(session, queues));
  // The replacement of a voter also ends the wait.
  RIDGEWAY_RETURN_IF_ERROR(CheckNoNodeIsDown(session));
  return ResumeGarbageDelivery(session, kStartSuspension);
}

Status EndSharingSuspension(Session& session) {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
  if (std::ranges::any_of(queues,
                          [](const auto& queue) { return queue.header().settings().enabled(); })) {
    RIDGEWAY_RETURN_IF_ERROR(CheckOwnersAreUnique(session));
  }
  RIDGEWAY_RETURN_IF_ERROR(CancelLocationsOfExistingFiles(session));
  return ResumeGarbageDelivery(session, kSharingSuspension);
}

}  // namespace ridgeway
